package io.epochstore.server.identity;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.RestoreFindings;
import io.epochstore.core.bucket.StoreOwnership.Status;
import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.OwnerRecord;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.recovery.HistoryBoundary;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.recovery.TakeoverBudget;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.StoreIdentity;
import io.epochstore.runtime.Parallel;
import io.epochstore.server.assignment.ClusterView;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a cluster's store from a copy when no member runs. A bootstrap node on an old copy would serve the containers that are
 * not behind, after which neither store would have every acknowledged append. Thread-safe; all methods block.
 */
final class CopyCheck {
    /** Permanent objects. A copy changes the creation times of both; the restore of one damaged object does not. */
    private static final List<String> MARKER_KEYS = List.of(ClusterRecord.KEY, EnsembleRecords.KEY_PREFIX + 1);

    private static final Logger LOG = LoggerFactory.getLogger(CopyCheck.class);
    private static final Duration MARK_TIMEOUT = Duration.ofSeconds(4);
    private static final int MAX_ENDPOINT_COUNT = 32;
    private static final int MAX_CONCURRENT_RECOVERIES = 16;
    private static final long RECOVERY_BUDGET_BYTES = 32L << 20;

    private final IdentityContext context;
    private final GenerationCheck generationCheck;
    private final ObjectStore store;
    private final int endpointHash;

    CopyCheck(IdentityContext context, GenerationCheck generationCheck) {
        this.generationCheck = generationCheck;
        this.context = context;
        this.store = context.createStripedStore();
        this.endpointHash = context.buckets().stream()
                .map(ObjectStore::getEndpoint)
                .toList()
                .hashCode();
    }

    /**
     * Returns the identity in {@code view}, changed to describe this node's store.
     *
     * @throws IdentityConflictException if that store may be a copy that lacks acknowledged appends
     */
    StoreIdentity.Builder verifyStore(ClusterView view) {
        StoreIdentity.Builder identity = view.assignment().getStoreIdentity().toBuilder();
        List<Long> creationTimes = readCreationTimes();
        boolean hasPositions = view.assignment().hasStoreIdentity();
        boolean hasRecordedOrigin = hasPositions && !isCopy(identity, creationTimes);
        RestoreFindings findings = context.directory().findRestores();
        List<Integer> restoredBuckets = selectRestoresToVerify(view, findings);
        UUID storeId = establishStoreId(view, status -> {
            boolean mayBeOutdated = status.needsAcceptance() || !restoredBuckets.isEmpty();
            if (!hasPositions) {
                verifyWithoutPositions(view, mayBeOutdated);
            } else if (!hasRecordedOrigin || mayBeOutdated || !isRecordedStore(view, status.owner())) {
                verifyCompleteCopy(view);
                identity.clearCreationTimesMillis().clearEndpointHashes();
            } else if (!identity.getEndpointHashesList().contains(endpointHash)) {
                // A snapshot of format 3 has no owner record that would expose it.
                verifyContainers(view, /* mustBeComplete= */ false);
            }
            generationCheck.verifyGeneration(findings.unreachable(), hasPositions);
        });
        if (!identity.getStoreId().isEmpty() && !identity.getStoreId().equals(storeId.toString())) {
            markSourceOfMove(UUID.fromString(identity.getStoreId()));
        }
        restoredBuckets.forEach(context.directory()::acceptRestoredBucket);
        identity.setStoreId(storeId.toString());
        addAttributes(identity, creationTimes);
        return identity.clearBucketNames().addAllBucketNames(context.getBucketNames());
    }

    /**
     * Adds what {@code view} lacks about the store of this node, which has joined its bootstrap node. Returns false if the
     * assignment has changed since {@code view}.
     */
    boolean tryRecordStore(ClusterView view, UUID storeId) {
        StoreIdentity identity = view.assignment().getStoreIdentity();
        if (identity.getCreationTimesMillisCount() == MARKER_KEYS.size()
                && !needsEndpoint(identity)
                && identity.getStoreId().equals(storeId.toString())) {
            return true;
        }
        Assignment.Builder next = view.assignment().toBuilder();
        addAttributes(next.getStoreIdentityBuilder().setStoreId(storeId.toString()), readCreationTimes());
        return next.getStoreIdentity().equals(identity)
                || context.getScheduler().await(context.coordinator().compareAndSetAssignment(view, next.build()));
    }

    /** Returns whether a member has used the endpoints of this node's buckets. */
    boolean isKnownEndpoint(ClusterView view) {
        return view.assignment().getStoreIdentity().getEndpointHashesList().contains(endpointHash);
    }

