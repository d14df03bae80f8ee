package io.epochstore.core.format.table;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstore.core.api.HeapShare;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.TableKey;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The node-wide LRU cache of table blocks and block indexes, for one cluster. Thread-safe.
 *
 * <p>Chunks are immutable and keys are never reused, so no entry is ever stale. Indexes have their own share of the
 * capacity, so that a long scan cannot evict them. This is Guava's cache and not Caffeine, whose eviction is randomized
 * and would break the replay of a simulation.
 *
 * <p>The cache, by default a quarter of the heap, has no {@link HeapShare}: its references are soft, so it yields to the budgets.
 */
public final class BlockCache {
    private static final int BLOCK_OVERHEAD_BYTES = 160;

    private static final long MIN_LOAD_BUDGET_BYTES = 4 << 20;

    /** Identifies a block by its chunk and its number in that chunk. */
    record BlockId(TableKey chunk, int number) {}

    private final Cache<TableKey, BlockIndex> indexes;
    private final Cache<BlockId, Block> blocks;
    private final MemoryBudget loadBudget;

    public BlockCache(long capacityBytes) {
        loadBudget = MemoryBudget.createStandalone(
                Math.max(MIN_LOAD_BUDGET_BYTES, HeapShare.TABLE_READS.computeBytes(4 * capacityBytes)));
        long indexCapacityBytes = capacityBytes / 4;
        indexes = CacheBuilder.newBuilder()
                .maximumWeight(indexCapacityBytes)
                .<TableKey, BlockIndex>weigher((_, index) -> index.estimateHeapBytes())
                .softValues()
                .build();
        blocks = CacheBuilder.newBuilder()
                .maximumWeight(capacityBytes - indexCapacityBytes)
                .<BlockId, Block>weigher((_, block) -> BLOCK_OVERHEAD_BYTES + block.getSizeBytes())
                .softValues()
                .build();
    }

    /** Returns the budget for the bytes that all containers' cache misses are fetching. */
    MemoryBudget getLoadBudget() {
        return loadBudget;
    }

    @Nullable
    BlockIndex getIndex(TableKey chunk) {
        return indexes.getIfPresent(chunk);
    }

    void putIndex(TableKey chunk, BlockIndex index) {
        indexes.put(chunk, index);
    }

    @Nullable
    Block getBlock(BlockId id) {
        return blocks.getIfPresent(id);
    }

    void putBlocks(TableKey chunk, int firstNumber, List<Block> consecutiveBlocks) {
        for (int index = 0; index < consecutiveBlocks.size(); index++) {
            blocks.put(new BlockId(chunk, firstNumber + index), consecutiveBlocks.get(index));
        }
    }

    /** Evicts a container that has left this node. Its next owner merges the chunks, so nothing else would evict them. */
    public void evictContainer(int containerId) {
        indexes.asMap().keySet().removeIf(chunk -> chunk.containerId() == containerId);
        blocks.asMap().keySet().removeIf(id -> id.chunk().containerId() == containerId);
    }

    /** Evicts {@code chunk}. If its index is already evicted, its blocks are left to age out. */
    void evictChunk(TableKey chunk) {
        BlockIndex index = indexes.asMap().remove(chunk);
        if (index != null) {
            IntStream.range(0, index.getBlockCount()).forEach(number -> blocks.invalidate(new BlockId(chunk, number)));
        }
    }
}
