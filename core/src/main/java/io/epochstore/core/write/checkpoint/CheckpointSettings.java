package io.epochstore.core.write.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * When checkpoints start and what they write.
 *
 * @param logBytes the log size that starts a checkpoint, and the most that one covers unless it is a single log chunk
 * @param logChunks the number of log chunks that starts a checkpoint
 * @param maxDelay the longest that a commit or a transaction waits for a checkpoint to start; twice that for a commit of a
 *     container with many slow segments
 * @param segmentChunkBytes the size from which a segment's bytes always bypass the packs, and the mean size of segment
 *     chunks that smaller ones must preserve to do so
 * @param maxConcurrency the most checkpoints that are started and not yet published
 */
public record CheckpointSettings(
        int logBytes,
        int logChunks,
        Duration maxDelay,
        int segmentChunkBytes,
        int maxConcurrency,
        InlineSettings inline) {
    /** The size of a full pack or segment chunk. */
    public static final int MAX_CHUNK_BYTES = 64_000_000;

    private static final int LOG_BYTES_LIMIT = 128_000_000;

    public static final CheckpointSettings DEFAULT =
            new CheckpointSettings(LOG_BYTES_LIMIT, 192, Duration.ofSeconds(15), 36_000_000, 8);

    public CheckpointSettings {
        checkArgument(
                0 < logBytes && logBytes <= LOG_BYTES_LIMIT,
                "logBytes %s is outside 1 to %s",
                logBytes,
                LOG_BYTES_LIMIT);
        checkArgument(
                logChunks > 0 && segmentChunkBytes > 0 && maxConcurrency > 0,
                "logChunks %s, segmentChunkBytes %s and maxConcurrency %s must be positive",
                logChunks,
                segmentChunkBytes,
                maxConcurrency);
        checkArgument(!maxDelay.isNegative(), "maxDelay %s is negative", maxDelay);
    }

    public CheckpointSettings(
            int logBytes, int logChunks, Duration maxDelay, int segmentChunkBytes, int maxConcurrency) {
        this(logBytes, logChunks, maxDelay, segmentChunkBytes, maxConcurrency, InlineSettings.DEFAULT);
    }

    public CheckpointSettings withInline(InlineSettings newInline) {
        return new CheckpointSettings(logBytes, logChunks, maxDelay, segmentChunkBytes, maxConcurrency, newInline);
    }
}
