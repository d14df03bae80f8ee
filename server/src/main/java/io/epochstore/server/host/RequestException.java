package io.epochstore.server.host;

import io.epochstore.protocol.v1.ErrorReason;

/** A request that the node refuses before it reaches a container. An expected result, so it has no stack trace. */
public final class RequestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorReason reason;

    public RequestException(ErrorReason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public ErrorReason getReason() {
        return reason;
    }
}