    /** Returns the conflict if a container of this node's store is behind its committed position. */
    Optional<IdentityConflictException> findPositionConflict(ClusterView view) {
        try {
            verifyContainers(view, /* mustBeComplete= */ false);
            return Optional.empty();
        } catch (IdentityConflictException conflict) {
            return Optional.of(conflict);
        }
    }

    /** Returns the store id, bucket names, creation times and endpoints of this node's store, which may be a copy. */
    StoreIdentity establishAttributes(ClusterView view) {
        StoreIdentity.Builder identity = StoreIdentity.newBuilder()
                .setStoreId(establishStoreId(view, _ -> {}).toString())
                .addAllBucketNames(context.getBucketNames());
        addAttributes(identity, readCreationTimes());
        return identity.build();
    }

    /** With an empty ZooKeeper, nothing else would show that the source is outdated. One that does not answer must not stop the move. */
    private void markSourceOfMove(UUID sourceId) {
        CompletableFuture<Boolean> marked = context.getScheduler()
                .fork("mark-source", () -> context.ownership().tryMarkSource(sourceId));
        var _ = context.getScheduler().awaitCompletion(marked, MARK_TIMEOUT);
        if (marked.state() != Future.State.SUCCESS || !marked.resultNow()) {
            LOG.warn("The move is not recorded in the previous store. Remove its buckets, or deny all access to them");
        }
    }

    /** Omits the buckets that the {@link RestoredBucketCheck} of the members handles, as it does for unreachable ones. */
    private List<Integer> selectRestoresToVerify(ClusterView view, RestoreFindings findings) {
        List<Integer> restored = findings.restored().stream()
                .filter(index -> !RestoredBucketCheck.isAcceptancePending(view, index))
                .toList();
        BucketRecord buckets = context.directory().getRecord();
        boolean isRedundant = restored.size() == 1
                && buckets.getRole(restored.getFirst()) == BucketRecord.Role.LOG
                && buckets.listActive(BucketRecord.Role.LOG).size() > 1;
        return isRedundant && !hasStoppedGracefully(view) ? List.of() : restored;
    }

    private static boolean hasStoppedGracefully(ClusterView view) {
        return view.assignment().hasStoreIdentity()
                && view.assignment().getContainersList().stream()
                        .allMatch(entry -> entry.getHint().getSealed())
                // A member that has crashed may have served an epoch that the assignment lacks.
                && view.getUnstoppedMembers().isEmpty();
    }

    private UUID establishStoreId(ClusterView view, Consumer<Status> verifier) {
        BucketRecord buckets = context.directory().getRecord();
        return context.ownership()
                .establishStoreId(
                        buckets,
                        owner -> isKnownEndpoint(view) && isRecordedStore(view, owner),
                        owner -> isRecordedStore(view, owner),
                        status -> {
                            status.verifyAddedBuckets(buckets);
                            verifier.accept(status);
                        });
    }

    private static boolean isRecordedStore(ClusterView view, OwnerRecord owner) {
        String storeId = view.assignment().getStoreIdentity().getStoreId();
        return view.assignment().hasStoreIdentity()
                && owner.matchesStoreId(storeId.isEmpty() ? null : UUID.fromString(storeId));
    }

    /** An assignment that nodes of format 1 have left has no committed position, but its hints name epochs that the store must have. */
    private void verifyWithoutPositions(ClusterView view, boolean mayBeOutdated) {
        if (mayBeOutdated) {
            throw newCopyError("this ZooKeeper has no committed position against which to check it");
        }
        if (view.assignment().getRestoreCount() == 0 && new EnsembleRecords(store, context.clusterId()).isMoved()) {
            throw newCopyError("its cluster has moved to a copy of it");
        }
        if (store.exists(new EpochKey(0, Format.FIRST_EPOCH).format())
                && context.ownership().isUnrecordedCopy()) {
            throw newCopyError("it has no owner record, and the URI at which it was formatted reaches another bucket");
        }
        List<String> epochKeys = IntStream.range(0, view.assignment().getContainersCount())
                .filter(containerId -> view.getContainer(containerId).getHint().getEpoch() > 0)
                .mapToObj(containerId -> new EpochKey(
                                containerId,
                                view.getContainer(containerId).getHint().getEpoch())
                        .format())
                .toList();
        Parallel.forEach(context.getScheduler(), "verify-epoch", MAX_CONCURRENT_RECOVERIES, epochKeys, key -> {
            if (!store.exists(key)) {
                throw newCopyError("it lacks the epoch record " + key);
            }
        });
        if (!epochKeys.isEmpty() && !context.ownership().isWhereFormatted()) {
            throw newCopyError(
                    "it is not where it was formatted, or that endpoint does not answer, and nodes of format 1 have left no committed positions");
        }
    }

