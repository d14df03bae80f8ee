package io.epochstore.server.assignment;

/** ZooKeeper or the store is unreachable, or a change did not complete. The operation may be retried. */
public final class CoordinationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CoordinationException(String message) {
        super(message);
    }

    CoordinationException(String message, Throwable cause) {
        super(message, cause);
    }
}
