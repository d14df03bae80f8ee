package io.epochstore.core.maintenance.retention;

import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Orders one epoch's truncations by retention against an operator's pause. Thread-safe; one task runs the batches.
 *
 * <p>A batch is registered before it reads the stored pause. Once a pause is stored, every batch therefore either finds it or
 * is visible to {@link #awaitBatch}, whatever this node has heard from ZooKeeper.
 */
public final class TruncationGate {
    private final MaintenanceContext context;
    private final BooleanSupplier paused;
    private final RetentionPauseRecords records;

    /** Fails if a truncation has an unknown outcome, which ends the epoch. */
    private volatile CompletableFuture<Void> latestBatch = CompletableFuture.completedFuture(null);

    private volatile boolean recordDamaged;

    /** {@code paused} is the setting that this node was notified of, which may be outdated. */
    public TruncationGate(MaintenanceContext context, BooleanSupplier paused) {
        this.context = context;
        this.paused = paused;
        this.records = new RetentionPauseRecords(
                context.store().objects(), context.store().clusterId());
    }

    /** Blocks until all submitted truncations have committed or been refused, and throws if that is unknown. */
    public void awaitBatch() {
        context.getScheduler().await(latestBatch);
    }

    /** Returns whether this node was notified of a pause, and no truncation is pending. */
    boolean isPaused() {
        return paused.getAsBoolean() && latestBatch.isDone();
    }

    /** Calls {@code submitTruncations} unless retention is paused, and blocks until its result completes. */
    void runBatch(Supplier<CompletableFuture<Void>> submitTruncations) {
        var batch = new CompletableFuture<CompletableFuture<Void>>();
        latestBatch = batch.thenCompose(truncations -> truncations);
        try {
            if (!paused.getAsBoolean() && !readStoredPause()) {
                batch.complete(submitTruncations.get());
            }
        } finally {
            batch.complete(CompletableFuture.completedFuture(null));
        }
        awaitBatch();
    }

    /** Returns whether the latest read found the stored pause damaged, which stops all truncations. */
    boolean isRecordDamaged() {
        return recordDamaged;
    }

    /** Reads a damaged pause record again, and throws if it is still damaged. */
    void rereadDamagedRecord() {
        if (recordDamaged) {
            var _ = readStoredPause();
        }
    }

    private boolean readStoredPause() {
        try {
            boolean storedPause = records.readLatest().paused();
            recordDamaged = false;
            return storedPause;
        } catch (CorruptObjectException damage) {
            recordDamaged = true;
            throw damage;
        }
    }
}
