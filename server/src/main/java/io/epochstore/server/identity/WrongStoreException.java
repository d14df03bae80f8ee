package io.epochstore.server.identity;

/** The {@code store} setting names buckets that the running cluster does not use, so a restart would not help. */
public final class WrongStoreException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    WrongStoreException(String message) {
        super(message);
    }
}
