package io.epochstore.server.identity;

/** This node must not serve from its store until another cluster stops or an operator acts. */
public final class IdentityConflictException extends RuntimeException {
    private static final long serialVersionUID = 1;

    IdentityConflictException(String message) {
        super(message);
    }
}
