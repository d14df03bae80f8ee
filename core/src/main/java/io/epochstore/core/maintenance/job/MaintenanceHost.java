package io.epochstore.core.maintenance.job;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.table.TableRewrite;
import io.epochstore.core.write.checkpoint.DurableVersion;
import io.epochstore.core.write.checkpoint.SegmentOffset;
import io.epochstore.core.write.checkpoint.Transaction;
import io.epochstore.core.write.checkpoint.Urgency;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What background work needs from its container. Thread-safe; only tasks of the epoch may call the blocking methods.
 *
 * <p>Background work reads durable versions and writes through transactions. Transactions run one at a time in the
 * only task that changes the tables, so they are serializable without locks.
 */
public interface MaintenanceHost {
    /** Returns the latest durable version. It contains the intent of every chunk whose PUT has started. */
    DurableVersion getDurableVersion();

    /** Runs the blocking {@code query} on the latest version, and again if a merge has removed one of its tables. */
    <T> T readDurable(Function<DurableVersion, T> query);

    /** Returns the rows of {@code tables}, which a pin keeps. Makes no request. */
    MetadataView openTables(List<TableChunkDescriptor> tables);

    /** Returns a future that completes when a version after {@code version} is durable. */
    CompletableFuture<Void> whenSuperseded(DurableVersion version);

    /** Blocks until a version after {@code version} is durable. Writes an empty journal record if there is none yet. */
    void ensureSuperseded(DurableVersion version);

    /** Returns a new segment chunk key for each of {@code starts}, and blocks until their intents are durable. */
    List<SegmentChunkKey> acquireSegmentIntents(List<SegmentOffset> starts);

    /** Returns a new pack key, and blocks until its intent is durable. */
    PackKey acquirePackIntent();

    /**
     * Runs {@code body}, and returns its result when its changes are durable. The body may block on table reads, but it
     * delays checkpoints meanwhile. If a table is unreadable, its changes are discarded and it runs again.
     */
    <T> CompletableFuture<T> submit(Urgency urgency, Function<Transaction, T> body);

    /**
     * Truncates through this epoch's log. Does nothing if the segment is deleted or no longer has {@code expectedPolicy}. Fails
     * only if the outcome is unknown.
     */
    CompletableFuture<Void> truncateForRetention(
            long segmentId, long offset, RetentionPolicy expectedPolicy, boolean hasSafeTime);

    /** Like {@link #truncateForRetention}, for the deletion of a segment that is still {@linkplain RuleSet#isExpired expired}. */
    CompletableFuture<Void> deleteExpiredSegment(long segmentId);

    /** Like {@link #truncateForRetention}, for the end of the grace periods below {@code offset}. */
    CompletableFuture<Void> endGracePeriods(long segmentId, long offset, long renewalCount);

    /** Blocks until the remaining merges of {@code rewrite} are durable. */
    void rewriteTables(TableRewrite rewrite);

    /** Blocks until everything committed before the call is in the tables. */
    void checkpointNow();

    /** Returns whether a store request of compaction is stalled. See {@link io.epochstore.core.state.epoch.StallDetector}. */
    boolean isCompactionStalled(int evictionCount);

    /** Stops the epoch, which {@code cause} proves superseded or may have left inconsistent. */
    void stopEpoch(Throwable cause);
}
