package io.epochstore.core.gc;

import io.epochstore.core.api.GcStatus;
import io.epochstore.core.checkpoint.MaintenanceContext;
import io.epochstore.core.log.LogHeader;

/**
 * Runs the jobs that reclaim the storage of one epoch's container. Thread-safe.
 *
 * <p>Each job has its own task and communicates with the next only through durable state: retention truncates segments,
 * the marker and the auditor mark chunks, and the collector deletes them.
 */
public final class GarbageCollection {
    private final MaintenanceContext context;
    private final RetentionEnforcer retention;
    private final WriterExpirer writerExpirer;
    private final Marker marker;
    private final Collector collector;
    private final Auditor auditor;

    public GarbageCollection(
            MaintenanceContext context, GcSettings settings, DeletionPacer pacer, boolean retentionPaused) {
        this.context = context;
        var clock = new ExpiryClock(context, settings.maxClockSkew());
        retention = new RetentionEnforcer(context, settings, clock, retentionPaused);
        writerExpirer = new WriterExpirer(context, settings, clock);
        collector = new Collector(context, settings, pacer);
        marker = new Marker(context, settings, collector::updateBacklog);
        auditor = new Auditor(context, settings);
    }

    /** Starts the jobs, which end with the environment's scheduler. */
    public void start() {
        retention.start();
        writerExpirer.start();
        marker.start();
        collector.start();
        auditor.start();
    }

    /** Observes a log chunk, so that the status reflects truncations that await a checkpoint. Call it in log order. */
    public void onCommitted(LogHeader header) {
        marker.onCommitted(header);
    }

    /** Blocks until the garbage of all operations committed before this call is marked and deleted. */
    public void collectNow() {
        context.host().checkpointNow();
        marker.markAll();
        collector.collectAll();
    }

    /** Blocks until all epochs from {@code minimumEpoch} on are listed and their orphans are deleted. */
    public void auditNow(long minimumEpoch) {
        auditor.auditEpochs(minimumEpoch);
        collector.collectAll();
    }

    /** Pauses or resumes retention, and blocks until the truncations that it had started are committed. */
    public void setRetentionPaused(boolean paused) {
        retention.setPaused(paused);
    }

    /** Does not block. */
    public GcStatus getStatus() {
        GarbageBacklog backlog = collector.getBacklog();
        long ageMillis =
                backlog.chunkCount() == 0 ? 0 : Math.max(0, context.getTimeMillis() - backlog.oldestMarkTimeMillis());
        return new GcStatus(
                backlog.chunkCount(),
                backlog.sizeBytes(),
                ageMillis,
                collector.getCollectedCount(),
                marker.hasPendingMarks(),
                retention.isPaused());
    }
}
