package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableChunkBuilder;
import io.epochstore.core.format.table.TableStore;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.ChangedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one publication as level-0 table chunks, normally one. Confined to the publisher's task.
 *
 * <p>A publication with many or large rows reserves a fixed part of the node's budget, and stays within it by writing
 * several chunks. A small one reserves nothing, so it never waits for another container.
 */
final class Level0Writer implements ChangedRows.Output, AutoCloseable {

    // Fractions of a reservation. Encoding a batch takes twice its size again.
    private static final int PAGE_DIVISOR = 2;
    private static final int BATCH_DIVISOR = 6;

    private static final int BATCH_DIVISOR_AFTER_PAGES = 3;
    private static final int UNRESERVED_DIVISOR = 32;

    /** With its excess, a chunk stays within 2 MiB. The store's scheduler hedges such an upload, and paces a larger one behind merges. */
    private static final int MAX_SORTED_CHUNK_BYTES = 3 << 19;

    private final EpochContext context;
    private final TableStore tableStore;
    private final TableWriteBudget budget;
    private final long reservationBytes;
    private final Supplier<TableKey> takeKey;
    private final List<TableChunkDescriptor> baseChunks;
    private final List<TableChunkDescriptor> writtenChunks = new ArrayList<>();
    private MetadataBatch batch;

    /** Also bounds a chunk of sorted rows. Each chunk costs the publication a round trip. */
    private long maxBatchBytes;

    private @Nullable Runnable releaseReservation;

    /** The sorted rows that did not fit in the batch. Encoded, they take a third of the heap. */
    private @Nullable TableChunkBuilder sortedRows;

    /** The upload of the previous chunk of sorted rows, which overlaps with the encoding and the intent of the next. */
    private @Nullable CompletableFuture<TableChunkDescriptor> upload;

    private boolean bypassesBatch;

    /** {@code takeKey} blocks until it can return an unused key whose intent is durable. */
    Level0Writer(
            EpochContext context,
            TableStore tableStore,
            TableWriteBudget budget,
            DurableVersion base,
            Supplier<TableKey> takeKey) {
        this.context = context;
        this.tableStore = tableStore;
        this.budget = budget;
        this.takeKey = takeKey;
        reservationBytes = budget.getPublicationBytes();
        maxBatchBytes = reservationBytes / BATCH_DIVISOR;
        baseChunks = base.journal().tables();
        batch = base.metadata().newBatch();
    }

    /** Returns the current batch. Only {@link #prepareBatch} replaces it. */
    MetadataBatch getBatch() {
        return batch;
    }

    @Override
    public MetadataBatch prepareBatch() {
        long batchBytes = batch.getChanges().estimateHeapBytes();
        reserveMemory(batchBytes);
        if (batchBytes > maxBatchBytes) {
            flushBatch();
            batch = openWrittenRows().newBatch();
        }
        return batch;
    }

    @Override
    public void putSortedRow(Row row) {
        long batchBytes = batch.getChanges().estimateHeapBytes();
        reserveMemory(batchBytes);
        bypassesBatch |= batchBytes > maxBatchBytes;
        if (!bypassesBatch) {
            batch.getChanges().put(row);
        } else if (sortedRows != null
                && sortedRows.hasRoomFor(row, (int) Math.min(maxBatchBytes, MAX_SORTED_CHUNK_BYTES))) {
            sortedRows.addRow(row);
        } else {
            flushSortedRows();
            sortedRows = tableStore.startChunk(row);
        }
    }

    @Override
    public void finishSortedRows() {
        if (bypassesBatch) {
            flushSortedRows();
            awaitUpload();
            batch = openWrittenRows().newBatch(batch.getChanges());
        }
    }

    @Override
    public long getMaxPageBytes() {
        return reservationBytes / PAGE_DIVISOR;
    }

    @Override
    public long getDeletionBudgetBytes() {
        return tableStore.getSettings().deletionBudgetBytes();
    }

    @Override
    public void releasePageMemory() {
        maxBatchBytes = reservationBytes / BATCH_DIVISOR_AFTER_PAGES;
    }

    @Override
    public void reserveMemory(long sizeBytes) {
        if (releaseReservation == null && sizeBytes > reservationBytes / UNRESERVED_DIVISOR) {
            releaseReservation = budget.reserveForPublication(context.getScheduler());
        }
    }

    /** Writes the remaining rows, and returns all written chunks in publication order. */
    List<TableChunkDescriptor> finishChunks() {
        if (!batch.isEmpty()) {
            reserveMemory(batch.getChanges().estimateHeapBytes());
            flushBatch();
        }
        return writtenChunks;
    }

    /** After a failure, waits for the upload, whose intent the next attempt abandons. */
    @Override
    public void close() {
        try {
            if (upload != null) {
                context.getScheduler().awaitCompletion(upload);
            }
        } finally {
            if (releaseReservation != null) {
                releaseReservation.run();
            }
        }
    }

    private MetadataView openWrittenRows() {
        List<TableChunkDescriptor> chunks = new ArrayList<>(baseChunks);
        chunks.addAll(writtenChunks);
        return new MetadataView(context.store().containerId(), tableStore.openView(chunks));
    }

    private void flushSortedRows() {
        TableChunkBuilder rows = sortedRows;
        if (rows != null) {
            sortedRows = null;
            TableKey key = takeKey.get();
            awaitUpload();
            upload = context.getScheduler().fork("table-upload", () -> tableStore.flush(rows, key));
        }
    }

    private void awaitUpload() {
        if (upload != null) {
            writtenChunks.add(context.getScheduler().await(upload));
            upload = null;
        }
    }

    private void flushBatch() {
        awaitUpload();
        writtenChunks.add(tableStore.flush(batch.getChanges(), takeKey.get()));
    }
}
