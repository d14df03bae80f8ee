package io.epochstore.client;

import io.epochstore.protocol.v1.ForkDescription;
import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.SegmentDescription;
import org.jspecify.annotations.Nullable;

/**
 * The state of a segment at one instant.
 *
 * @param segmentId identifies the segment in all other calls; a name that is created again gets a new id
 * @param startOffset the offset of the first retained byte
 * @param length the offset after the last acknowledged byte; truncation does not change it
 * @param suspended whether a repair could not prove the segment's latest state. It is readable, and refuses all mutations
 *     until an operator resolves it. Acknowledged appends may have followed {@code length}
 * @param fork the latest renewal of the id by a restore or repair, or null. Only a lookup and a listing state it
 * @param retentionVersion increases with each change of {@code retention}, or is 0 if it is unknown
 * @param importOpen whether the segment is a copy that a restore or recovery has not finished. It is readable and can be deleted, but
 *     refuses other changes with {@code SEGMENT_SUSPENDED}
 */
public record SegmentInfo(
        long segmentId,
        String name,
        long startOffset,
        long length,
        boolean sealed,
        RetentionPolicy retention,
        boolean suspended,
        @Nullable Fork fork,
        long retentionVersion,
        boolean importOpen) {
    /**
     * Where a segment continued under a new id.
     *
     * @param length the offset below which {@code previousSegmentId} had the same bytes. Any later ones are lost
     * @param lastCommitTimeMillis the commit time of the last append below {@code length}, or 0
     */
    public record Fork(long previousSegmentId, long length, long lastCommitTimeMillis) {}

    /** Creates the state of a segment that is not suspended. */
    public SegmentInfo(
            long segmentId, String name, long startOffset, long length, boolean sealed, RetentionPolicy retention) {
        this(
                segmentId,
                name,
                startOffset,
                length,
                sealed,
                retention,
                /* suspended= */ false,
                /* fork= */ null,
                /* retentionVersion= */ 0,
                /* importOpen= */ false);
    }

    static SegmentInfo fromMessage(SegmentDescription segment) {
        RetentionLimits limits = segment.getRetention();
        ForkDescription fork = segment.getFork();
        return new SegmentInfo(
                segment.getSegmentId(),
                segment.getName(),
                segment.getStartOffset(),
                segment.getLength(),
                segment.getSealed(),
                new RetentionPolicy(limits.getMaxAgeMillis(), limits.getMaxSizeBytes()),
                segment.getSuspended(),
                segment.hasFork()
                        ? new Fork(fork.getPreviousSegmentId(), fork.getLength(), fork.getLastCommitTimeMillis())
                        : null,
                segment.getRetentionVersion(),
                segment.getImportOpen());
    }
}
