package io.epochstore.server.rpc.call;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.protocol.UserText;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.server.assignment.NodeNotFoundException;
import io.epochstore.server.assignment.NodeUnsuitableException;
import io.epochstore.server.assignment.VersionMismatchException;
import io.epochstore.server.host.RequestException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts failures to the protocol's typed errors. */
public final class Errors {
    private static final Logger LOG = LoggerFactory.getLogger(Errors.class);

    private Errors() {}

    public static ErrorDetail toError(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return switch (failure) {
            case ContainerException exception ->
                toError(exception.getCode(), message, exception.getOffset()).toBuilder()
                        .setNewSegmentId(exception.getNewSegmentId())
                        .build();
            case RequestException exception -> createError(exception.getReason(), message);
            case VersionMismatchException mismatch ->
                toError(ErrorCode.VERSION_MISMATCH, message, mismatch.getCurrentVersion());
            case NodeUnsuitableException _ -> createError(ErrorReason.NODE_UNSUITABLE, message);
            case NodeNotFoundException _ -> createError(ErrorReason.NODE_NOT_FOUND, message);
            default -> {
                LOG.error("A request failed unexpectedly", failure);
                yield createError(ErrorReason.INTERNAL, failure.toString());
            }
        };
    }

    private static ErrorDetail toError(ErrorCode code, String message, long offset) {
        ErrorDetail.Builder error = createError(toReason(code), message).toBuilder();
        return (code == ErrorCode.VERSION_MISMATCH ? error.setCurrentVersion(offset) : error.setOffset(offset)).build();
    }

    private static ErrorDetail createError(ErrorReason reason, String message) {
        return ErrorDetail.newBuilder()
                .setReason(reason)
                .setMessage(UserText.sanitizeText(message))
                .build();
    }

    private static ErrorReason toReason(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT -> ErrorReason.INVALID_ARGUMENT;
            case APPEND_TOO_LARGE -> ErrorReason.APPEND_TOO_LARGE;
            case CHECKSUM_MISMATCH -> ErrorReason.CHECKSUM_MISMATCH;
            case SEGMENT_NOT_FOUND -> ErrorReason.SEGMENT_NOT_FOUND;
            case HISTORY_DIVERGED -> ErrorReason.HISTORY_DIVERGED;
            case SEGMENT_EXISTS -> ErrorReason.SEGMENT_EXISTS;
            case SEGMENT_SEALED -> ErrorReason.SEGMENT_SEALED;
            case COMMIT_LOST -> ErrorReason.COMMIT_LOST;
            case SEGMENT_HELD -> ErrorReason.SEGMENT_HELD;
            case SEGMENT_SUSPENDED -> ErrorReason.SEGMENT_SUSPENDED;
            case OFFSET_TRUNCATED -> ErrorReason.OFFSET_TRUNCATED;
            case OFFSET_OUT_OF_RANGE -> ErrorReason.OFFSET_OUT_OF_RANGE;
            case OFFSET_MISMATCH -> ErrorReason.OFFSET_MISMATCH;
            case RESEND_MISMATCH -> ErrorReason.RESEND_MISMATCH;
            case SEQUENCE_GAP -> ErrorReason.SEQUENCE_GAP;
            case VERSION_MISMATCH -> ErrorReason.VERSION_MISMATCH;
            case ATTRIBUTE_MISMATCH -> ErrorReason.ATTRIBUTE_MISMATCH;
            case ACCESS_DENIED -> ErrorReason.ACCESS_DENIED;
            case OVERLOADED -> ErrorReason.OVERLOADED;
            case INTERNAL -> ErrorReason.INTERNAL;
            case UNAVAILABLE -> ErrorReason.CONTAINER_UNAVAILABLE;
            case NOT_OWNER -> ErrorReason.NOT_OWNER;
            case OUTCOME_UNKNOWN -> ErrorReason.OUTCOME_UNKNOWN;
            case DATA_CORRUPTED -> ErrorReason.DATA_CORRUPTED;
            case WRITER_NOT_FOUND, WRITER_FENCED -> ErrorReason.WRITER_FENCED;
            case SEQUENCE_TOO_OLD -> ErrorReason.SEQUENCE_EXPIRED;
        };
    }
}
