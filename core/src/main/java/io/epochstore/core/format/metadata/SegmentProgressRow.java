package io.epochstore.core.format.metadata;

/**
 * How far marking has processed a segment. Scans resume here, so they never cross the tombstones of earlier work.
 *
 * @param markedOffset no extent ends at or below this offset
 */
public record SegmentProgressRow(long segmentId, long markedOffset) {}
