package io.epochstore.localcluster;

/** A process of a {@link LocalCluster} could not be started or controlled. */
public final class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ClusterException(String message) {
        super(message);
    }

    ClusterException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }
}
