package io.epochstore.kafka.group;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import io.epochstore.core.api.Container;
import io.epochstore.protocol.UserText;
import io.epochstore.runtime.Futures;
import io.epochstore.server.metrics.LogRateLimiter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupMaxSizeReachedException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataDelta;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group in one instance of its container. Confined to the executor of its {@link GroupRegistry}.
 *
 * <p>An operation sees the effects of all earlier ones, durable or not, and its result waits for their commits. Any failure unloads the
 * group, so no later operation sees a change that was not stored.
 */
@SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
public final class Group {
    private static final Logger LOG = LoggerFactory.getLogger(Group.class);
    private static final LogRateLimiter LOG_LIMITER = new LogRateLimiter(System::nanoTime);

    /** A state machine without records. */
    static final int BASE_HEAP_BYTES = 8 << 10;

    /** The objects of a member of the classic protocol. */
    private static final int MEMBER_HEAP_BYTES = 1024;

    /** The state machine parses a subscription into sets. */
    private static final int FIELD_HEAP_BYTES = 32;

    private static final String EMPTY_STATE = "Empty";

    /** What the result of an operation waits for. */
    public enum Consistency {
        /** Nothing. */
        LOCAL,
        /** The commits of its own records and of all earlier ones. */
        DURABLE,
        /** Also a proof that no other coordinator has changed the group. */
        LINEARIZABLE
    }

    /** A call of the state machine. It throws an {@link ApiException} for a refusal that changed nothing. */
    @FunctionalInterface
    public interface Operation<T> {
        CoordinatorResult<T, CoordinatorRecord> apply(GroupCoordinatorShard shard);
    }

    private final String groupId;
    private final Container container;
    private final GroupRegistry registry;
    private final GroupLog log;
    private final GroupTimer timer;
    private final GroupCoordinatorShard shard;
    private final long loadNanos;

    /** The results that an unloading fails. */
    private final Set<CompletableFuture<?>> pendingResults = new LinkedHashSet<>();

    /** The sizes of the members' latest join requests, of which records hold only a part. */
    private final Map<String, Long> joinBytesByMember = new HashMap<>();

    private long joinBytes;
    private boolean hasTopics;
    private String chargedPrincipal;
    private long chargedBytes;
    private boolean deleting;
    private boolean unloaded;

    /** Replays the records of {@code log}. */
    Group(String groupId, String principal, Container container, GroupLog log, GroupRegistry registry) {
        this.groupId = groupId;
        this.chargedPrincipal = principal;
        this.container = container;
        this.log = log;
        this.registry = registry;
        this.loadNanos = registry.getEnvironment().clock().nanoTime();
        this.timer = new GroupTimer(registry.getExecutor(), this::executeTimeout);
        this.shard = ShardFactory.createShard(
                registry.getEnvironment(),
                timer,
                new GroupTasks(registry.getEnvironment().scheduler(), registry.getExecutor(), this::executeTimeout));
        log.getRecords().listRecords().forEach(this::replayRecord);
        shard.onLoaded(TopicImage.UNKNOWN);
    }

    public <T> CompletableFuture<T> execute(Consistency consistency, Operation<T> operation) {
        if (unloaded || deleting) {
            return CompletableFuture.failedFuture(new NotCoordinatorException("the group is being unloaded"));
        }
        CoordinatorResult<T, CoordinatorRecord> result;
        try {
            result = operation.apply(shard);
        } catch (ApiException refusal) {
            return registry.failAfterTimeout(awaitConsistency(consistency))
                    .thenCompose(_ -> CompletableFuture.failedFuture(refusal));
        } catch (RuntimeException defect) {
            return unloadAfterFailure(defect);
        }
        try {
            applyResult(result);
        } catch (RuntimeException failure) {
            return unloadAfterFailure(failure);
        }
        return registry.failAfterTimeout(awaitConsistency(consistency)).thenApply(_ -> result.response());
    }

    /** Returns the result of a linearizable {@code query}. */
    public <T> CompletableFuture<T> executeQuery(Function<GroupCoordinatorShard, T> query) {
        return execute(Consistency.LINEARIZABLE, current -> new CoordinatorResult<>(List.of(), query.apply(current)));
    }

