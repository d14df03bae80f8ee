package io.epochstore.core.format.chunk;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.MemoryPool;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;

/**
 * What the writers of a node's segment chunks share. Thread-safe.
 *
 * <p>Packs stay raw. Compaction rewrites their bytes soon, and compresses them once, in full blocks (journal/compression.md).
 */
public final class SegmentChunkEncoder {
    private final ExtentCodec codec;

    // Separate, so that a backlog of compaction does not send more bytes through the packs.
    private final MemoryBudget checkpointBudget;
    private final MemoryBudget compactionBudget;

    /** Adds two budgets of {@code capacityBytes} to {@code pool}, above the level at which it stops granting their inputs. */
    public SegmentChunkEncoder(
            SegmentChunkSettings settings, ByteBufAllocator allocator, MemoryPool pool, long capacityBytes) {
        codec = new ExtentCodec(settings.compressor(), settings.blockBytes(), allocator);
        checkpointBudget = pool.createBudget(capacityBytes, MemoryPool.Priority.NORMAL);
        compactionBudget = pool.createBudget(capacityBytes, MemoryPool.Priority.NORMAL);
    }

    /** See {@link ExtentCodec#isCompressible}. */
    public boolean isCompressible(List<ByteBuf> slices) {
        return codec.isCompressible(slices);
    }

    public boolean isCompressible(ExtentContent raw) {
        return isCompressible(raw.getSlices());
    }

    public CompressionBuffers openCheckpointBuffers(Scheduler scheduler) {
        return new CompressionBuffers(codec, checkpointBudget, scheduler);
    }

    public CompressionBuffers openCompactionBuffers(Scheduler scheduler) {
        return new CompressionBuffers(codec, compactionBudget, scheduler);
    }
}
