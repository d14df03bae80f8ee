package io.epochstore.server.assignment;

/** The state of a live member, or that of the others, does not permit an operator's request. */
public final class NodeUnsuitableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NodeUnsuitableException(String message) {
        super(message);
    }
}
