package io.epochstore.core.container;

import io.epochstore.core.api.HeapShare;

/**
 * The node-wide memory limits. {@link #derive} computes all of them from the JVM's two sizes.
 *
 * <p>The budgets for direct memory share one pool, which bounds their sum. Those for the heap are disjoint {@link HeapShare}s.
 *
 * @param poolBytes all direct memory
 * @param appendBytes requests and log chunks, from arrival to checkpoint
 * @param recoveryBytes inherited log chunks that checkpoints read back
 * @param readBytes the read-ahead of range reads and catch-ups, and the pages that they share
 * @param compactionBytes the inputs of compactions
 * @param blockCacheBytes table blocks, which the collector discards when the budgets need their part of the heap
 * @param rowCacheBytes see {@link HeapShare#ROWS}
 * @param tableWriteBytes see {@link HeapShare#TABLE_WRITES}
 * @param takeoverBytes see {@link HeapShare#TAKEOVERS}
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
    public static final long DEFAULT_POOL_BYTES = 1152 << 20;
    public static final long DEFAULT_HEAP_BYTES = 512 << 20;
    public static final MemorySettings DEFAULT = derive(DEFAULT_POOL_BYTES, DEFAULT_HEAP_BYTES);

    /** What a mutation is charged for each byte of heap, less the append budget's overdraft. */
    private static final double APPEND_BYTES_PER_HEAP_BYTE = 6.4;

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
                HeapShare.TAKEOVERS.computeBytes(DEFAULT_HEAP_BYTES));
    }

    /** Returns the limits for {@code poolBytes} of direct memory and {@code heapBytes} of heap. */
    public static MemorySettings derive(long poolBytes, long heapBytes) {
        long maxAppendBytes = (long) (APPEND_BYTES_PER_HEAP_BYTE * HeapShare.MUTATIONS.computeBytes(heapBytes));
        return new MemorySettings(
                poolBytes,
                /* appendBytes= */ Math.min(poolBytes * 3 / 4, maxAppendBytes),
                /* recoveryBytes= */ poolBytes / 9,
                /* readBytes= */ poolBytes * 7 / 36,
                /* compactionBytes= */ poolBytes / 6,
                /* blockCacheBytes= */ heapBytes / 4,
                HeapShare.ROWS.computeBytes(heapBytes),
                HeapShare.TABLE_WRITES.computeBytes(heapBytes),
                HeapShare.TAKEOVERS.computeBytes(heapBytes));
    }

    /** Returns the budget of {@link HeapShare#CHECKPOINTS}. */
    public long getCheckpointBytes() {
        return tableWriteBytes * 2 / 3;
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
