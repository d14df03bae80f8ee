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
 * Looks up keys in one run. It keeps its latest block, so that ascending keys search the chunks, the index and the cache
 * once for each block. Never blocks; not thread-safe.
 */
final class RunCursor {
    private final BlockLoader loader;
    private final SortedRun run;
    private @Nullable Block block;
    // The inclusive range of keys that the run can hold only in block.
    private byte[] firstKey = new byte[0];
    private byte[] lastKey = firstKey;

    RunCursor(BlockLoader loader, SortedRun run) {
        this.loader = loader;
        this.run = run;
    }

    /** Returns the row or tombstone with {@code key}. The future is already complete if the block is cached. */
    CompletableFuture<Optional<Row>> findRow(byte[] key) {
        if (block == null || Row.KEY_ORDER.compare(key, firstKey) < 0 || Row.KEY_ORDER.compare(key, lastKey) > 0) {
            List<TableChunkDescriptor> chunks = run.findOverlappingChunks(key, key);
            if (chunks.isEmpty()) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            CompletableFuture<Window> load =
                    loader.loadBlockAt(chunks.getFirst(), KeyBound.before(key), CacheMode.FILL);
            if (!load.isDone()) {
                return load.thenApply(window -> window.blocks().getFirst().findRow(key));
            }
            Window window = Futures.getCompleted(load);
            block = window.blocks().getFirst();
            firstKey = key;
            lastKey = window.index().getEntry(window.firstNumber()).lastKey();
        }
        return CompletableFuture.completedFuture(block.findRow(key));
    }
}
