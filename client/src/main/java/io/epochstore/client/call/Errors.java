package io.epochstore.client.call;

import com.google.common.base.Throwables;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.grpc.Status;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** Classification and conversion of failures. */
public final class Errors {
    /** A received TLS alert about the client's certificate. The JDK and BoringSSL expose it only in their messages. */
    private static final Pattern CERTIFICATE_ALERT = Pattern.compile(
            "(Received fatal alert: |_ALERT_)((bad|unsupported)_certificate|certificate_(expired|required|revoked|unknown)|unknown_ca)\\b",
            Pattern.CASE_INSENSITIVE);

    private Errors() {}

    public static boolean isRetryable(ErrorDetail error) {
        return switch (error.getReason()) {
            case NOT_OWNER, CONTAINER_UNAVAILABLE, OVERLOADED, OUTCOME_UNKNOWN -> true;
            default -> false;
        };
    }

    /** Returns whether {@code error} may stem from a read that failed on the node, and that may succeed later. */
    public static boolean isNodeFailure(ErrorDetail error) {
        boolean acknowledgedAppendsLost = error.getOffset() > 0;
        return (error.getReason() == ErrorReason.DATA_CORRUPTED && !acknowledgedAppendsLost)
                || error.getReason() == ErrorReason.INTERNAL;
    }

    /** Returns whether the attempt that failed with {@code error} may have taken effect. */
    public static boolean isAmbiguous(ErrorDetail error) {
        return switch (error.getReason()) {
            case OUTCOME_UNKNOWN, INTERNAL, UNRECOGNIZED, ERROR_REASON_UNSPECIFIED -> true;
            default -> false;
        };
    }

    /** Returns whether the node ended the TLS handshake because of the client's certificate. */
    public static boolean isCertificateRefusal(Status status) {
        return Throwables.getCausalChain(status.asException()).stream()
                .anyMatch(cause -> cause instanceof SSLException
                        && CERTIFICATE_ALERT
                                .matcher(String.valueOf(cause.getMessage()))
                                .find());
    }

    /** Expresses the premature end of a call to {@code address} as the error that is handled in the same way. */
    static ErrorDetail fromStatus(String address, Status status) {
        Throwable cause = status.getCause();
        boolean neverSent = cause instanceof ConnectException
                || cause instanceof UnknownHostException
                || cause instanceof SSLHandshakeException;
        ErrorReason reason = switch (status.getCode()) {
            case INVALID_ARGUMENT -> ErrorReason.INVALID_ARGUMENT;
            // A stale route can point to a port that another gRPC server now uses.
            case UNIMPLEMENTED -> ErrorReason.NOT_OWNER;
            case UNAUTHENTICATED, PERMISSION_DENIED -> ErrorReason.ACCESS_DENIED;
            default -> neverSent ? ErrorReason.NOT_OWNER : ErrorReason.OUTCOME_UNKNOWN;
        };
        String detail = cause == null
                ? status.getDescription()
                : Throwables.getRootCause(cause).getMessage();
        return createError(
                reason,
                "call to %s ended with %s%s"
                        .formatted(address, status.getCode(), detail == null ? "" : " (" + detail + ")"));
    }

    public static ErrorDetail createError(ErrorReason reason, String message) {
        return ErrorDetail.newBuilder().setReason(reason).setMessage(message).build();
    }
}
