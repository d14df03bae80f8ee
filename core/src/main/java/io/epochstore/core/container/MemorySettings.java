package io.epochstore.core.container;

/**
 * The node-wide memory budgets. They are separate, so that no kind of work can starve another.
 *
 * @param appendBytes requests and log chunks, from arrival to checkpoint
 * @param recoveryBytes inherited log chunks that checkpoints read back
 * @param readBytes the read-ahead of range reads and tail catch-ups
 * @param compactionBytes the inputs of compactions
 * @param blockCacheBytes table blocks, on the heap
 */
public record MemorySettings(
        long appendBytes, long recoveryBytes, long readBytes, long compactionBytes, long blockCacheBytes) {
    public static final MemorySettings DEFAULT =
            new MemorySettings(704 << 20, 128 << 20, 224 << 20, 192 << 20, 128 << 20);

    public MemorySettings withAppendBytes(long newAppendBytes) {
        return new MemorySettings(newAppendBytes, recoveryBytes, readBytes, compactionBytes, blockCacheBytes);
    }
}
