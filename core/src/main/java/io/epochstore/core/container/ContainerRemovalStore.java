package io.epochstore.core.container;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.read.query.RecoveryQueries;
import io.epochstore.core.write.command.DiscardCommand;
import io.epochstore.core.write.command.RenewGraceCommand;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Translates each call about removed bytes into a command, a query or the maintenance of {@code container}. */
record ContainerRemovalStore(SegmentContainer container) implements RemovalStore {
    @Override
    public CompletableFuture<Page<Recoverable>> listRecoverable(String prefix, long cursor) {
        return submitQuery(queries -> queries.listRecoverable(prefix, cursor));
    }

    @Override
    public CompletableFuture<List<SegmentImports.CommitTime>> listCommitTimes(long segmentId, long offset) {
        return submitAfterCheckpoint(queries -> queries.listCommitTimes(segmentId, offset));
    }

    @Override
    public CompletableFuture<byte[]> readRecoverable(long segmentId, long offset, int length) {
        return submitQuery(queries -> queries.readBytes(segmentId, offset, length));
    }

    @Override
    public CompletableFuture<List<Attribute>> exportAttributes(
            long segmentId, long endOffset, Optional<AttributeKey> afterKey) {
        Function<RecoveryQueries, List<Attribute>> query =
                queries -> queries.exportAttributes(segmentId, endOffset, afterKey);
        return afterKey.isEmpty() ? submitAfterCheckpoint(query) : submitQuery(query);
    }

    @Override
    public CompletableFuture<List<WriterProgress>> exportWriters(
            long segmentId, long endOffset, Optional<UUID> afterId) {
        return submitQuery(queries -> queries.exportWriters(segmentId, endOffset, afterId));
    }

    @Override
    public CompletableFuture<Duration> renewGracePeriods(long segmentId) {
        return container.submitCommand(new RenewGraceCommand(segmentId, container.gracePeriod()));
    }

    @Override
    public CompletableFuture<Void> discardSegment(long segmentId) {
        return ContainerRuleStore.completeWith(container.submitCommand(DiscardCommand.forErasure(segmentId)));
    }

    @Override
    public CompletableFuture<Void> scrubObjects(long auditToken) {
        var request = new Scrubber.Request(auditToken);
        return submitMaintenance(background -> background.scrubNow(request));
    }

    @Override
    public CompletableFuture<Page<Usage>> measureUsage(String prefix, int depth, long cursor) {
        return container.submitQuery(
                queries -> queries.getUsageQueries().measureUsage(prefix, depth, cursor, container.scope()));
    }

    @Override
    public CompletableFuture<RemovedBytes> measureRemovedBytes() {
        return container.submitQuery(queries -> queries.getUsageQueries().measureRemovedBytes());
    }

    private <T> CompletableFuture<T> submitQuery(Function<RecoveryQueries, T> query) {
        return container.submitQuery(queries ->
                query.apply(queries.getRecoveryQueries(container.getIds().getLineage(), container.scope())));
    }

    private CompletableFuture<Void> submitMaintenance(Consumer<BackgroundWork> action) {
        return container.submitAcrossRenewals(owner -> owner.startMaintenance(action));
    }

    /** Runs {@code query} once the tables have everything that was acknowledged before this call. */
    private <T> CompletableFuture<T> submitAfterCheckpoint(Function<RecoveryQueries, T> query) {
        var result = new CompletableFuture<T>();
        Futures.addCallback(
                submitMaintenance(BackgroundWork::checkpointNow).thenCompose(_ -> submitQuery(query)),
                result::complete,
                result::completeExceptionally);
        return result;
    }
}
