package io.epochstore.client;

import org.jspecify.annotations.Nullable;

/** A failed request. The subclass states whether the request may have taken effect. */
public abstract sealed class EpochstoreException extends RuntimeException
        permits RequestRefusedException, UnavailableException, OutcomeUnknownException {
    private static final long serialVersionUID = 1;

    EpochstoreException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /**
     * Returns an equivalent exception with the caller's stack trace. If the body of a try-with-resources statement and
     * {@code close} threw one instance, Java would replace it with an {@link IllegalArgumentException}.
     */
    abstract EpochstoreException createCopy();
}
