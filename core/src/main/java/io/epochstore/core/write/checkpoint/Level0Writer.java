package io.epochstore.core.write.checkpoint;

import com.google.common.primitives.Ints;
import io.epochstore.core.api.MemoryBudget;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one publication as level-0 table chunks, normally one. Confined to the publisher's task.
 *
 * <p>A publication with many or large rows reserves a fixed part of the node's budget, and stays within it by writing
 * several chunks. A small one reserves nothing, so it never waits for another container.
 */
final class Level0Writer implements ChangedRows.Output, AutoCloseable {
    private static final int RESERVATIONS_PER_BUDGET = 6;

    // Fractions of a reservation. Encoding a batch takes twice its size again.
    private static final int PAGE_DIVISOR = 2;
    private static final int BATCH_DIVISOR = 6;

    private static final int UNRESERVED_DIVISOR = 32;

    private final EpochContext context;
    private final TableStore tableStore;
    private final MemoryBudget budget;
    private final long reservationBytes;
    private final Supplier<TableKey> takeKey;
    private final List<TableChunkDescriptor> baseChunks;
    private final List<TableChunkDescriptor> writtenChunks = new ArrayList<>();
    private MetadataBatch batch;
    private boolean reserved;

    /** The sorted rows that did not fit in the batch. Encoded, they take a third of the heap. */
    private @Nullable TableChunkBuilder sortedRows;

    private boolean bypassesBatch;

    /** {@code takeKey} blocks until it can return an unused key whose intent is durable. */
    Level0Writer(
            EpochContext context,
            TableStore tableStore,
            MemoryBudget budget,
            DurableVersion base,
            Supplier<TableKey> takeKey) {
        this.context = context;
        this.tableStore = tableStore;
        this.budget = budget;
        this.takeKey = takeKey;
        reservationBytes = budget.getCapacityBytes() / RESERVATIONS_PER_BUDGET;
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
        if (batchBytes > reservationBytes / BATCH_DIVISOR) {
            flushBatch();
            batch = openWrittenRows().newBatch();
        }
        return batch;
    }

    @Override
    public void putSortedRow(Row row) {
        long batchBytes = batch.getChanges().estimateHeapBytes();
        reserveMemory(batchBytes);
        bypassesBatch |= batchBytes > reservationBytes / BATCH_DIVISOR;
        if (!bypassesBatch) {
            batch.getChanges().put(row);
        } else if (sortedRows == null) {
            sortedRows = tableStore.startChunk(row);
        } else {
            sortedRows.addRow(row);
            if (sortedRows.isFull(Ints.saturatedCast(reservationBytes / BATCH_DIVISOR))) {
                flushSortedRows();
            }
        }
    }

    @Override
    public void finishSortedRows() {
        if (bypassesBatch) {
            flushSortedRows();
            batch = openWrittenRows().newBatch(batch.getChanges());
        }
    }

    @Override
    public long getMaxPageBytes() {
        return reservationBytes / PAGE_DIVISOR;
    }

    @Override
    public void reserveMemory(long sizeBytes) {
        if (!reserved && sizeBytes > reservationBytes / UNRESERVED_DIVISOR) {
            budget.acquireBlocking(reservationBytes, context.getScheduler());
            reserved = true;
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

    @Override
    public void close() {
        if (reserved) {
            budget.release(reservationBytes);
        }
    }

    private MetadataView openWrittenRows() {
        List<TableChunkDescriptor> chunks = new ArrayList<>(baseChunks);
        chunks.addAll(writtenChunks);
        return new MetadataView(context.store().containerId(), tableStore.openView(chunks));
    }

    private void flushSortedRows() {
        if (sortedRows != null) {
            writtenChunks.add(tableStore.flush(sortedRows, takeKey.get()));
            sortedRows = null;
        }
    }

    private void flushBatch() {
        writtenChunks.add(tableStore.flush(batch.getChanges(), takeKey.get()));
    }
}
