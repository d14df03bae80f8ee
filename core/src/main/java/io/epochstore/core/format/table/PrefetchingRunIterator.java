package io.epochstore.core.format.table;

import com.google.common.collect.AbstractIterator;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Iterates over all rows and tombstones of one run, while the GETs of its next blocks are running. Blocks; not thread-safe. */
final class PrefetchingRunIterator extends AbstractIterator<Row> {
    /** The read-ahead consists of this many windows, one of which is being consumed. */
    private static final int WINDOW_COUNT = 3;

    private final BlockLoader loader;
    private final Scheduler scheduler;
    private final List<TableChunkDescriptor> chunks;
    private final int windowBlockCount;
    private final Queue<CompletableFuture<List<Block>>> windowLoads = new ArrayDeque<>();

    /** The loads of the indexes of the chunk at {@link #chunkIndex} and of the next one. */
    private final Queue<CompletableFuture<BlockIndex>> indexLoads = new ArrayDeque<>();

    // The first block that is not requested yet.
    private int chunkIndex;
    private int blockNumber;

    private Iterator<Block> blocks = Collections.emptyIterator();
    private @Nullable BlockCursor cursor;

    /** Starts the first loads without blocking. The iterator holds about {@code readAheadBlocks}, and at least {@link #WINDOW_COUNT}. */
    PrefetchingRunIterator(BlockLoader loader, Scheduler scheduler, SortedRun run, int readAheadBlocks) {
        this.loader = loader;
        this.scheduler = scheduler;
        chunks = run.chunks();
        windowBlockCount = Math.max(1, readAheadBlocks / WINDOW_COUNT);
        chunks.stream().limit(2).forEach(chunk -> indexLoads.add(loader.loadIndex(chunk)));
    }

    /** Requests windows until the read-ahead is full. The previous window must have been consumed. */
    void requestWindows() {
        while (windowLoads.size() < WINDOW_COUNT && chunkIndex < chunks.size()) {
            BlockIndex index = scheduler.await(indexLoads.element());
            int blockCount = Math.min(windowBlockCount, index.getBlockCount() - blockNumber);
            windowLoads.add(loader.loadBlocks(
                    chunks.get(chunkIndex), index, blockNumber, blockCount, BlockLoader.CacheMode.NO_FILL));
            blockNumber += blockCount;
            if (blockNumber == index.getBlockCount()) {
                blockNumber = 0;
                var _ = indexLoads.remove();
                if (++chunkIndex + 1 < chunks.size()) {
                    indexLoads.add(loader.loadIndex(chunks.get(chunkIndex + 1)));
                }
            }
        }
    }

    @Override
    protected @Nullable Row computeNext() {
        if (cursor != null) {
            cursor.advance();
        }
        while (cursor == null || !cursor.hasRow()) {
            if (!blocks.hasNext()) {
                blocks = Collections.emptyIterator();
                requestWindows();
                if (windowLoads.isEmpty()) {
                    return endOfData();
                }
                blocks = scheduler.await(windowLoads.remove()).iterator();
            }
            scheduler.yieldThread();
            cursor = new BlockCursor(blocks.next());
            cursor.advance();
        }
        return cursor.copyRow();
    }
}