    private void addAttributes(StoreIdentity.Builder identity, List<Long> creationTimes) {
        if (creationTimes.size() >= identity.getCreationTimesMillisCount()) {
            identity.clearCreationTimesMillis().addAllCreationTimesMillis(creationTimes);
        }
        if (needsEndpoint(identity.build())) {
            identity.addEndpointHashes(endpointHash);
        }
    }

    private boolean needsEndpoint(StoreIdentity identity) {
        return identity.getEndpointHashesCount() < MAX_ENDPOINT_COUNT
                && !identity.getEndpointHashesList().contains(endpointHash);
    }

    private boolean isCopy(StoreIdentity.Builder identity, List<Long> creationTimes) {
        return !identity.getBucketNamesList().equals(context.getBucketNames())
                || (identity.getCreationTimesMillisCount() > 0
                        && Collections.disjoint(identity.getCreationTimesMillisList(), creationTimes)
                        && hasStableCreationTimes(creationTimes));
    }

    /** A store that sends no creation times reports its clock instead. Its owner records and positions then identify it. */
    private boolean hasStableCreationTimes(List<Long> creationTimes) {
        context.getScheduler().sleep(Duration.ofMillis(ObjectStore.TIME_RESOLUTION_MILLIS));
        return creationTimes.isEmpty() || !Collections.disjoint(readCreationTimes(), creationTimes);
    }

    private List<Long> readCreationTimes() {
        return Parallel.map(
                        context.getScheduler(), "read-marker", MARKER_KEYS.size(), MARKER_KEYS, this::readCreationTime)
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<Long> readCreationTime(String key) {
        return store.read(key, ByteRange.of(0, 1)).map(content -> {
            try (content) {
                return content.creationTimeMillis();
            }
        });
    }

    /** Only a graceful stop records the final position of each container, against which a copy can be checked. */
    private void verifyCompleteCopy(ClusterView view) {
        if (!hasStoppedGracefully(view)) {
            throw newCopyError("the cluster did not stop gracefully");
        }
        verifyContainers(view, /* mustBeComplete= */ true);
    }

    /** Recovers each container against its committed position, and refuses a store that is behind. If {@code
     * mustBeComplete}, it also refuses any damage, and a history that has given up commits. */
    private void verifyContainers(ClusterView view, boolean mustBeComplete) {
        ObjectStore allBuckets = context.directory().openRetryingStore();
        var budget = new TakeoverBudget(RECOVERY_BUDGET_BYTES);
        List<Integer> containerIds = IntStream.range(0, view.assignment().getContainersCount())
                .boxed()
                .toList();
        Parallel.forEach(
                context.getScheduler(), "verify-claim", MAX_CONCURRENT_RECOVERIES, containerIds, containerId -> {
                    TakeoverHint hint = context.coordinator().readCommittedPosition(containerId, view);
                    if (!hint.isCommitted()) {
                        return;
                    }
                    var containerStore = new ContainerStore(
                            allBuckets,
                            context.directory(),
                            context.clusterId(),
                            containerId,
                            Rereader.withBackoff(context.environment()));
                    TakeoverBudget.Account account = budget.openAccount(0);
                    try {
                        long epoch = new Takeover(containerStore, context.environment(), account)
                                .recoverReadOnly(hint)
                                .map(state -> state.journal().epoch())
                                .orElse(0L);
                        if (mustBeComplete && HistoryBoundary.mayHaveDiscarded(containerStore, hint, epoch)) {
                            throw newCopyError("container " + containerId
                                    + " has been restored or repaired since its last owner stopped");
                        }
                    } catch (CorruptObjectException | FencedException failure) {
                        if (mustBeComplete || failure instanceof BucketBehindException) {
                            throw newCopyError(String.valueOf(failure.getMessage()));
                        }
                    } finally {
                        account.close();
                    }
                });
    }

    private IdentityConflictException newCopyError(String reason) {
        return new IdentityConflictException("the store "
                + context.buckets().stream().map(ObjectStore::getUri).toList()
                + " is a copy, a restore or an unverified endpoint, and may lack acknowledged appends: " + reason
                + ". Correct the setting 'store', or run 'epochstore cluster accept-restore'");
    }
}
