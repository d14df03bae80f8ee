package io.epochstore.core.metadata;

/**
 * How far background work has processed a segment. Scans resume here, so they never cross the tombstones of earlier work.
 *
 * @param markedOffset no extent ends at or below this offset
 * @param compactedOffset where compaction resumes
 */
public record SegmentProgressRow(long segmentId, long markedOffset, long compactedOffset) {}
