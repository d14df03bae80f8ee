package io.epochstore.server.assignment;

/** No live member has the node id of an operator's request. */
public final class NodeNotFoundException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NodeNotFoundException(String message) {
        super(message);
    }
}
