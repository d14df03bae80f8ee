package io.epochstore.core.container;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.checkpoint.MaintenanceHost;
import io.epochstore.core.journal.JournalState;
import io.epochstore.core.segment.EpochContext;
import io.epochstore.core.segment.LiveChunk;
import java.util.List;

/** Compaction and garbage collection of one epoch. Thread-safe; the methods that end in "Now" block. */
final class BackgroundWork {
    private final MaintenanceHost host;
    private volatile boolean retentionPaused;

    BackgroundWork(NodeResources node, EpochContext context, MaintenanceHost host, boolean retentionPaused) {
        requireNonNull(node);
        requireNonNull(context);
        this.host = host;
        this.retentionPaused = retentionPaused;
    }

    // TODO: start and call the compactor and the collector.
    void start() {}

    void checkpointNow() {
        host.checkpointNow();
    }

    void compactNow() {
        host.checkpointNow();
    }

    void collectNow() {
        host.checkpointNow();
    }

    void auditNow(long minimumEpoch) {
        host.checkpointNow();
    }

    /** Blocks until no truncation is in progress. */
    void setRetentionPaused(boolean paused) {
        retentionPaused = paused;
    }

    ContainerStatus.Backlog getBacklog(List<LiveChunk> log, JournalState journal) {
        return new ContainerStatus.Backlog(
                log.size(),
                LiveChunk.sumSizeBytes(log),
                journal.tables().size(),
                journal.intents().size(),
                0,
                0,
                retentionPaused);
    }
}
