package io.epochstore.client;

import static java.util.Objects.requireNonNull;

import io.epochstore.client.call.Errors;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import java.util.OptionalLong;

/** A definite refusal: no attempt of the request has had an effect, and none will. */
public final class RequestRefusedException extends EpochstoreException {
    private static final long serialVersionUID = 1;

    private final ErrorReason reason;
    private final long offset;
    private final long newSegmentId;

    RequestRefusedException(ErrorReason reason, String message) {
        this(Errors.createError(reason, message));
    }

    RequestRefusedException(ErrorDetail error) {
        super(error.getMessage(), null);
        this.reason = error.getReason();
        this.offset = error.getOffset();
        this.newSegmentId = error.getNewSegmentId();
    }

    /** Returns why the request was refused. It is retryable only in a report to a subscription's listener, because the client retries those. */
    public ErrorReason getReason() {
        return reason;
    }

    /**
     * Returns the segment's length with {@link ErrorReason#OFFSET_MISMATCH} and {@link ErrorReason#OFFSET_OUT_OF_RANGE},
     * its start offset with {@link ErrorReason#OFFSET_TRUNCATED}, the stored append's offset with
     * {@link ErrorReason#RESEND_MISMATCH} of a single append, the fork length with {@link ErrorReason#HISTORY_DIVERGED},
     * and otherwise empty.
     */
    public OptionalLong getOffset() {
        return switch (reason) {
            case OFFSET_MISMATCH, OFFSET_OUT_OF_RANGE, OFFSET_TRUNCATED, HISTORY_DIVERGED -> OptionalLong.of(offset);
            case RESEND_MISMATCH ->
                offset == AppendResult.UNKNOWN_OFFSET ? OptionalLong.empty() : OptionalLong.of(offset);
            default -> OptionalLong.empty();
        };
    }

    /** Returns the id under which the segment continues with {@link ErrorReason#HISTORY_DIVERGED}, if it does. */
    public OptionalLong getNewSegmentId() {
        return newSegmentId == 0 ? OptionalLong.empty() : OptionalLong.of(newSegmentId);
    }

    @Override
    RequestRefusedException createCopy() {
        return new RequestRefusedException(Errors.createError(reason, requireNonNull(getMessage())).toBuilder()
                .setOffset(offset)
                .setNewSegmentId(newSegmentId)
                .build());
    }
}
