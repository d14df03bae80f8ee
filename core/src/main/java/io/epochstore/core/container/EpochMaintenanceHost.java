package io.epochstore.core.container;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.table.TableRewrite;
import io.epochstore.core.maintenance.job.MaintenanceHost;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.write.checkpoint.Checkpointer;
import io.epochstore.core.write.checkpoint.DurableVersion;
import io.epochstore.core.write.checkpoint.Publisher;
import io.epochstore.core.write.checkpoint.SegmentOffset;
import io.epochstore.core.write.checkpoint.Transaction;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.core.write.checkpoint.VersionSet;
import io.epochstore.core.write.command.Command;
import io.epochstore.core.write.command.DiscardCommand;
import io.epochstore.core.write.command.SegmentCommand;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Gives background work access to the checkpoints, tables and log of one epoch. */
record EpochMaintenanceHost(
        EpochContext context,
        VersionSet versions,
        Publisher publisher,
        Checkpointer checkpointer,
        Consumer<Command<?>> submitCommand,
        Duration gracePeriod)
        implements MaintenanceHost {
    /** Background work waits above this many pending intents. Checkpoints and table merges never wait. */
    private static final int MAX_PENDING_INTENTS = 1024;

    @Override
    public DurableVersion getDurableVersion() {
        return versions.getCurrent();
    }

    @Override
    public <T> T readDurable(Function<DurableVersion, T> query) {
        return context.readLatest(versions::getCurrent, query);
    }

    @Override
    public MetadataView openTables(List<TableChunkDescriptor> tables) {
        return versions.openTables(tables);
    }

    @Override
    public CompletableFuture<Void> whenSuperseded(DurableVersion version) {
        return versions.whenSuperseded(version);
    }

    @Override
    public void ensureSuperseded(DurableVersion version) {
        versions.ensureSuperseded(version);
    }

    @Override
    public List<SegmentChunkKey> acquireSegmentIntents(List<SegmentOffset> starts) {
        checkArgument(
                starts.size() <= MAX_PENDING_INTENTS,
                "%s intents exceed the limit of %s",
                starts.size(),
                MAX_PENDING_INTENTS);
        for (var version = getDurableVersion();
                version.journal().intents().size() > MAX_PENDING_INTENTS;
                version = getDurableVersion()) {
            context.getScheduler().await(whenSuperseded(version));
        }
        List<SegmentChunkKey> keys =
                starts.stream().map(versions::allocateSegmentChunkKey).toList();
        versions.commitIntents(keys);
        return keys;
    }

    @Override
    public PackKey acquirePackIntent() {
        PackKey key = versions.allocatePackKey();
        versions.commitIntents(List.of(key));
        return key;
    }

    @Override
    public <T> CompletableFuture<T> submit(Urgency urgency, Function<Transaction, T> body) {
        return publisher.submitTransaction(urgency, body);
    }

    @Override
    public CompletableFuture<Void> truncateForRetention(
            long segmentId, long offset, RetentionPolicy expectedPolicy, boolean hasSafeTime) {
        return submitRemoval(SegmentCommand.forRetentionTruncate(
                segmentId, offset, expectedPolicy, hasSafeTime, context.epoch(), gracePeriod));
    }

    @Override
    public CompletableFuture<Void> deleteExpiredSegment(long segmentId) {
        return submitRemoval(SegmentCommand.forExpiry(segmentId, context.epoch(), gracePeriod));
    }

    @Override
    public CompletableFuture<Void> endGracePeriods(long segmentId, long offset, long renewalCount) {
        return submitRemoval(DiscardCommand.forExpiry(segmentId, offset, renewalCount, context.epoch()));
    }

    @Override
    public void rewriteTables(TableRewrite rewrite) {
        context.getScheduler().await(publisher.rewriteTables(rewrite));
    }

    /** A refusal is not an error: retention computes the removal again in its next pass. */
    private CompletableFuture<Void> submitRemoval(Command<?> command) {
        submitCommand.accept(command);
        return command.getFuture().handle((_, failure) -> {
            if (failure != null
                    && Futures.unwrap(failure) instanceof ContainerException error
                    && error.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
                throw error;
            }
            return null;
        });
    }

    @Override
    public void checkpointNow() {
        context.getScheduler().await(checkpointer.checkpointNow());
    }

    @Override
    public boolean isCompactionStalled(int evictionCount) {
        return context.stalls().isStalled(RequestClass.COMPACTION, evictionCount);
    }

    @Override
    public void stopEpoch(Throwable cause) {
        context.failureHandler().accept(cause);
    }
}
