package io.epochstore.core.format.table;

import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.table.BlockLoader.CacheMode;
import io.epochstore.core.format.table.BlockLoader.Window;
import io.epochstore.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the blocks of keys in one run. It keeps its latest block, so that ascending keys search the chunks, the index and the cache
 * once for each block. Never blocks; not thread-safe.
 */
final class RunCursor {
    private final BlockLoader loader;
    private final SortedRun run;
    private @Nullable CompletableFuture<Window> load;
    private @Nullable BlockCursor position;

    // The inclusive range of keys that the run can hold only in the block of load.
    private byte[] firstKey = new byte[0];
    private byte[] lastKey = firstKey;

    RunCursor(BlockLoader loader, SortedRun run) {
        this.loader = loader;
        this.run = run;
    }

    /** Loads the block that can hold {@code key}, or returns null if none can. The future is complete if the block is cached. */
    @Nullable
    CompletableFuture<Window> loadBlock(byte[] key) {
        if (load != null && Row.compareKeys(key, firstKey) >= 0 && Row.compareKeys(key, lastKey) <= 0) {
            return load;
        }
        List<TableChunkDescriptor> chunks = run.findOverlappingChunks(key, key);
        if (chunks.isEmpty()) {
            return null;
        }
        KeyBound start = KeyBound.before(key);
        Window cached = loader.findCachedBlock(chunks, start);
        if (cached != null) {
            load = CompletableFuture.completedFuture(cached);
            firstKey = key;
            lastKey = cached.index().getEntry(cached.firstNumber()).lastKey();
            return load;
        }
        CompletableFuture<TableChunkDescriptor> chunkSearch =
                loader.findChunkIndex(chunks, start).thenApply(chunks::get);
        CompletableFuture<BlockIndex> indexLoad = chunkSearch.thenCompose(loader::loadIndex);
        CompletableFuture<Window> blockLoad =
                chunkSearch.thenCompose(chunk -> loader.loadBlockAt(chunk, start, CacheMode.FILL));
        if (indexLoad.isDone()) {
            BlockIndex index = Futures.getCompleted(indexLoad);
            load = blockLoad;
            firstKey = key;
            lastKey = index.getEntry(index.findBlock(start)).lastKey();
        }
        return blockLoad;
    }

    /** Returns the row or tombstone with {@code key} in {@code window}, which {@link #loadBlock} has loaded for it. */
    @SuppressWarnings("ReferenceEquality") // A block has no other equality.
    Optional<Row> findRow(Window window, byte[] key) {
        Block block = window.blocks().getFirst();
        if (position == null || position.getBlock() != block) {
            position = new BlockCursor(block);
        }
        return position.findRow(key);
    }
}
