package io.epochstore.core.maintenance.gc;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.objectstore.ObjectStore;
import java.util.function.IntFunction;

/**
 * The rows that the marking and collection batches of one node hold on the heap. Thread-safe.
 *
 * <p>Each batch waits for a publication, so its size limits the rate. A lone purge therefore gets large batches, and many
 * at once get small ones.
 */
public final class BatchBudget {
    /** In units of {@link GcSettings#batchSize}. */
    private static final int CAPACITY_BATCHES = 24;

    /** One batch takes at most the free rows divided by this. */
    private static final int FREE_DIVISOR = 3;

    private final int initialRows;

    @GuardedBy("this")
    private long freeRows;

    public BatchBudget(GcSettings settings) {
        initialRows = settings.batchSize();
        freeRows = (long) CAPACITY_BATCHES * initialRows;
    }

    private synchronized int acquireRows(int desiredRows) {
        int rowCount =
                Math.clamp(freeRows / FREE_DIVISOR, Math.min(initialRows, ObjectStore.MAX_DELETE_KEYS), desiredRows);
        freeRows -= rowCount;
        return rowCount;
    }

    private synchronized void releaseRows(int rowCount) {
        freeRows += rowCount;
    }

    /** The batches of one job, which double while they are full. Not thread-safe. */
    final class Job {
        private int desiredRows = initialRows;

        /** Returns the result of {@code batch}, which receives its row limit. {@code fullResult} means that rows remain. */
        <T> T runBatch(IntFunction<T> batch, T fullResult) {
            int maxRows = acquireRows(desiredRows);
            desiredRows = initialRows;
            try {
                T result = batch.apply(maxRows);
                if (result.equals(fullResult)) {
                    desiredRows = Math.clamp(2L * maxRows, initialRows, Integer.MAX_VALUE);
                }
                return result;
            } finally {
                releaseRows(maxRows);
            }
        }
    }
}
