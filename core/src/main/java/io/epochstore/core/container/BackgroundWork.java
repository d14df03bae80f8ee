package io.epochstore.core.container;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.checkpoint.MaintenanceContext;
import io.epochstore.core.checkpoint.MaintenanceHost;
import io.epochstore.core.compaction.CompactionBacklog;
import io.epochstore.core.compaction.Compactor;
import io.epochstore.core.epoch.EpochContext;
import io.epochstore.core.gc.GarbageCollection;
import io.epochstore.core.journal.JournalState;
import io.epochstore.core.segment.LiveChunk;
import java.util.List;

/** Compaction and garbage collection of one epoch. Thread-safe; the methods that end in "Now" block. */
final class BackgroundWork {
    private final MaintenanceContext context;
    private final Compactor compactor;
    private final GarbageCollection garbageCollection;

    BackgroundWork(NodeResources node, EpochContext epoch, MaintenanceHost host, boolean retentionPaused) {
        this.context = new MaintenanceContext(host, epoch.store(), epoch.environment());
        this.compactor = new Compactor(
                context,
                node.allocator(),
                node.compactionBudget(),
                node.config().compaction());
        this.garbageCollection =
                new GarbageCollection(context, node.config().gc(), node.deletionPacer(), retentionPaused);
    }

    void start() {
        compactor.start();
        garbageCollection.start();
    }

    void onCommitted(LiveChunk chunk) {
        garbageCollection.onCommitted(chunk.getHeader());
    }

    void checkpointNow() {
        context.host().checkpointNow();
    }

    void compactNow() {
        compactor.compactNow();
    }

    void collectNow() {
        garbageCollection.collectNow();
    }

    void auditNow(long minimumEpoch) {
        garbageCollection.auditNow(minimumEpoch);
    }

    /** Blocks until no truncation is in progress. */
    void setRetentionPaused(boolean paused) {
        garbageCollection.setRetentionPaused(paused);
    }

    ContainerStatus.Backlog getBacklog(List<LiveChunk> log, JournalState journal) {
        CompactionBacklog packs = compactor.getBacklog();
        return new ContainerStatus.Backlog(
                log.size(),
                LiveChunk.sumSizeBytes(log),
                log.isEmpty() ? 0 : getAgeMillis(log.getFirst().getHeader().commitTimeMillis()),
                journal.tables().size(),
                journal.intents().size(),
                packs.packCount(),
                packs.packedBytes(),
                packs.packCount() == 0 ? 0 : getAgeMillis(packs.oldestCreateTimeMillis()),
                garbageCollection.getStatus());
    }

    private long getAgeMillis(long timeMillis) {
        return Math.max(0, context.getTimeMillis() - timeMillis);
    }
}
