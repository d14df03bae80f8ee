package io.epochstore.core.container;

/**
 * The node-wide memory limits. The budgets for direct memory share one pool, which may be smaller than their sum.
 *
 * @param poolBytes all direct memory
 * @param appendBytes requests and log chunks, from arrival to checkpoint
 * @param recoveryBytes inherited log chunks that checkpoints read back
 * @param readBytes the read-ahead of range reads and tail catch-ups
 * @param compactionBytes the inputs of compactions
 * @param blockCacheBytes table blocks, on the heap
 * @param rowCacheBytes the segment, name and writer rows that mutations have used, on the heap
 * @param tableWriteBytes the rows and table chunks of publications and merges, on the heap
 * @param takeoverBytes takeovers, and the headers of inherited logs until their checkpoint, on the heap
 */
public record MemorySettings(
        long poolBytes,
        long appendBytes,
        long recoveryBytes,
        long readBytes,
        long compactionBytes,
        long blockCacheBytes,
        long rowCacheBytes,
        long tableWriteBytes,
        long takeoverBytes) {
    private static final long DEFAULT_TAKEOVER_BYTES = 64 << 20;

    public static final MemorySettings DEFAULT =
            new MemorySettings(1152 << 20, 864 << 20, 128 << 20, 224 << 20, 192 << 20, 128 << 20, 64 << 20, 96 << 20);

    /** Creates settings with the default {@code takeoverBytes}. */
    public MemorySettings(
            long poolBytes,
            long appendBytes,
            long recoveryBytes,
            long readBytes,
            long compactionBytes,
            long blockCacheBytes,
            long rowCacheBytes,
            long tableWriteBytes) {
        this(
                poolBytes,
                appendBytes,
                recoveryBytes,
                readBytes,
                compactionBytes,
                blockCacheBytes,
                rowCacheBytes,
                tableWriteBytes,
                DEFAULT_TAKEOVER_BYTES);
    }

    public MemorySettings withAppendBytes(long newAppendBytes) {
        return new MemorySettings(
                poolBytes,
                newAppendBytes,
                recoveryBytes,
                readBytes,
                compactionBytes,
                blockCacheBytes,
                rowCacheBytes,
                tableWriteBytes,
                takeoverBytes);
    }
}
