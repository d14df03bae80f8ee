package io.epochstore.core.write.commit;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.Format;

/**
 * The thresholds of the mutation path.
 *
 * @param policy when log chunks below {@code targetChunkBytes} are written
 * @param targetChunkBytes the size at which a log chunk is written without waiting for the interval
 * @param maxChunkBytes the size at which a log chunk that waits for a slot stops accepting requests
 * @param maxLiveLogChunks the number of log chunks at which writes wait for a checkpoint
 * @param maxLiveLogBytes the size of the live log at which writes wait for a checkpoint
 * @param cachedRowCount the most rows of each kind that stay in memory when no request uses them, if the node's budget has room
 */
public record CommitSettings(
        CommitPolicy policy,
        int targetChunkBytes,
        int maxChunkBytes,
        int maxLiveLogChunks,
        long maxLiveLogBytes,
        int cachedRowCount) {
    private static final int CHUNK_BYTES_LIMIT = 32 << 20;

    public static final CommitSettings DEFAULT = new CommitSettings(
            CommitPolicy.ADAPTIVE, 6 << 20, 24 << 20, Format.MAX_LIVE_LOG_CHUNKS, Format.MAX_LIVE_LOG_BYTES, 1 << 24);

    public CommitSettings {

        checkArgument(
                0 < targetChunkBytes && targetChunkBytes <= maxChunkBytes && maxChunkBytes <= CHUNK_BYTES_LIMIT,
                "expected 0 < targetChunkBytes %s <= maxChunkBytes %s <= %s",
                targetChunkBytes,
                maxChunkBytes,
                CHUNK_BYTES_LIMIT);
        checkArgument(
                0 < maxLiveLogChunks && maxLiveLogChunks <= Format.MAX_LIVE_LOG_CHUNKS,
                "maxLiveLogChunks %s is outside 1 to %s",
                maxLiveLogChunks,
                Format.MAX_LIVE_LOG_CHUNKS);
        checkArgument(
                0 < maxLiveLogBytes && maxLiveLogBytes <= Format.MAX_LIVE_LOG_BYTES,
                "maxLiveLogBytes %s is outside 1 to %s",
                maxLiveLogBytes,
                Format.MAX_LIVE_LOG_BYTES);
        checkArgument(cachedRowCount >= 0, "cachedRowCount %s is negative", cachedRowCount);
    }

    public CommitSettings withPolicy(CommitPolicy newPolicy) {
        return new CommitSettings(
                newPolicy, targetChunkBytes, maxChunkBytes, maxLiveLogChunks, maxLiveLogBytes, cachedRowCount);
    }
}
