package io.epochstore.core.api;

import java.time.Duration;

/**
 * The state and load of a container instance. Counters start at 0 when the instance is created.
 *
 * @param hint the current epoch and its journal and log positions
 * @param commitPending whether an operation waits for its log commit, or all requests for a renewal of the epoch
 * @param checkpointOverdue whether stalled checkpoints have had to give up their memory, and none has succeeded since
 */
public record ContainerStatus(
        int containerId,
        State state,
        TakeoverHint hint,
        boolean commitPending,
        boolean checkpointOverdue,
        Load load,
        Backlog backlog,
        TakeoverCost takeover,
        Damage damage) {
    /**
     * Returns whether metadata is lost, which no other node could read either. The instance then is {@link State#DAMAGED},
     * or keeps {@link State#SERVING} the requests that do not need that metadata.
     */
    public boolean isDamaged() {
        return damage.findMetadataObject().isPresent();
    }

    /** Returns the current epoch, or 0 before the container has opened. */
    public long epoch() {
        return hint.epoch();
    }

    /** The lifecycle states, in the order in which they occur. */
    public enum State {
        NEW,
        OPENING,
        /** The takeover needs a damaged object. It has created no epoch, and is repeated until it succeeds. */
        DAMAGED,
        SERVING,
        HANDING_OFF,
        TERMINATED
    }

    /** Cumulative counters of committed appends and of bytes delivered to readers, and the latency of the latest commit. */
    public record Load(long appendCount, long appendedBytes, long readBytes, long latestCommitMillis) {}

    /**
     * Work that remains for checkpoints, compaction and collection.
     *
     * @param packCount the live packs at compaction's latest scan
     * @param packedBytes the live bytes in those packs
     * @param overdueBytes the part of them that arrived after their segments needed compaction
     */
    public record Backlog(
            int liveLogChunks,
            long liveLogBytes,
            long liveLogAgeMillis,
            int tableChunks,
            long packCount,
            long packedBytes,
            long overdueBytes,
            long oldestPackAgeMillis,
            GcStatus gc) {
        public static final Backlog NONE =
                new Backlog(0, 0, 0, 0, 0, 0, 0, 0, new GcStatus(0, 0, 0, 0, 0, 0, false, false, AuditStatus.NONE));
    }

    /**
     * The cost of the latest takeover, from {@link Container#open} to serving. The counts include a prefetch.
     *
     * @param sealDuration the part of {@code duration} that scanned and sealed the previous epoch
     * @param claimDuration the part of {@code duration} that created the epoch record
     */
    public record TakeoverCost(
            Duration duration,
            Duration sealDuration,
            Duration claimDuration,
            long requestCount,
            long listRequestCount) {
        public static final TakeoverCost NONE = new TakeoverCost(Duration.ZERO, Duration.ZERO, Duration.ZERO, 0, 0);
    }
}
