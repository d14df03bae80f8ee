package io.epochstore.core.maintenance.compaction;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * When compaction runs and what it writes.
 *
 * @param interval the delay between scans of the packs
 * @param targetChunkBytes the most bytes that compaction combines in one segment chunk
 * @param smallChunkBytes a segment chunk below this size may be merged with later bytes; a larger one is never rewritten
 * @param maxChunkTimeSpan the most commit time that compaction combines in one chunk; it bounds the error of the chunk's time index
 * @param maxPackAge the age at which a pack is emptied
 * @param minSparsePackAge the age from which extents may leave a pack without filling a chunk
 * @param retentionHorizon bytes that retention will truncate within this time stay in their packs
 */
public record CompactionSettings(
        Duration interval,
        int targetChunkBytes,
        int smallChunkBytes,
        Duration maxChunkTimeSpan,
        Duration maxPackAge,
        Duration minSparsePackAge,
        Duration retentionHorizon) {
    private static final int TARGET_CHUNK_BYTES_LIMIT = 64_000_000;

    public static final CompactionSettings DEFAULT = new CompactionSettings(
            Duration.ofSeconds(10),
            TARGET_CHUNK_BYTES_LIMIT,
            2_000_000,
            Duration.ofDays(1),
            Duration.ofHours(1),
            Duration.ofMinutes(5),
            Duration.ofMinutes(2));

    public CompactionSettings {
        checkArgument(
                0 < smallChunkBytes
                        && smallChunkBytes <= targetChunkBytes
                        && targetChunkBytes <= TARGET_CHUNK_BYTES_LIMIT,
                "expected 0 < smallChunkBytes %s <= targetChunkBytes %s <= %s",
                smallChunkBytes,
                targetChunkBytes,
                TARGET_CHUNK_BYTES_LIMIT);
        checkArgument(
                interval.isPositive() && maxChunkTimeSpan.isPositive() && maxPackAge.isPositive(),
                "interval %s, maxChunkTimeSpan %s and maxPackAge %s must be positive",
                interval,
                maxChunkTimeSpan,
                maxPackAge);
        checkArgument(
                !minSparsePackAge.isNegative() && !retentionHorizon.isNegative(),
                "minSparsePackAge %s or retentionHorizon %s is negative",
                minSparsePackAge,
                retentionHorizon);
    }
}
