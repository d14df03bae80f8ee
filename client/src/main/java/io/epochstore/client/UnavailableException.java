package io.epochstore.client;

import static java.util.Objects.requireNonNull;

import io.epochstore.protocol.v1.ErrorDetail;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The request timed out, or was aborted locally, before it had any effect. It is safe to repeat. */
public final class UnavailableException extends EpochstoreException {
    private static final long serialVersionUID = 1;

    UnavailableException(String message) {
        super(message, null);
    }

    UnavailableException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    static UnavailableException forClosedClient() {
        return new UnavailableException("client is closed");
    }

    static UnavailableException forTimeout(String operation, Duration timeout, @Nullable ErrorDetail lastError) {
        String detail = lastError == null ? "no response" : lastError.getMessage();
        return new UnavailableException(
                "%s timed out after %s ms: %s".formatted(operation, timeout.toMillis(), detail));
    }

    @Override
    UnavailableException createCopy() {
        return new UnavailableException(requireNonNull(getMessage()), getCause());
    }
}
