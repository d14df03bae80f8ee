package io.epochstore.client;

import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.SegmentDescription;

/**
 * The state of a segment at one instant.
 *
 * @param segmentId identifies the segment in all other calls; a name that is created again gets a new id
 * @param startOffset the offset of the first retained byte
 * @param length the offset after the last acknowledged byte; truncation does not change it
 */
public record SegmentInfo(
        long segmentId, String name, long startOffset, long length, boolean sealed, RetentionPolicy retention) {
    static SegmentInfo fromMessage(SegmentDescription segment) {
        RetentionLimits limits = segment.getRetention();
        return new SegmentInfo(
                segment.getSegmentId(),
                segment.getName(),
                segment.getStartOffset(),
                segment.getLength(),
                segment.getSealed(),
                new RetentionPolicy(limits.getMaxAgeMillis(), limits.getMaxSizeBytes()));
    }
}
