package io.epochstore.client;

import static java.util.Objects.requireNonNull;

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

    @Override
    UnavailableException createCopy() {
        return new UnavailableException(requireNonNull(getMessage()), getCause());
    }
}
