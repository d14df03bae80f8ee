package io.epochstore.core.container;

import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Loads the table blocks that the first appends of an epoch will need into the block cache. One task uses it at a time.
 *
 * <p>Its results never fail: a live owner may have collected a chunk, and a request that needs a damaged block reports the error
 * itself.
 */
final class TableWarmUp {
    /** As many rows of each table as a container caches. No client waits for a prefetch. */
    private static final int PREFETCH_ROW_COUNT = 16_384;

    /** Fewer, because these reads compete with the rows that clients wait for. */
    private static final int CLAIM_ROW_COUNT = 4096;

    /** A read-ahead by this figure usually covers the rows in three rounds: an index, the first block and the rest. */
    private static final int MIN_ROWS_PER_BLOCK = 256;

    private final TableStore tableStore;
    private final Scheduler tasks;
    private @Nullable List<TableChunkDescriptor> loadedChunks;

    TableWarmUp(TableStore tableStore, Scheduler tasks) {
        this.tableStore = tableStore;
        this.tasks = tasks;
    }

    CompletableFuture<Void> loadForPrefetch(JournalState journal) {
        return loadRows(journal, PREFETCH_ROW_COUNT);
    }

    void startForClaim(JournalState journal) {
        var _ = loadRows(journal, CLAIM_ROW_COUNT);
    }

    /** A second scan of the same chunks would only take CPU time from the first appends. */
    private CompletableFuture<Void> loadRows(JournalState journal, int rowCount) {
        if (journal.tables().equals(loadedChunks)) {
            return CompletableFuture.allOf();
        }
        loadedChunks = journal.tables();
        var tables = new MetadataView(
                journal.containerId(),
                tableStore.openView(journal.tables()).withReadAhead(rowCount / MIN_ROWS_PER_BLOCK));
        return CompletableFuture.allOf(
                        tasks.fork("warm-up", () -> tables.getCounter(Counter.NEXT_SERIAL)),
                        tasks.fork(
                                "warm-up",
                                () -> tables.scanSegments(0).limit(rowCount).count()),
                        tasks.fork(
                                "warm-up",
                                () -> tables.scanAllWriters(new WriterKey(0, new UUID(0, 0)))
                                        .limit(rowCount)
                                        .count()))
                .exceptionally(_ -> null);
    }
}
