package io.epochstore.core.write.checkpoint;

/** The position of one byte in a user segment. */
public record SegmentOffset(long segmentId, long offset) {}
