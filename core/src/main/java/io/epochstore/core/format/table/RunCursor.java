package io.epochstore.core.format.table;

import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.table.BlockLoader.CacheMode;
import io.epochstore.core.format.table.BlockLoader.Window;
import io.epochstore.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up keys in one run. It keeps its latest block, so that ascending keys search the chunks, the index and the cache
 * once for each block. Never blocks; not thread-safe.
 */
final class RunCursor {
    private final BlockLoader loader;
    private final SortedRun run;
    private final Consumer<CompletableFuture<?>> onLoadStarted;
    private @Nullable CompletableFuture<Window> load;

    // The inclusive range of keys that the run can hold only in the block of load.
    private byte[] firstKey = new byte[0];
    private byte[] lastKey = firstKey;

    /** {@code onLoadStarted} receives each load that the cache cannot answer. */
    RunCursor(BlockLoader loader, SortedRun run, Consumer<CompletableFuture<?>> onLoadStarted) {
        this.loader = loader;
        this.run = run;
        this.onLoadStarted = onLoadStarted;
    }

    /** Returns the row or tombstone with {@code key}. The future is already complete if the block is cached. */
    CompletableFuture<Optional<Row>> findRow(byte[] key) {
        if (load != null && Row.KEY_ORDER.compare(key, firstKey) >= 0 && Row.KEY_ORDER.compare(key, lastKey) <= 0) {
            return searchBlock(load, key);
        }
        List<TableChunkDescriptor> chunks = run.findOverlappingChunks(key, key);
        if (chunks.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        KeyBound start = KeyBound.before(key);
        CompletableFuture<TableChunkDescriptor> chunkSearch =
                loader.findChunkIndex(chunks, start).thenApply(chunks::get);
        CompletableFuture<BlockIndex> indexLoad = chunkSearch.thenCompose(loader::loadIndex);
        CompletableFuture<Window> blockLoad =
                chunkSearch.thenCompose(chunk -> loader.loadBlockAt(chunk, start, CacheMode.FILL));
        if (!blockLoad.isDone()) {
            onLoadStarted.accept(blockLoad);
        }
        if (indexLoad.isDone()) {
            BlockIndex index = Futures.getCompleted(indexLoad);
            load = blockLoad;
            firstKey = key;
            lastKey = index.getEntry(index.findBlock(start)).lastKey();
        }
        return searchBlock(blockLoad, key);
    }

    private static CompletableFuture<Optional<Row>> searchBlock(CompletableFuture<Window> blockLoad, byte[] key) {
        return blockLoad.thenApply(window -> window.blocks().getFirst().findRow(key));
    }
}
