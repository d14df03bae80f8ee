package io.epochstore.core.format.table;

import com.google.common.collect.AbstractIterator;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.table.BlockLoader.CacheMode;
import io.epochstore.core.format.table.BlockLoader.Window;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the rows and tombstones of one run in a key range. Blocks; not thread-safe.
 *
 * <p>The constructor starts the first load without blocking, so the runs of a scan are probed in parallel. Each further
 * GET is four times as large as the previous one: a short scan reads one block, and a long scan makes few requests.
 */
final class RunIterator extends AbstractIterator<Row> {
    /** The read-ahead of all runs of one scan together. */
    static final int TOTAL_READ_AHEAD_BLOCKS = 256;

    static final int DEFAULT_READ_AHEAD_BLOCKS = 4;

    private static final int READ_AHEAD_GROWTH = 4;

    /** Later blocks of a scan bypass the cache, in which they would displace the rows that appends need. */
    private static final int MAX_CACHED_BLOCKS = 64;

    private static final CompletableFuture<Integer> FIRST_CHUNK = CompletableFuture.completedFuture(0);

    private final BlockLoader loader;
    private final Scheduler scheduler;
    private final List<TableChunkDescriptor> chunks;
    private final KeyBound start;
    private final KeyBound end;
    private final int maxReadAheadBlocks;
    private CompletableFuture<Integer> firstChunkSearch = FIRST_CHUNK;
    private BooleanSupplier mayReadAhead = () -> true;
    private CacheMode cacheMode;
    private int blockCount;
    private int chunkIndex;
    private int nextReadAheadBlocks;
    private @Nullable CompletableFuture<Window> nextChunkLoad;
    private @Nullable Window window;
    private int nextBlockIndex;
    private @Nullable BlockCursor cursor;

    /** Opens one of {@code runCount} runs that are read together. The second GET reads {@code firstReadAheadBlocks}. */
    RunIterator(
            BlockLoader loader,
            Scheduler scheduler,
            SortedRun run,
            KeyBound start,
            KeyBound end,
            CacheMode cacheMode,
            int runCount,
            int firstReadAheadBlocks) {
        this.loader = loader;
        this.scheduler = scheduler;
        this.chunks = run.findChunks(start, end);
        this.start = start;
        this.end = end;
        this.cacheMode = cacheMode;
        maxReadAheadBlocks = Math.ceilDiv(TOTAL_READ_AHEAD_BLOCKS, Math.max(2, runCount));
        nextReadAheadBlocks = firstReadAheadBlocks;
        if (chunks.isEmpty()) {
            return;
        }
        window = loader.findCachedBlock(chunks, start);
        if (window == null) {
            firstChunkSearch = loader.findChunkIndex(chunks, start);
            nextChunkLoad =
                    firstChunkSearch.thenCompose(index -> loader.loadBlockAt(chunks.get(index), start, cacheMode));
        }
    }

    /** Makes each further GET read one block while {@code condition} is false. */
    void setReadAheadCondition(BooleanSupplier condition) {
        mayReadAhead = condition;
    }

    @Override
    protected @Nullable Row computeNext() {
        if (cursor != null) {
            cursor.advance();
        }
        while (cursor == null || !cursor.hasRow()) {
            if (window == null || nextBlockIndex == window.blocks().size()) {
                window = readNextWindow();
                if (window == null) {
                    return endOfData();
                }
                nextBlockIndex = 0;
                blockCount += window.blocks().size();
                cacheMode = blockCount < MAX_CACHED_BLOCKS ? cacheMode : CacheMode.NO_FILL;
            }
            cursor = new BlockCursor(window.blocks().get(nextBlockIndex++));
            cursor.seek(start);
        }
        return end.isAfter(cursor.peekKey()) ? cursor.copyRow() : endOfData();
    }

    private @Nullable Window readNextWindow() {
        if (window != null) {
            int firstNumber = window.getEndNumber();
            BlockIndex index = window.index();
            int remainingBlocks = index.findBlock(end) + 1 - firstNumber;
            int readAheadBlocks = mayReadAhead.getAsBoolean() ? Math.min(nextReadAheadBlocks, maxReadAheadBlocks) : 1;
            nextReadAheadBlocks = readAheadBlocks * READ_AHEAD_GROWTH;
            if (remainingBlocks <= readAheadBlocks) {
                prefetchNextChunk();
            }
            if (remainingBlocks > 0) {
                int windowBlockCount = Math.min(readAheadBlocks, remainingBlocks);
                return scheduler.await(
                        loader.loadWindow(chunks.get(chunkIndex), index, firstNumber, windowBlockCount, cacheMode));
            }
        }
        if (nextChunkLoad == null) {
            return null;
        }
        Window first = scheduler.await(nextChunkLoad);
        nextChunkLoad = null;
        chunkIndex = window == null ? Futures.getCompleted(firstChunkSearch) : chunkIndex + 1;
        return first;
    }

    private void prefetchNextChunk() {
        if (nextChunkLoad == null && chunkIndex + 1 < chunks.size()) {
            nextChunkLoad = loader.loadBlockAt(chunks.get(chunkIndex + 1), start, cacheMode);
        }
    }
}
