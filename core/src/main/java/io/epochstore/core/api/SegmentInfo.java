package io.epochstore.core.api;

/**
 * The committed state of a segment.
 *
 * @param startOffset the first readable offset
 * @param length the offset of the next append; truncation does not change it
 */
public record SegmentInfo(
        long segmentId, String name, long startOffset, long length, boolean sealed, RetentionPolicy retention) {}
