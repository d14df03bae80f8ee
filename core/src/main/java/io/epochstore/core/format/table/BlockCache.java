package io.epochstore.core.format.table;

import io.epochstore.core.api.HeapShare;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.TableKey;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The node-wide cache of table blocks and block indexes, for one cluster. Thread-safe.
 *
 * <p>Chunks are immutable and keys are never reused, so no entry is ever stale. Indexes have their own share of the
 * capacity, so that a long scan cannot evict them.
 *
 * <p>The cache, by default a quarter of the heap, has no {@link HeapShare}: a node {@linkplain #resizeBlocks resizes} it to
 * what the budgets leave free. Its references are also soft, which alone would free it only after minutes of full collections.
 */
public final class BlockCache {
    private static final int BLOCK_OVERHEAD_BYTES = 160;

    private static final long MIN_LOAD_BUDGET_BYTES = 4 << 20;

    /** Without any cached block, each lookup would read a block of every run. */
    private static final int MIN_CAPACITY_DIVISOR = 8;

    private static final int MAX_LONG_SCANS = 4;

    /** Identifies a block by its chunk and its number in that chunk. */
    record BlockId(TableKey chunk, int number) {}

    private final ClockCache<TableKey, BlockIndex> indexes;
    private final MemoryBudget loadBudget;
    private final MemoryBudget longScanPermits = MemoryBudget.createStandalone(MAX_LONG_SCANS);
    private final long maxBlockCapacityBytes;
    private final ClockCache<BlockId, Block> blocks;

    public BlockCache(long capacityBytes) {
        loadBudget = MemoryBudget.createStandalone(
                Math.max(MIN_LOAD_BUDGET_BYTES, HeapShare.TABLE_READS.computeBytes(4 * capacityBytes)));
        long indexCapacityBytes = capacityBytes / 4;
        indexes = new ClockCache<>(indexCapacityBytes, BlockIndex::estimateHeapBytes);
        maxBlockCapacityBytes = capacityBytes - indexCapacityBytes;
        blocks = new ClockCache<>(maxBlockCapacityBytes, block -> BLOCK_OVERHEAD_BYTES + block.getSizeBytes());
    }

    /** Returns the heap size of the cached blocks. */
    public long sumBlockBytes() {
        return blocks.sumSizeBytes();
    }

    /** Lets the blocks grow by {@code freeBytes}, or evicts that many if it is negative, within the configured capacity. */
    public void resizeBlocks(long freeBytes) {
        blocks.setCapacityBytes(Math.clamp(
                sumBlockBytes() + freeBytes, maxBlockCapacityBytes / MIN_CAPACITY_DIVISOR, maxBlockCapacityBytes));
    }

    /** Returns the budget for the bytes that all containers' cache misses are fetching. */
    MemoryBudget getLoadBudget() {
        return loadBudget;
    }

    /** Returns the permits for queries whose scans may read ahead by {@link RunIterator#TOTAL_READ_AHEAD_BLOCKS}. */
    MemoryBudget getLongScanPermits() {
        return longScanPermits;
    }

    @Nullable
    BlockIndex getIndex(TableKey chunk) {
        return indexes.get(chunk);
    }

    void putIndex(TableKey chunk, BlockIndex index) {
        indexes.put(chunk, index);
    }

    @Nullable
    Block getBlock(BlockId id) {
        return blocks.get(id);
    }

    void putBlocks(TableKey chunk, int firstNumber, List<Block> consecutiveBlocks) {
        for (int index = 0; index < consecutiveBlocks.size(); index++) {
            blocks.put(new BlockId(chunk, firstNumber + index), consecutiveBlocks.get(index));
        }
    }

    /**
     * Adds all blocks of a new chunk. Attributes can be far more than the cache holds, and most are never read, so they displace no
     * rows that each checkpoint needs.
     */
    void putWrittenBlocks(TableKey chunk, BlockIndex index, List<Block> allBlocks) {
        for (int number = 0; number < allBlocks.size(); number++) {
            Block block = allBlocks.get(number);
            if (UserTextRange.isAttributeKey(block.iterateRows().next().getKey())
                    && UserTextRange.isAttributeKey(index.getEntry(number).lastKey())) {
                blocks.putWithLowPriority(new BlockId(chunk, number), block);
            } else {
                blocks.put(new BlockId(chunk, number), block);
            }
        }
    }

    /** Evicts a container that has left this node. Its next owner merges the chunks, so nothing else would evict them. */
    public void evictContainer(int containerId) {
        indexes.removeIf(chunk -> chunk.containerId() == containerId);
        blocks.removeIf(id -> id.chunk().containerId() == containerId);
    }

    /** Evicts {@code chunk}. If its index is already evicted, its blocks are left to age out. */
    void evictChunk(TableKey chunk) {
        BlockIndex index = indexes.get(chunk);
        indexes.remove(chunk);
        if (index != null) {
            IntStream.range(0, index.getBlockCount()).forEach(number -> blocks.remove(new BlockId(chunk, number)));
        }
    }
}
