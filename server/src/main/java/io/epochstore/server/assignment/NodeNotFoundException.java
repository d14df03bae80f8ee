package io.epochstore.server.assignment;

/** No live member can take the role that an operator's request needs. */
public final class NodeNotFoundException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NodeNotFoundException(String message) {
        super(message);
    }
}
