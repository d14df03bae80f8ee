package io.epochstore.core.format.layout;

/** Adds to the failure of an object the bytes of a segment that it makes unreadable. */
public final class UnreadableRangeException extends CorruptObjectException {
    private static final long serialVersionUID = 1;

    private final long segmentId;
    private final long startOffset;
    private final long endOffset;

    public UnreadableRangeException(CorruptObjectException failure, long segmentId, long startOffset, long endOffset) {
        super(
                failure.getKey(),
                "%s; bytes [%d, %d) of segment %d are unreadable"
                        .formatted(unwrapFailure(failure).getDetail(), startOffset, endOffset, segmentId),
                failure.getCondition());
        initCause(unwrapFailure(failure));
        this.segmentId = segmentId;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
    }

    /** Returns {@code failure} if it already states a range, and otherwise adds the given one. */
    public static UnreadableRangeException withDefaultRange(
            CorruptObjectException failure, long segmentId, long startOffset, long endOffset) {
        return failure instanceof UnreadableRangeException range
                ? range
                : new UnreadableRangeException(failure, segmentId, startOffset, endOffset);
    }

    public long getSegmentId() {
        return segmentId;
    }

    public long getStartOffset() {
        return startOffset;
    }

    public long getEndOffset() {
        return endOffset;
    }

    private static CorruptObjectException unwrapFailure(CorruptObjectException failure) {
        return failure.getCause() instanceof CorruptObjectException cause ? cause : failure;
    }
}
