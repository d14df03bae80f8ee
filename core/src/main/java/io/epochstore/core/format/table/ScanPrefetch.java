package io.epochstore.core.format.table;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.table.BlockLoader.CacheMode;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Caches the first blocks of many scans in one round trip, with one GET for consecutive blocks. The scans themselves would wait for
 * each block. Blocks; not thread-safe; single use.
 */
final class ScanPrefetch {
    /** The smallest block cache of a default node keeps this many until they are scanned. */
    private static final int MAX_BLOCKS = RunIterator.TOTAL_READ_AHEAD_BLOCKS;

    /** Larger GETs would take longer than their round trip. */
    private static final int MAX_BLOCKS_PER_GET = 32;

    /** The uncached blocks of one chunk that the scans need. */
    private record ChunkBlocks(TableChunkDescriptor chunk, BlockIndex index, RangeSet<Integer> numbers) {}

    private final BlockLoader loader;
    private final Scheduler scheduler;
    private final List<SortedRun> runs;
    private final Map<TableKey, ChunkBlocks> blocksByChunk = new LinkedHashMap<>();
    private int blockCount;

    /** The start of the latest added range, up to the end of its first block in any run. */
    private TableView.@Nullable ScanRange firstBlocks;

    ScanPrefetch(BlockLoader loader, Scheduler scheduler, List<SortedRun> runs) {
        this.loader = loader;
        this.scheduler = scheduler;
        this.runs = runs;
    }

    boolean isFull() {
        return blockCount >= MAX_BLOCKS;
    }

    /** Adds up to {@code maxBlocksPerRun} blocks of each run from the start of {@code range}. It waits only for indexes. */
    void addRange(TableView.ScanRange range, int maxBlocksPerRun) {
        if (maxBlocksPerRun == 1
                && firstBlocks != null
                && Row.compareKeys(range.firstKey(), firstBlocks.firstKey()) >= 0
                && firstBlocks.end().isAfter(range.firstKey())) {
            return;
        }
        KeyBound start = KeyBound.before(range.firstKey());
        List<byte[]> lastKeys = new ArrayList<>();
        List<CompletableFuture<ChunkBlocks>> searches = new ArrayList<>();
        for (SortedRun run : runs) {
            List<TableChunkDescriptor> chunks = run.findChunks(start, range.end());
            if (!chunks.isEmpty()) {
                searches.add(loader.findChunkIndex(chunks, start)
                        .thenApply(chunks::get)
                        .thenCompose(chunk -> loader.loadIndex(chunk)
                                .thenApply(index -> new ChunkBlocks(chunk, index, TreeRangeSet.create()))));
            }
        }
        for (CompletableFuture<ChunkBlocks> search : searches) {
            ChunkBlocks found = scheduler.await(search);
            int firstNumber = found.index.findBlock(start);
            lastKeys.add(found.index.getEntry(firstNumber).lastKey());
            int endNumber = Math.min(found.index.findBlock(range.end()) + 1, firstNumber + maxBlocksPerRun);
            for (int number = firstNumber; number < endNumber; number++) {
                addBlock(found, number);
            }
        }
        KeyBound blocksEnd =
                lastKeys.isEmpty() ? range.end() : KeyBound.afterPrefix(Collections.min(lastKeys, Row.KEY_ORDER));
        firstBlocks = new TableView.ScanRange(
                range.firstKey(), key -> blocksEnd.isAfter(key) && range.end().isAfter(key));
    }

    private void addBlock(ChunkBlocks found, int number) {
        if (!loader.isCached(found.chunk, number)) {
            RangeSet<Integer> numbers = blocksByChunk.computeIfAbsent(found.chunk.key(), _ -> found).numbers;
            blockCount += numbers.contains(number) ? 0 : 1;
            numbers.add(Range.closedOpen(number, number + 1));
        }
    }

    /** Loads the added blocks. A failure is left to the scan that needs the block. */
    void loadBlocks() {
        List<CompletableFuture<?>> loads = new ArrayList<>();
        for (ChunkBlocks blocks : blocksByChunk.values()) {
            for (Range<Integer> range : blocks.numbers.asRanges()) {
                for (int number = range.lowerEndpoint(); number < range.upperEndpoint(); number += MAX_BLOCKS_PER_GET) {
                    int count = Math.min(MAX_BLOCKS_PER_GET, range.upperEndpoint() - number);
                    // The dependent future does not retain the blocks.
                    loads.add(loader.loadBlocks(blocks.chunk, blocks.index, number, count, CacheMode.FILL)
                            .thenRun(() -> {}));
                }
            }
        }
        loads.forEach(scheduler::awaitCompletion);
    }
}
