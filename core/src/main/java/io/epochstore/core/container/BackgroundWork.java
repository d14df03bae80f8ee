package io.epochstore.core.container;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.GcStatus;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.maintenance.audit.Auditor;
import io.epochstore.core.maintenance.compaction.CompactionBacklog;
import io.epochstore.core.maintenance.compaction.Compactor;
import io.epochstore.core.maintenance.gc.Collector;
import io.epochstore.core.maintenance.gc.GarbageBacklog;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.maintenance.gc.Marker;
import io.epochstore.core.maintenance.gc.PinRequests;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceHost;
import io.epochstore.core.maintenance.retention.CommitTimeImport;
import io.epochstore.core.maintenance.retention.ExpiryClock;
import io.epochstore.core.maintenance.retention.RetentionEnforcer;
import io.epochstore.core.maintenance.retention.SuspectIntervalPruner;
import io.epochstore.core.maintenance.retention.TruncationGate;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.NodeRuleCache;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The background jobs of one epoch. Thread-safe; the methods that end in "Now" block.
 *
 * <p>Each job has its own task and communicates with the next only through durable state: retention truncates segments;
 * compaction, the marker and the auditor mark chunks; and the collector deletes them.
 */
final class BackgroundWork {
    private final DamageMonitor damageMonitor;
    private final MaintenanceContext context;
    private final Compactor compactor;
    private final TruncationGate truncationGate;
    private final RetentionEnforcer retention;
    private final SuspectIntervalPruner suspectIntervals;
    private final Marker marker;
    private final Collector collector;
    private final Auditor auditor;
    private final Scrubber scrubber;

    BackgroundWork(
            NodeResources node,
            EpochContext epoch,
            MaintenanceHost host,
            NodeRuleCache.EpochRules rules,
            BooleanSupplier retentionPaused) {
        this.context = new MaintenanceContext(host, epoch, node.passPermits());
        damageMonitor = new DamageMonitor(this.context);
        this.compactor = new Compactor(
                context,
                node.allocator(),
                node.compactionMemory(),
                node.config().compaction(),
                node.config().checkpoint().inline());
        GcSettings settings = node.config().gc();
        var clock = new ExpiryClock(context, node.wallClockHistory(), settings.maxClockSkew());
        this.truncationGate = new TruncationGate(context, retentionPaused);
        this.retention = new RetentionEnforcer(
                context,
                settings,
                clock,
                truncationGate,
                node.getPartitionGuard().retentionFilter(),
                rules);
        this.suspectIntervals = new SuspectIntervalPruner(context);
        this.collector = new Collector(context, settings, node.gcBudget());
        this.marker =
                new Marker(context, settings, node.gcBudget(), collector::updateBacklog, compactor::updateBacklog);
        this.auditor = new Auditor(context, settings);
        this.scrubber = new Scrubber(context, marker, compactor, collector, auditor, settings.interval());
    }

    void start() {
        compactor.start();
        retention.start();
        suspectIntervals.start();
        marker.start();
        collector.start();
        auditor.start();
        damageMonitor.start();
    }

    void close() {
        compactor.close();
    }

    /** Observes a log chunk, so that the status reflects truncations that await a checkpoint. Call it in log order. */
    void onCommitted(LiveChunk chunk) {
        marker.onCommitted(chunk.getHeader());
        compactor.onCommitted(chunk.getHeader());
    }

    void checkpointNow() {
        context.host().checkpointNow();
    }

    void compactNow() {
        compactor.compactNow();
    }

    void collectNow() {
        checkpointNow();
        suspectIntervals.pruneNow();
        marker.markAll();
        collector.collectAll();
        collector.verifyNoMarkSkipped();
    }

    void scrubNow(Scrubber.Request request) {
        scrubber.scrubObjects(request);
    }

    void importCommitTimes(long segmentId, SegmentImports.Metadata metadata) {
        CommitTimeImport.importTimes(context, segmentId, metadata);
    }

    PinRequests getPinRequests() {
        return new PinRequests(context);
    }

    long createAuditToken() {
        return context.environment().random().nextLong(1, Long.MAX_VALUE);
    }

    void auditNow(long minimumEpoch, long token) {
        auditor.auditEpochs(minimumEpoch, token);
        collector.collectAll();
    }

    void awaitRetentionTruncations() {
        truncationGate.awaitBatch();
    }

    ContainerStatus.Backlog getBacklog(List<LiveChunk> log, long logBytes, JournalState journal) {
        CompactionBacklog packs = compactor.getBacklog();
        return new ContainerStatus.Backlog(
                log.size(),
                logBytes,
                log.isEmpty() ? 0 : getAgeMillis(log.getFirst().getHeader().commitTimeMillis()),
                journal.tables().size(),
                packs.packCount(),
                packs.packedBytes(),
                compactor.getOverdueBytes(),
                packs.packCount() == 0 ? 0 : getAgeMillis(packs.oldestCreateTimeMillis()),
                getGcStatus());
    }

    private GcStatus getGcStatus() {
        GarbageBacklog garbage = collector.getBacklog();
        return new GcStatus(
                garbage.chunkCount(),
                garbage.sizeBytes(),
                garbage.chunkCount() == 0 ? 0 : getAgeMillis(garbage.oldestMarkTimeMillis()),
                collector.getCollectedCount(),
                compactor.getBacklog().unreferencedBytes(),
                garbage.pinnedBytes(),
                marker.hasPendingMarks(),
                retention.isPaused(),
                auditor.getStatus());
    }

    private long getAgeMillis(long timeMillis) {
        return Math.max(0, context.getTimeMillis() - timeMillis);
    }

    /** See {@link DamageMonitor#whenRecorded}. */
    CompletableFuture<Void> whenDamageRecorded() {
        return damageMonitor.whenRecorded();
    }
}
