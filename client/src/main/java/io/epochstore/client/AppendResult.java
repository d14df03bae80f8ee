package io.epochstore.client;

import io.epochstore.client.append.AppendFuture;

/**
 * A durable append.
 *
 * @param sequence the append's sequence in its writer
 * @param offset the segment offset of its first byte, or {@link #UNKNOWN_OFFSET}
 */
public record AppendResult(long sequence, long offset) {
    /**
     * The offset of a resent append that {@link SegmentWriter#verifyReplay} has proven to be stored, but whose offset the
     * node dropped after an earlier writer had completed its future.
     */
    public static final long UNKNOWN_OFFSET = AppendFuture.UNKNOWN_OFFSET;
}
