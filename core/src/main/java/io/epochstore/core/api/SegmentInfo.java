package io.epochstore.core.api;

/**
 * The committed state of a segment.
 *
 * @param startOffset the first readable offset
 * @param length the offset of the next append; truncation does not change it
 * @param suspended whether a repair could not prove the segment's latest state. It is readable, and refuses all mutations
 *     until an operator resolves it. Acknowledged appends may have followed {@code length}
 */
public record SegmentInfo(
        long segmentId,
        String name,
        long startOffset,
        long length,
        boolean sealed,
        RetentionPolicy retention,
        boolean suspended) {
    /** Creates the state of a segment that is not suspended. */
    public SegmentInfo(
            long segmentId, String name, long startOffset, long length, boolean sealed, RetentionPolicy retention) {
        this(segmentId, name, startOffset, length, sealed, retention, /* suspended= */ false);
    }
}
