package io.epochstore.core.api;

/** The failure of one request. It is an expected result, so it has no stack trace. */
public final class ContainerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;
    private final long offset;
    private final long newSegmentId;

    public ContainerException(ErrorCode code, String message) {
        this(code, message, 0);
    }

    public ContainerException(ErrorCode code, String message, long offset) {
        this(code, message, offset, 0);
    }

    public ContainerException(ErrorCode code, String message, long offset, long newSegmentId) {
        super(message, null, false, false);
        this.code = code;
        this.offset = offset;
        this.newSegmentId = newSegmentId;
    }

    /**
     * Returns the segment's start offset for {@code OFFSET_TRUNCATED}; its length for {@code OFFSET_OUT_OF_RANGE},
     * {@code OFFSET_MISMATCH} and {@code SEGMENT_SEALED}; and otherwise 0.
     */
    public long getOffset() {
        return offset;
    }

    /** Returns the id under which the segment continues for {@code HISTORY_DIVERGED}, if it does; and otherwise 0. */
    public long getNewSegmentId() {
        return newSegmentId;
    }

    public ErrorCode getCode() {
        return code;
    }
}
