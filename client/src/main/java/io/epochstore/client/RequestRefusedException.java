package io.epochstore.client;

import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;

/**
 * A definite refusal: the request has no effect on any segment that exists, and will have none. An attempt whose reply
 * was lost may have applied to a segment that has since been deleted.
 */
public final class RequestRefusedException extends EpochstoreException {
    private static final long serialVersionUID = 1;

    private final ErrorReason reason;

    RequestRefusedException(ErrorReason reason, String message) {
        super(message, null);
        this.reason = reason;
    }

    RequestRefusedException(ErrorDetail error) {
        this(error.getReason(), error.getMessage());
    }

    /** Returns why the request was refused. It is never a retryable reason, because the client retries those. */
    public ErrorReason getReason() {
        return reason;
    }
}
