package io.epochstore.kafka.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.epochstore.server.listener.ExtensionConnection;
import io.epochstore.server.security.Caller;
import io.epochstore.server.security.Permission;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the caller of one connection: by the token that it sends as the password of SASL PLAIN or, if it starts no SASL
 * exchange, by its certificate. Confined to the connection's event loop.
 */
final class Handshake {
    private static final String MECHANISM = "PLAIN";
    private static final String METHOD_NAME = "a Kafka connection";

    private enum State {
        INITIAL,
        AWAITING_TOKEN,
        AUTHENTICATED,
        FAILED
    }

    private final ExtensionConnection connection;
    private State state = State.INITIAL;
    private @Nullable Caller caller;
    private ClientLibrary library = ClientLibrary.KAFKA_PYTHON;

    Handshake(ExtensionConnection connection) {
        this.connection = connection;
    }

    /** Returns whether the connection must close after its latest response. */
    boolean hasFailed() {
        return state == State.FAILED;
    }

    /** Returns the caller of a request that is not part of the handshake, or throws {@link ProtocolViolationException}. */
    Caller requireCaller() {
        if (state == State.INITIAL) {
            acceptCaller(connection.authenticateCaller(METHOD_NAME, null));
        }
        if (caller == null || state != State.AUTHENTICATED) {
            throw new ProtocolViolationException("the client has no valid credentials, or no grant");
        }
        return caller;
    }

    Optional<Caller> findCaller() {
        return Optional.ofNullable(caller).filter(_ -> state == State.AUTHENTICATED);
    }

    ApiMessage handleRequest(RequestPrefix prefix, ByteBuf frame) {
        var reader = new RequestReader(frame, _ -> {});
        return switch (prefix.api()) {
            case SASL_HANDSHAKE ->
                selectMechanism(prefix.parseBody(reader, SaslHandshakeRequestData::new), prefix.version());
            case SASL_AUTHENTICATE -> authenticateToken(prefix.parseBody(reader, SaslAuthenticateRequestData::new));
            default -> describeVersions(prefix, reader);
        };
    }

    ClientLibrary getLibrary() {
        return library;
    }

    private ApiMessage describeVersions(RequestPrefix prefix, RequestReader reader) {
        if (!prefix.api().supportsVersion(prefix.version())) {
            return SupportedApi.describeVersions().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
        }
        library = ClientLibrary.fromSoftwareName(
                prefix.parseBody(reader, ApiVersionsRequestData::new).clientSoftwareName());
        return SupportedApi.describeVersions();
    }

    /** A node without TLS offers no mechanism, so that no client sends it a token. */
    private ApiMessage selectMechanism(SaslHandshakeRequestData request, short version) {
        List<String> mechanisms = connection.requiresAuthentication() ? List.of(MECHANISM) : List.of();
        Errors error = Errors.NONE;
        if (state != State.INITIAL) {
            error = Errors.ILLEGAL_SASL_STATE;
        } else if (version == 0) {
            // After version 0, a client would send its token without a request header.
            error = Errors.UNSUPPORTED_VERSION;
        } else if (!mechanisms.contains(request.mechanism())) {
            error = Errors.UNSUPPORTED_SASL_MECHANISM;
        }
        state = error == Errors.NONE ? State.AWAITING_TOKEN : State.FAILED;
        return new SaslHandshakeResponseData().setErrorCode(error.code()).setMechanisms(mechanisms);
    }

    /** The message of RFC 4616 is an optional authorization identity, the user name and the password. */
    private ApiMessage authenticateToken(SaslAuthenticateRequestData request) {
        var response = new SaslAuthenticateResponseData();
        if (state != State.AWAITING_TOKEN) {
            state = State.FAILED;
            return response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code());
        }
        List<String> fields = Splitter.on('\0').splitToList(new String(request.authBytes(), UTF_8));
        boolean wellFormed =
                fields.size() == 3 && (fields.get(0).isEmpty() || fields.get(0).equals(fields.get(1)));
        acceptCaller(connection
                .authenticateCaller(METHOD_NAME, wellFormed ? fields.get(2) : "")
                .filter(found -> found.getPrincipal().equals(fields.get(1))));
        return state == State.AUTHENTICATED
                ? response
                : response.setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                        .setErrorMessage(
                                "the user name must be a principal that has a grant, and the password one of its tokens");
    }

    private void acceptCaller(Optional<Caller> candidate) {
        caller = candidate.orElse(null);
        state = caller != null && caller.hasSegmentPermission(Permission.DESCRIBE) ? State.AUTHENTICATED : State.FAILED;
        if (caller != null && state == State.FAILED) {
            connection.recordDenial(caller, METHOD_NAME);
        }
    }
}
