package io.epochstore.core.format.chunk;

import com.github.luben.zstd.util.Native;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.MemoryPool;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;

/**
 * What the writers of a node's segment chunks share. Thread-safe.
 *
 * <p>Packs stay raw. Compaction rewrites their bytes soon, and compresses them once, in full blocks (journal/decisions/compression.md).
 */
public final class SegmentChunkEncoder {
    private final ExtentCodec codec;
    private final StorageClass storageClass;
    private final int minFinalBytes;

    // Separate, so that a backlog of compaction does not send more bytes through the packs.
    private final MemoryBudget checkpointBudget;
    private final MemoryBudget compactionBudget;

    /**
     * Adds two budgets of {@code capacityBytes} to {@code pool}, above the level at which it stops granting their inputs.
     *
     * @param minFinalBytes the logical length from which compaction never reads a segment chunk again
     */
    public SegmentChunkEncoder(
            SegmentChunkSettings settings,
            int minFinalBytes,
            ByteBufAllocator allocator,
            MemoryPool pool,
            long capacityBytes) {
        loadNativeLibrary();
        this.minFinalBytes = minFinalBytes;
        storageClass = settings.storageClass();
        codec = new ExtentCodec(settings.compressor(), settings.blockBytes(), allocator);
        checkpointBudget = pool.createBudget(capacityBytes, MemoryPool.Priority.NORMAL);
        compactionBudget = pool.createBudget(capacityBytes, MemoryPool.Priority.NORMAL);
    }

    /** Fails the start of a node, instead of each of its later checkpoints and reads. */
    private static void loadNativeLibrary() {
        try {
            Native.load();
        } catch (LinkageError failure) {
            throw new IllegalStateException(
                    "cannot load the zstd library; its temporary directory must be writable and allow execution, so set another with -DZstdTempFolder=DIRECTORY in EPOCHSTORE_JAVA_OPTIONS: "
                            + failure.getMessage(),
                    failure);
        }
    }

    /** See {@link ExtentCodec#isCompressible}. */
    public boolean isCompressible(List<ByteBuf> slices) {
        return codec.isCompressible(slices);
    }

    public boolean isCompressible(ExtentContent raw) {
        return isCompressible(raw.getSlices());
    }

    /** Returns whether {@link #assignStorageClass} depends on a segment's retention. */
    public boolean usesColdClass() {
        return storageClass != StorageClass.STANDARD;
    }

    /**
     * Returns {@code content} in the configured storage class, unless that would cost more because it is small, may be merged
     * later, or expires early.
     *
     * @param timeSpanMillis the time in which the segment received {@code content}
     */
    public ExtentContent assignStorageClass(ExtentContent content, RetentionPolicy retention, long timeSpanMillis) {
        long minLifetimeMillis = storageClass.getMinLifetime().toMillis();
        double sizeLimitMillis = (double) retention.maxSizeBytes() / content.getLength() * timeSpanMillis;
        boolean expiresEarly = (retention.maxAgeMillis() > 0 && retention.maxAgeMillis() < minLifetimeMillis)
                || (retention.maxSizeBytes() > 0 && sizeLimitMillis < minLifetimeMillis);
        return expiresEarly
                        || content.getLength() < minFinalBytes
                        || content.getStoredBytes() < StorageClass.MIN_OBJECT_BYTES
                ? content
                : content.withStorageClass(storageClass);
    }

    public CompressionBuffers openCheckpointBuffers(Scheduler scheduler) {
        return new CompressionBuffers(codec, checkpointBudget, checkpointBudget, scheduler);
    }

    /** The results move to {@code inputBudget}, so a batch that waits for a reservation waits for no upload. */
    public CompressionBuffers openCompactionBuffers(MemoryBudget inputBudget, Scheduler scheduler) {
        return new CompressionBuffers(codec, compactionBudget, inputBudget, scheduler);
    }
}
