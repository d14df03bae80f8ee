package io.epochstore.core.api;

import io.epochstore.objectstore.scheduler.StoreScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Creates the containers of one node, which share its memory budgets, block cache and allocator. Thread-safe. */
public interface ContainerFactory {
    /**
     * Returns a new instance that has made no store request. The caller must hand it off or close it.
     *
     * @param loadBytesPerSecond the expected ingest rate, which orders the takeovers that wait for memory
     */
    Container createContainer(int containerId, long loadBytesPerSecond);

    /** Returns an instance of a container whose load is unknown. */
    default Container createContainer(int containerId) {
        return createContainer(containerId, 0);
    }

    /**
     * Lists the buckets for the {@link TakeoverHint#listedEpoch} of a container of which the cluster has no committed position. Retries
     * until the result is cancelled.
     */
    CompletableFuture<Long> listHighestEpoch(int containerId);

    /**
     * Imports a container of which the cluster has no committed position, if the store is an accepted copy and the container has not
     * started a history since. Must precede the opening of an instance. Retries until the result is cancelled.
     *
     * @param onStart runs if there is something to import, which takes a listing of all keys of the container
     */
    CompletableFuture<?> importIfAccepted(int containerId, Runnable onStart);

    /** Returns whether the store has an epoch of the container after {@code epoch} that this process has not claimed. Makes one attempt. */
    CompletableFuture<Boolean> hasLaterEpoch(int containerId, long epoch);

    /**
     * Reads the whole object {@code key} in one attempt, and returns whether it exists and passes its checksums. Returns false
     * if {@code key} belongs to no container.
     */
    CompletableFuture<Boolean> isObjectIntact(String key);

    /**
     * Returns the claim of {@code epoch}, or empty if the store has none. Makes one attempt. The epoch after a fenced
     * owner's identifies who fenced it, once that contender has finished its takeover.
     */
    CompletableFuture<Optional<EpochClaim>> readClaim(int containerId, long epoch);

    /**
     * Returns the budget for payloads between their arrival and their checkpoint. To slow writers, stop reading from
     * their connections until {@link MemoryBudget#whenAvailable()} completes. Containers refuse appends only when the
     * budget is overdrawn by a quarter.
     */
    MemoryBudget getAppendBudget();

    IngestPacer getIngestPacer();

    /** Returns the longest time for which an append currently waits until its log chunk is due. */
    Duration getCommitCycle();

    TakeoverUsage getTakeoverUsage();

    /** Call this periodically, so that age retention also ignores a clock step from a time when the node had no container. */
    void recordWallClock();

    /** Makes age retention wait for the first call of {@link #mergeClockPeriods}. */
    void requireClockPeriods();

    /** Returns the history of the wall clock, for a joining node or the store. It is empty while age retention waits. */
    List<ClockPeriod> getClockPeriods();

    /** Makes age retention also ignore the clock steps in {@code periods}, and all time since they were obtained. */
    void mergeClockPeriods(List<ClockPeriod> periods);

    /** Replaces {@link PartitionGuard#NONE}. Call it before the first container is opened. */
    void setPartitionGuard(PartitionGuard guard);

    /** Returns the load of each bucket that the containers have used. */
    List<StoreScheduler.Load> getStoreLoads();
}
