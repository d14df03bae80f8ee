package io.epochstore.core.container;

import com.google.common.math.LongMath;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendResults;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.CommitReceipt;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.OffsetRange;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.PinStore;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.api.PrefixSession;
import io.epochstore.core.api.PrefixStart;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.RuleStore;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TailListener;
import io.epochstore.core.api.TailSession;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterOpening;
import io.epochstore.core.format.metadata.ImportState;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.table.LongScanQueue;
import io.epochstore.core.read.query.SegmentQueries;
import io.epochstore.core.read.tail.TailSubscriber;
import io.epochstore.core.write.command.AppendCommand;
import io.epochstore.core.write.command.Command;
import io.epochstore.core.write.command.CreateCommand;
import io.epochstore.core.write.command.ImportAttributesCommand;
import io.epochstore.core.write.command.OpenWritersCommand;
import io.epochstore.core.write.command.RemoveWriterCommand;
import io.epochstore.core.write.command.SegmentCommand;
import io.epochstore.core.write.command.UpdateAttributesCommand;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Translates each call of the API into a command, a query or a lifecycle transition. */
record SegmentContainer(
        ContainerLifecycle lifecycle, Duration gracePeriod, NameScope scope, String tenant, BooleanSupplier isCancelled)
        implements Container {

    SegmentContainer(NodeResources node, int containerId, long loadBytesPerSecond) {
        this(
                new ContainerLifecycle(node, containerId, loadBytesPerSecond),
                node.config().gc().gracePeriod(),
                NameScope.ALL,
                "local",
                () -> false);
    }

    @Override
    public Container withScope(NameScope newScope) {
        return new SegmentContainer(lifecycle, gracePeriod, newScope, tenant, isCancelled);
    }

    @Override
    public Container withTenant(String newTenant) {
        return new SegmentContainer(lifecycle, gracePeriod, scope, newTenant, isCancelled);
    }

    @Override
    public Container withCancellation(BooleanSupplier newIsCancelled) {
        return new SegmentContainer(lifecycle, gracePeriod, scope, tenant, newIsCancelled);
    }

    @Override
    public CompletableFuture<SegmentInfo> createSegment(
            String name, RetentionPolicy retention, long creationToken, OptionalLong expectedVersion) {
        return submitCreation(name, retention, creationToken, expectedVersion);
    }

    /** A null {@code retention} selects the default of the name's prefix. A retry returns the empty segment too, with its current policy. */
    CompletableFuture<SegmentInfo> submitCreation(
            String name, @Nullable RetentionPolicy retention, long creationToken, OptionalLong expectedVersion) {
        return submitCreation(
                new CreateCommand(
                        name, retention, creationToken, /* startOffset= */ 0, ImportState.NONE, expectedVersion),
                // A deletion may follow the retry's command, and the creation has succeeded nonetheless.
                created -> getSegmentInfo(created.segmentId())
                        .thenApply(current -> new SegmentInfo(
                                created.segmentId(),
                                name,
                                0,
                                0,
                                /* sealed= */ false,
                                current.retention(),
                                current.retentionVersion()))
                        .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ContainerException refusal
                                        && refusal.getCode() == ErrorCode.SEGMENT_NOT_FOUND
                                ? CompletableFuture.completedFuture(created)
                                : CompletableFuture.failedFuture(failure)));
    }

    /** The state machine loads no segment row for a creation, so {@code loadExisting} returns the state that a retry finds. */
    private CompletableFuture<SegmentInfo> submitCreation(
            CreateCommand command, Function<SegmentInfo, CompletableFuture<SegmentInfo>> loadExisting) {
        var result = new CompletableFuture<SegmentInfo>();
        Futures.addCallback(
                submitCommand(command).thenCompose(creation -> {
                    SegmentInfo segment = getIds().convertInfo(creation.segment());
                    return creation.existed()
                            ? loadExisting.apply(segment)
                            : CompletableFuture.completedFuture(segment);
                }),
                result::complete,
                result::completeExceptionally);
        return result;
    }

    @Override
    public CompletableFuture<List<Outcome<OpenedWriter>>> openWritersConditionally(
            List<WriterOpening> openings, long openToken) {
        return getIds().convertOutcomes(
                        openings.stream()
                                .map(opening -> opening.key().segmentId())
                                .toList(),
                        submitCommand(new OpenWritersCommand(openings, openToken)));
    }

    @Override
    public CompletableFuture<Boolean> removeWriter(WriterKey writer, long generation) {
        return getIds().convertResult(
                        writer.segmentId(),
                        submitCommand(new RemoveWriterCommand(writer, generation)),
                        existed -> existed);
    }

    @Override
    public CompletableFuture<AppendResults> append(AppendColumns appends) {
        return getIds().convertAppends(appends, () -> submitAppends(new AppendCommand(appends)));
    }

    private CompletableFuture<AppendResults> submitAppends(AppendCommand command) {
        var result = new CompletableFuture<AppendResults>();
        Futures.addCallback(
                submitCommand(command),
                results -> {
                    if (command.getMatchedResends().isEmpty()) {
                        result.complete(results);
                    } else {
                        Futures.addCallback(
                                new ResendVerifier(lifecycle, this::openStoredRead, results).verifyResends(command),
                                result::complete,
                                result::completeExceptionally);
                    }
                },
                result::completeExceptionally);
        return result;
    }

    private CompletableFuture<RangeRead> openStoredRead(long storedId, long offset, long maxLength) {
        return submitQuery(queries -> queries.openUnconfirmedRead(storedId, offset, maxLength, scope, tenant));
    }

    @Override
    public void expediteCommit() {
        lifecycle.executeNow(owner -> owner.ifPresent(EpochOwner::expediteCommit));
    }

    @Override
    public CompletableFuture<SegmentInfo> updateAttributes(long segmentId, AttributeUpdate update) {
        return submitSegmentCommand(segmentId, new UpdateAttributesCommand(segmentId, update));
    }

    @Override
    public CompletableFuture<AttributeScan> scanAttributes(long segmentId, AttributeRange range, int limit) {
        return submitSegmentQuery(segmentId, (queries, storedId) -> {
            AttributeScan scan = queries.scanAttributes(storedId, range, limit, scope);
            return new AttributeScan(scan.segment().withSegmentId(segmentId), scan.attributes());
        });
    }

    @Override
    public CompletableFuture<AttributeScan> scanUnconfirmedAttributes(String name, AttributeRange range, int limit) {
        return submitQuery(queries -> {
            AttributeScan scan = queries.scanUnconfirmedAttributes(name, range, limit, scope);
            return new AttributeScan(queries.toPublicInfo(scan.segment(), getLineage()), scan.attributes());
        });
    }

    @Override
    public CompletableFuture<OffsetRange> findEventTimeRange(long segmentId, long sinceMillis, long untilMillis) {
        return submitSegmentQuery(
                segmentId,
                (queries, storedId) -> queries.findEventTimeRange(storedId, sinceMillis, untilMillis, scope));
    }

    @Override
    public CompletableFuture<SegmentInfo> sealSegment(long segmentId) {
        return submitSegmentCommand(segmentId, SegmentCommand.forSeal(segmentId, scope));
    }

    @Override
    public CompletableFuture<SegmentInfo> truncateSegment(long segmentId, long offset) {
        return submitSegmentCommand(segmentId, SegmentCommand.forTruncate(segmentId, offset, scope, gracePeriod))
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ContainerException refusal
                                && refusal.getCode() == ErrorCode.INVALID_ARGUMENT
                                && refusal.getOffset() > 0
                        ? truncatePartition(segmentId, offset, refusal)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The caller's access is checked before {@code refusal}, which stands unless a batch starts at {@code offset}. */
    private CompletableFuture<SegmentInfo> truncatePartition(long segmentId, long offset, ContainerException refusal) {
        Container privileged = withScope(NameScope.KAFKA);
        return lifecycle
                .getPartitionGuard()
                .boundaryCheck()
                .isBatchStart(privileged, segmentId, offset)
                .thenCompose(isStart -> isStart
                        ? privileged.truncateSegment(segmentId, offset)
                        : CompletableFuture.failedFuture(refusal));
    }

    @Override
    public CompletableFuture<SegmentInfo> setRetention(
            long segmentId, RetentionPolicy retention, OptionalLong expectedVersion) {
        return submitSegmentCommand(
                        segmentId,
                        SegmentCommand.forSetRetention(segmentId, retention, expectedVersion, scope, gracePeriod))
                .exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ContainerException refusal
                                && refusal.getCode() == ErrorCode.INVALID_ARGUMENT
                                && !scope.writesPartitions()
                        ? setPartitionRetention(segmentId, retention, expectedVersion, refusal)
                        : CompletableFuture.failedFuture(failure));
    }

    /** {@code refusal} stands if the partition's topic would replace {@code retention}. The recovery of a deleted topic sets its limits. */
    private CompletableFuture<SegmentInfo> setPartitionRetention(
            long segmentId, RetentionPolicy retention, OptionalLong expectedVersion, ContainerException refusal) {
        return getSegmentInfo(segmentId)
                .thenCompose(segment -> KafkaSegments.isPartition(segment.name())
                        ? lifecycle.getPartitionGuard().policyCheck().conflictsWithTopic(segment.name(), retention)
                        : CompletableFuture.completedFuture(true))
                .thenCompose(isRefused -> isRefused
                        ? CompletableFuture.failedFuture(refusal)
                        : withScope(NameScope.KAFKA).setRetention(segmentId, retention, expectedVersion));
    }

    @Override
    public CompletableFuture<SegmentInfo> deleteSegment(long segmentId, OptionalLong expectedRetentionVersion) {
        return submitSegmentCommand(
                segmentId, SegmentCommand.forDelete(segmentId, expectedRetentionVersion, gracePeriod));
    }

    @Override
    public CompletableFuture<SegmentInfo> getSegmentInfo(long segmentId) {
        return submitSegmentQuery(
                segmentId,
                (queries, storedId) -> queries.toPublicInfo(queries.getSegmentInfo(storedId, scope), getLineage()));
    }

    @Override
    public CompletableFuture<SegmentInfo> getSegmentInfo(String name) {
        return submitQuery(queries -> queries.toPublicInfo(queries.getSegmentInfo(name, scope), getLineage()));
    }

    @Override
    public CompletableFuture<List<SegmentInfo>> listSegments(String prefix, String afterName, int limit) {
        return submitQuery(queries -> queries.listSegments(prefix, afterName, limit, scope).stream()
                .map(info -> queries.toPublicInfo(info, getLineage()))
                .toList());
    }

    @Override
    public CompletableFuture<Long> findOffset(long segmentId, long timeMillis) {
        return submitSegmentQuery(segmentId, (queries, storedId) -> queries.findOffset(storedId, timeMillis, scope));
    }

    @Override
    public CompletableFuture<RangeRead> openRead(long segmentId, long offset, long maxLength) {
        return submitRead(
                segmentId,
                offset,
                maxLength,
                (queries, storedId, length) -> new ResumingRangeRead(
                        queries.openRead(storedId, offset, length, scope, tenant),
                        offset,
                        (nextOffset, remainingLength) -> submitQuery(
                                next -> next.openRead(storedId, nextOffset, remainingLength, scope, tenant))));
    }

    @Override
    public CompletableFuture<RangeRead> openUnconfirmedRead(long segmentId, long offset, long maxLength) {
        return submitRead(
                segmentId,
                offset,
                maxLength,
                (queries, storedId, length) -> queries.openUnconfirmedRead(storedId, offset, length, scope, tenant));
    }

    @Override
    public <K> TailSession<K> openTailSession(TailListener<K> listener) {
        return new ContainerTailSession<>(lifecycle, new TailSubscriber<>(listener, scope, tenant), getIds());
    }

    @Override
    public PrefixSession openPrefixSession(PrefixStart start, PrefixListener listener) {
        var session = new ContainerPrefixSession(lifecycle);
        session.start(start, listener, scope, tenant);
        return session;
    }

    @Override
    public CompletableFuture<Void> prefetch(TakeoverHint hint) {
        return lifecycle.prefetch(hint);
    }

    @Override
    public CompletableFuture<ContainerStatus> open(TakeoverHint hint) {
        return lifecycle.open(hint);
    }

    @Override
    public CompletableFuture<TakeoverHint> handOff() {
        return lifecycle.handOff();
    }

    @Override
    public CompletableFuture<HandoffOffer> createOffer(long ownerEpoch) {
        return lifecycle.createOffer(ownerEpoch);
    }

    @Override
    public CompletableFuture<Optional<HandoffGrant>> handOffTo(HandoffOffer offer) {
        return lifecycle.handOffTo(offer);
    }

    @Override
    public CompletableFuture<ContainerStatus> acceptHandoff(HandoffGrant grant) {
        return lifecycle.acceptHandoff(grant);
    }

    @Override
    public void close() {
        lifecycle.close();
    }

    @Override
    public CompletableFuture<Termination> getTermination() {
        return lifecycle.getTermination();
    }

    @Override
    public ContainerStatus getStatus() {
        return lifecycle.getStatus();
    }

    @Override
    public ContainerStatus.State getState() {
        return lifecycle.getState();
    }

    @Override
    public Damage getDamage() {
        return lifecycle.getDamage();
    }

    @Override
    public Optional<CommitReceipt> getReceipt() {
        return lifecycle.getPosition().toReceipt();
    }

    @Override
    public CompletableFuture<Void> verifyReceipts(List<CommitReceipt> receipts, boolean forMutation) {
        if (receipts.stream().allMatch(lifecycle::isKnownValid)) {
            return CompletableFuture.completedFuture(null);
        }
        var result = new CompletableFuture<Void>();
        lifecycle.submitRequest(
                forMutation,
                owner -> startAttempt(owner, current -> current.verifyReceipts(receipts), result),
                result::completeExceptionally);
        return result;
    }

    @Override
    public CompletableFuture<Void> checkpointNow() {
        return submitMaintenance(BackgroundWork::checkpointNow);
    }

    @Override
    public CompletableFuture<Void> compactNow() {
        return submitMaintenance(BackgroundWork::compactNow);
    }

    @Override
    public CompletableFuture<Void> collectNow() {
        return submitMaintenance(BackgroundWork::collectNow);
    }

    @Override
    public CompletableFuture<Void> auditNow(long minimumEpoch, long token) {
        var effectiveToken = new AtomicLong(token);
        return submitAcrossRenewals(owner -> owner.startMaintenance(background -> {
            effectiveToken.compareAndSet(0, background.createAuditToken());
            background.auditNow(minimumEpoch, effectiveToken.get());
        }));
    }

    @Override
    public SegmentImports getImports() {
        return new SegmentImports() {
            @Override
            public CompletableFuture<SegmentInfo> beginImport(
                    String name,
                    long startOffset,
                    long creationToken,
                    boolean exclusive,
                    OptionalLong expectedVersion) {
                ImportState state = exclusive ? ImportState.EXCLUSIVE : ImportState.SHARED;
                return submitCreation(
                        new CreateCommand(
                                name, RetentionPolicy.KEEP_ALL, creationToken, startOffset, state, expectedVersion),
                        created -> submitSegmentCommand(
                                created.segmentId(), SegmentCommand.forImportResumption(created.segmentId(), state)));
            }

            @Override
            public CompletableFuture<SegmentInfo> finishImport(
                    long segmentId, long creationToken, boolean seal, RetentionPolicy retention) {
                return submitSegmentCommand(
                        segmentId,
                        SegmentCommand.forImportCompletion(segmentId, creationToken, seal, retention, gracePeriod));
            }

            @Override
            public CompletableFuture<Void> importMetadata(long segmentId, long creationToken, Metadata metadata) {
                var result = new CompletableFuture<Void>();
                Futures.addCallback(
                        getIds().convertResult(
                                        segmentId,
                                        submitCommand(new ImportAttributesCommand(segmentId, creationToken, metadata)),
                                        storedId -> storedId)
                                .thenCompose(storedId -> metadata.commitTimes().isEmpty()
                                        ? CompletableFuture.completedFuture(null)
                                        : submitMaintenance(
                                                background -> background.importCommitTimes(storedId, metadata))),
                        result::complete,
                        result::completeExceptionally);
                return result;
            }
        };
    }

    @Override
    public RuleStore getRules() {
        return new ContainerRuleStore(this);
    }

    @Override
    public RemovalStore getRemovals() {
        return new ContainerRemovalStore(this);
    }

    @Override
    public PinStore getPins() {
        return new ContainerPinStore(action -> submitAcrossRenewals(owner -> owner.startMaintenance(action)));
    }

    @Override
    public CompletableFuture<Void> setRetentionPaused(boolean paused) {
        lifecycle.setRetentionPaused(paused);
        return awaitRetentionTruncations();
    }

    @Override
    public CompletableFuture<Void> awaitRetentionTruncations() {
        return submitMaintenance(BackgroundWork::awaitRetentionTruncations);
    }

    PublicIds getIds() {
        return new PublicIds(
                lifecycle::getLineage,
                publicIds -> submitQuery(queries -> queries.explainAbsences(publicIds, getLineage(), scope)));
    }

    private Lineage getLineage() {
        return getIds().getLineage();
    }

    private CompletableFuture<SegmentInfo> submitSegmentCommand(long segmentId, Command<SegmentInfo> command) {
        return getIds().convertResult(segmentId, submitCommand(command), getIds()::convertInfo);
    }

    /** {@code query} receives the stored id of {@code segmentId}. */
    private <T> CompletableFuture<T> submitSegmentQuery(long segmentId, BiFunction<SegmentQueries, Long, T> query) {
        return getIds().convertResult(
                        segmentId,
                        submitQuery(queries -> query.apply(queries, getLineage().toStoredId(segmentId))),
                        value -> value);
    }

    private interface StoredRangeOpener {
        RangeRead openRead(SegmentQueries queries, long storedId, long maxLength);
    }

    /** An outdated {@code segmentId} can read below its fork length. */
    private CompletableFuture<RangeRead> submitRead(
            long segmentId, long offset, long maxLength, StoredRangeOpener opener) {
        return submitSegmentQuery(segmentId, (queries, storedId) -> {
            if (getLineage().isRoot()) {
                return opener.openRead(queries, storedId, maxLength);
            }
            Optional<Lineage.Fork> fork = storedId == Lineage.NO_SEGMENT_ID
                    ? queries.findFork(segmentId, getLineage()).filter(found -> offset >= 0 && offset < found.length())
                    : Optional.empty();
            RangeRead read = opener.openRead(
                    queries,
                    fork.map(Lineage.Fork::storedId).orElse(storedId),
                    fork.map(found -> Math.min(maxLength, found.length() - offset))
                            .orElse(maxLength));
            long endOffset = fork.isPresent() ? LongMath.saturatedAdd(offset, maxLength) : read.getEndOffset();
            return new PublicRangeRead(read, segmentId, endOffset, getIds());
        });
    }

    <T> CompletableFuture<T> submitCommand(Command<T> command) {
        command.setScope(scope);
        command.markPublicIds();
        lifecycle.submitCommand(command);
        return command.getFuture();
    }

    <T> CompletableFuture<T> submitQuery(Function<SegmentQueries, T> query) {
        var tag = new RequestTag(RequestClass.QUERY, tenant);
        return submitAcrossRenewals(owner -> owner.startQuery(
                queries -> tag.call(() -> LongScanQueue.runCancellable(isCancelled, () -> query.apply(queries)))));
    }

    private CompletableFuture<Void> submitMaintenance(Consumer<BackgroundWork> action) {
        return submitRequest(owner -> owner.startMaintenance(action));
    }

    /** Like {@link #submitRequest}, but calls {@code start} again if a renewal of the epoch interrupts the request. */
    <T> CompletableFuture<T> submitAcrossRenewals(Function<EpochOwner, CompletableFuture<T>> start) {
        var result = new CompletableFuture<T>();
        lifecycle.submitRequest(owner -> startAttempt(owner, start, result), result::completeExceptionally);
        return result;
    }

    private <T> void startAttempt(
            EpochOwner owner, Function<EpochOwner, CompletableFuture<T>> start, CompletableFuture<T> result) {
        Futures.addCallback(start.apply(owner), result::complete, failure -> {
            if (failure instanceof ContainerException refusal && refusal.getCode() == ErrorCode.NOT_OWNER) {
                lifecycle.submitRequest(
                        nextOwner -> {
                            if (nextOwner.equals(owner)) {
                                result.completeExceptionally(failure);
                            } else {
                                startAttempt(nextOwner, start, result);
                            }
                        },
                        _ -> result.completeExceptionally(failure));
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    private <T> CompletableFuture<T> submitRequest(Function<EpochOwner, CompletableFuture<T>> start) {
        var result = new CompletableFuture<T>();
        lifecycle.submitRequest(
                owner -> Futures.addCallback(start.apply(owner), result::complete, result::completeExceptionally),
                result::completeExceptionally);
        return result;
    }
}