    /** Completes when the rebalance has all its members, which can take minutes. */
    public CompletableFuture<JoinGroupResponseData> joinMember(MemberContext context, JoinGroupRequestData request) {
        long sizeBytes = request.size(new ObjectSerializationCache(), (short) context.requestVersion());
        long requestBytes;
        try {
            registry.checkGroupSize(2 * sizeBytes, 0);
            long fieldCount = ConsumerMetadata.countSubscriptionFields(request);
            requestBytes = MEMBER_HEAP_BYTES
                    + Math.max(2 * sizeBytes, fieldCount * FIELD_HEAP_BYTES)
                    + 2L * context.clientId().length()
                    + (long) request.protocols().size() * MEMBER_HEAP_BYTES / 8;
        } catch (GroupMaxSizeReachedException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
        joinBytes += requestBytes;
        CompletableFuture<JoinGroupResponseData> result = executeDeferred(response ->
                current -> current.classicGroupJoin(context, request, response, /* topologyCleanupHandled= */ true));
        return result.whenComplete((response, failure) -> {
            boolean hasJoined = failure == null && response.errorCode() == Errors.NONE.code();
            joinBytes -= hasJoined
                    ? requireNonNullElse(joinBytesByMember.put(response.memberId(), requestBytes), 0L)
                    : requestBytes;
        });
    }

    /** Completes when the leader's assignment is durable. */
    public CompletableFuture<SyncGroupResponseData> syncMember(MemberContext context, SyncGroupRequestData request) {
        return executeDeferred(response -> current -> {
            if (!request.assignments().isEmpty()) {
                findListing().ifPresent(listing -> ConsumerMetadata.checkAssignments(listing.protocolType(), request));
            }
            return current.classicGroupSync(context, request, response);
        });
    }

    /** Deletes the segment of a group without members, so that the group is restored together with it. */
    public CompletableFuture<?> delete() {
        if (unloaded || deleting) {
            return CompletableFuture.failedFuture(new NotCoordinatorException("the group is being unloaded"));
        }
        if (findListing().isEmpty() || hasMembers()) {
            ApiException refusal = hasMembers()
                    ? new GroupNotEmptyException("the group has members")
                    : new GroupIdNotFoundException("the group does not exist");
            return executeQuery(_ -> {
                throw refusal;
            });
        }
        return discard();
    }

    /** Moves the group's heap to the share of {@code principal}, which is about to use it as a member or to commit. */
    public void assignPrincipal(String principal) {
        if (!unloaded && !principal.equals(chargedPrincipal)) {
            registry.addCharge(chargedPrincipal, -chargedBytes);
            registry.addCharge(principal, chargedBytes);
            chargedPrincipal = principal;
        }
    }

    /** Lets the state machine see {@code image} and all later ones. */
    public void updateTopics(TopicImage image) {
        TopicImage latest = registry.publishTopics(image);
        if (!hasTopics) {
            installTopics(TopicImage.UNKNOWN.computeDeltaTo(latest), latest);
        }
    }

    public long getLoadNanos() {
        return loadNanos;
    }

    boolean hasTopics() {
        return hasTopics;
    }

    void installTopics(CoordinatorMetadataDelta delta, TopicImage image) {
        shard.onMetadataUpdate(delta, image);
        hasTopics = true;
    }

    /** Returns whether the coordinator assigns the partitions, for which it needs {@link #updateTopics}. */
    public boolean assignsPartitions() {
        return findListing()
                .filter(listing -> listing.groupType().equalsIgnoreCase(GroupType.CONSUMER.name()))
                .isPresent();
    }

    public Optional<CommittedOffset> findOffset(TopicPartition partition) {
        return log.getRecords().findOffset(groupId, partition);
    }

    /** Returns about the heap of a description of the members. */
    public long estimateDescriptionBytes() {
        return 2 * log.getRecords().getMembershipBytes();
    }

    /** Returns an upper bound on the number of offsets. */
    public int getRecordCount() {
        return log.getRecords().getRecordCount();
    }

    public List<CommittedOffset> listOffsets() {
        return log.getRecords().listOffsets();
    }

    /** Skips the {@code offsets} that a later commit has replaced. */
    void removeOffsetsWithoutMembers(List<CommittedOffset> offsets) {
        if (!hasMembers()) {
            executeInBackground(_ -> new CoordinatorResult<>(offsets.stream()
                    .filter(offset -> findOffset(offset.partition()).equals(Optional.of(offset)))
                    .map(offset ->
                            CoordinatorRecord.tombstone(GroupRecords.createOffsetKey(groupId, offset.partition())))
                    .toList()));
        }
    }

    void executeInBackground(Operation<Void> operation) {
        var _ = execute(Consistency.LOCAL, operation);
    }

    /** Returns empty if the group does not exist. */
    Optional<ListedGroup> findListing() {
        return shard.listGroups(List.of(), List.of(), SnapshotRegistry.LATEST_EPOCH).stream()
                .findFirst();
    }

    String getId() {
        return groupId;
    }

    Container getContainer() {
        return container;
    }

    /** Returns whether it can be unloaded without an effect on any client. */
    boolean isIdle() {
        return !deleting && pendingResults.isEmpty() && log.getLastAppend().isDone() && !hasMembers();
    }

    /** Returns whether a deletion would lose nothing. */
    boolean isUnused() {
        return isIdle() && listOffsets().isEmpty();
    }

    boolean hasSegment() {
        return log.hasSegment();
    }

    /** The group stays in the registry until the deletion has ended, so that no successor appends to the same segment. */
    CompletableFuture<?> discard() {
        deleting = true;
        timer.cancelAll();
        return log.deleteSegment()
                .whenCompleteAsync(
                        (_, _) -> {
                            deleting = false;
                            unload();
                        },
                        registry.getExecutor());
    }

    /** Fails all pending operations. Idempotent. */
    void unload() {
        if (unloaded || deleting) {
            return;
        }
        unloaded = true;
        var failure = new NotCoordinatorException("the group was unloaded");
        List.copyOf(pendingResults).forEach(result -> result.completeExceptionally(failure));
        timer.cancelAll();
        registry.addCharge(chargedPrincipal, -chargedBytes);
        registry.removeGroup(this);
    }

    /** Charges the group's size, or throws if it has grown beyond a limit. */
    void updateCharge() {
        long heapBytes = BASE_HEAP_BYTES + log.getRecords().estimateHeapBytes() + timer.getHeapBytes() + joinBytes;
        if (heapBytes > chargedBytes) {
            registry.checkGroupSize(heapBytes, log.getRecords().getSizeBytes());
        }
        registry.chargeBytes(chargedPrincipal, heapBytes - chargedBytes, this);
        chargedBytes = heapBytes;
    }

    /** A larger group keeps no replaced offsets, so that they do not make it exceed a limit. */
    boolean isBelowHalfOfSizeLimit() {
        return !registry.exceedsGroupSize(2 * chargedBytes, 2 * log.getRecords().getSizeBytes());
    }

    private boolean hasMembers() {
        return findListing()
                .filter(listing -> !listing.groupState().equals(EMPTY_STATE))
                .isPresent();
    }

    /** Runs an operation that completes its response itself, possibly during a later one. */
    private <T, R> CompletableFuture<T> executeDeferred(Function<CompletableFuture<T>, Operation<R>> createOperation) {
        var response = new CompletableFuture<T>();
        Futures.addCallback(
                execute(Consistency.LOCAL, createOperation.apply(response)), _ -> {}, response::completeExceptionally);
        return trackResult(response);
    }

    private void executeTimeout(CoordinatorTimer.TimeoutOperation<CoordinatorRecord> operation) {
        executeInBackground(_ -> operation.generateRecords());
    }

    private void applyResult(CoordinatorResult<?, CoordinatorRecord> result) {
        for (CoordinatorRecord record : result.records()) {
            if (result.replayRecords()) {
                replayRecord(record);
            }
            log.getRecords().applyRecord(record);
            releaseDepartedMembers(record);
        }
        updateCharge();
        if (!result.records().isEmpty()) {
            log.appendRecords(
                    result.records(),
                    GroupHeader.Summary.fromListing(findListing().orElseThrow()));
            unloadOnFailure(log.getLastAppend());
        }
        CompletableFuture<Void> continuation = result.appendFuture();
        if (continuation != null && !continuation.isDone()) {
            var _ = awaitConsistency(Consistency.DURABLE).thenRun(() -> continuation.complete(null));
        }
    }

    private void replayRecord(CoordinatorRecord record) {
        shard.replay(0, RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH, record);
    }

    private void releaseDepartedMembers(CoordinatorRecord record) {
        if (record.value() != null && record.value().message() instanceof GroupMetadataValue metadata) {
            Set<String> memberIds = metadata.members().stream()
                    .map(GroupMetadataValue.MemberMetadata::memberId)
                    .collect(Collectors.toSet());
            List.copyOf(Sets.difference(joinBytesByMember.keySet(), memberIds)).forEach(this::releaseMember);
        } else if (record.key() instanceof ConsumerGroupMemberMetadataKey key && record.value() == null) {
            releaseMember(key.memberId());
        }
    }

    private void releaseMember(String memberId) {
        joinBytes -= requireNonNullElse(joinBytesByMember.remove(memberId), 0L);
    }

    /** The result completes on the executor, and succeeds only while the group is loaded. */
    private CompletableFuture<Void> awaitConsistency(Consistency consistency) {
        if (consistency == Consistency.LOCAL) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<Void> condition =
                consistency == Consistency.DURABLE ? log.getLastAppend() : log.confirmRecords();
        var result = new CompletableFuture<Void>();
        var _ = condition.whenCompleteAsync(
                (_, failure) -> {
                    if (failure == null) {
                        result.complete(null);
                    } else {
                        result.completeExceptionally(new NotCoordinatorException(
                                Futures.unwrap(failure).getMessage()));
                        unload();
                    }
                },
                registry.getExecutor());
        return trackResult(result);
    }

    private <T> CompletableFuture<T> trackResult(CompletableFuture<T> result) {
        pendingResults.add(result);
        Futures.addListener(result, () -> pendingResults.remove(result));
        return result;
    }

    private void unloadOnFailure(CompletableFuture<?> append) {
        Futures.addCallback(
                append,
                _ -> {},
                failure -> registry.getExecutor().execute(() -> {
                    var _ = unloadAfterFailure(failure);
                }));
    }

    private <T> CompletableFuture<T> unloadAfterFailure(Throwable failure) {
        if (!unloaded && LOG_LIMITER.tryAcquire()) {
            LOG.warn(
                    "Unloading the Kafka group in {}: {}",
                    GroupNames.getSegmentName(groupId),
                    UserText.sanitizeText(failure.toString()));
        }
        unload();
        return CompletableFuture.failedFuture(failure);
    }
}
