package io.epochstore.core.container;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.WitnessResult;
import io.epochstore.core.format.log.EpochLog;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.recovery.Handoff;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.recovery.PositionReports;
import io.epochstore.core.recovery.RecoveredState;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.witness.ContainerWitness;
import io.epochstore.core.witness.SuccessorProbe;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps by which one epoch follows another: a takeover, or either side of a handoff. Each runs as a task of the new
 * epoch's scope, after the previous step. Confined to the container's executor.
 */
final class EpochTransition {
    /** In a longer round, another owner of the epoch can have written and collected between the requests. */
    private static final Duration MAX_CONFIRMATION_ROUND = Duration.ofSeconds(1);

    private final String nodeId;
    private final EpochScope scope;
    private final Environment environment;
    private final Scheduler tasks;
    private final Takeover takeover;
    private final TableWarmUp tableWarmUp;
    private boolean hasPrefetched;
    private volatile Optional<StoreSample> sample = Optional.empty();
    private volatile boolean isClaimSkipped;
    private CompletableFuture<?> latestStep = CompletableFuture.completedFuture(null);

    /**
     * A claimed epoch, whose {@code journal} has committed its first slot.
     *
     * @param minimumNameVersions empty unless the previous owner granted this very epoch
     */
    record Claim(
            RecoveredState state,
            JournalWriter journal,
            UUID attemptId,
            ContainerStatus.TakeoverCost cost,
            List<Long> minimumNameVersions,
            Lineage lineage) {}

    /** What an owner has committed, once it has stopped for good and has no slot in flight. */
    record StoppedEpoch(RecoveredState state, EpochLog log, List<Long> minimumNameVersions) {}

    EpochTransition(NodeResources node, int containerId, long loadBytesPerSecond, ContainerWitness witness) {
        nodeId = node.nodeId();
        scope = new EpochScope(node, containerId, loadBytesPerSecond, witness);
        environment = scope.getEnvironment();
        tasks = environment.scheduler();
        takeover = scope.getTakeover();
        tableWarmUp = new TableWarmUp(scope.getTableStore(), tasks);
        // Otherwise a damaged lineage would cost an epoch in each attempt.
        takeover.setStateCheck(this::loadLineage);
    }

    /** Returns whether a claim may reuse reads, also failed ones, from before its start. */
    boolean hasPrefetched() {
        return hasPrefetched;
    }

    EpochScope getScope() {
        return scope;
    }

    CompletableFuture<Void> prefetchState(TakeoverHint hint) {
        hasPrefetched = true;
        return forkStep("prefetch", () -> {
                    List<CompletableFuture<Void>> warmUps = new ArrayList<>();
                    takeover.prefetch(hint, journal -> warmUps.add(tableWarmUp.loadForPrefetch(journal)));
                    return warmUps.toArray(CompletableFuture<?>[]::new);
                })
                .thenCompose(CompletableFuture::allOf);
    }

    /** Completes only when the bucket of the record after {@code epoch} answers, so that no owner stops while it is down. */
    CompletableFuture<HandoffOffer> createOffer(long epoch) {
        return forkStep("offer", () -> {
            if (scope.getStore().buckets().getRecord().getBucketCount() > 1) {
                try {
                    var _ = scope.getStore().isSuperseded(epoch);
                } catch (CorruptObjectException _) {
                    // A refused read is an answer too.
                }
            }
            return takeover.createOffer(nodeId);
        });
    }

    CompletableFuture<Claim> claimEpoch(TakeoverHint hint) {
        return forkClaim(() -> takeover.claim(nodeId, hint), /* grant= */ null);
    }

    /** Makes the claim fail at once with the failure of {@code blocked}, if a sample of the store confirms that. */
    void recheckBeforeClaim(BlockedTakeover blocked) {
        takeover.setPositionCheck(position -> {
            sample = StoreSample.read(scope.getStore(), tasks, position, blocked.sampledKeys());
            isClaimSkipped = blocked.isConfirmedBy(sample, environment.clock().nanoTime());
            if (isClaimSkipped) {
                throw blocked.failure();
            }
        });
    }

    boolean isClaimSkipped() {
        return isClaimSkipped;
    }

    /** Returns the state after this transition's claim has failed with {@code failure}. */
    BlockedTakeover recordFailure(@Nullable BlockedTakeover previous, CorruptObjectException failure) {
        List<String> keys = takeover.listKeysToRecheck(failure.getKey());
        long nowNanos = environment.clock().nanoTime();
        return previous == null
                ? BlockedTakeover.ofFirstFailure(failure, keys, nowNanos)
                : previous.withFailure(failure, keys, sample, nowNanos);
    }

    /**
     * Starts to report the position of the {@code failed} attempt, if only that shows the loss of the slot in {@code failure}. A store
     * that lacks a whole epoch is usually a copy, and stays unchanged. The next failure repeats a report that has not succeeded.
     */
    void reportPosition(EpochTransition failed, CorruptObjectException failure) {
        TakeoverHint position = failed.takeover.getLatestPosition();
        if (failure instanceof BucketBehindException
                && position.isCommitted()
                && ChunkKey.parse(failure.getKey()).flatMap(LossProof::asSlot).isPresent()) {
            var _ = tasks.forkAction(
                    "report-position", () -> new PositionReports(scope.getStore(), environment).createReport(position));
        }
    }

    CompletableFuture<Claim> acceptGrant(HandoffGrant grant) {
        return forkClaim(() -> takeover.acceptGrant(nodeId, grant), grant);
    }

    /** See {@link Takeover#waitsWithoutDamage}. The result fails if {@code key} is corrupt. */
    CompletableFuture<Boolean> waitsWithoutDamage(String key) {
        return tasks.fork("recheck-damage", () -> takeover.waitsWithoutDamage(key));
    }

    /** Creates the epoch after {@code stopped} for the instance that made {@code offer}. */
    CompletableFuture<HandoffGrant> grantEpoch(StoppedEpoch stopped, HandoffOffer offer) {
        return tasks.fork(
                "grant-epoch",
                () -> Handoff.grantNextEpoch(
                        scope.getStore(),
                        environment,
                        offer,
                        takeover.chooseLeaseDuration(),
                        stopped.state(),
                        stopped.log(),
                        stopped.minimumNameVersions()));
    }

    /** Seals {@code stopped} for a successor that is not yet known. */
    CompletableFuture<Void> sealEpoch(StoppedEpoch stopped) {
        return tasks.forkAction(
                "seal-epoch",
                () -> Handoff.sealOwnEpoch(
                        scope.getStore(),
                        tasks,
                        stopped.state().journal(),
                        stopped.log().getCommittedOffset()));
    }

    private CompletableFuture<Claim> forkClaim(Supplier<RecoveredState> claim, @Nullable HandoffGrant grant) {
        long startNanos = environment.clock().nanoTime();
        return forkStep("takeover", () -> {
            RecoveredState state = claim.get();
            var cost = new ContainerStatus.TakeoverCost(
                    Duration.ofNanos(environment.clock().nanoTime() - startNanos),
                    takeover.getSealDuration(),
                    takeover.getClaimDuration(),
                    scope.getRequestCount(),
                    scope.getListRequestCount());
            var journal = new JournalWriter(scope.getStore(), environment, state.journal(), this::witnessVersion);

            RequestClass.APPEND.run(() -> tableWarmUp.startForClaim(state.journal()));

            long confirmationStartNanos = environment.clock().nanoTime();
            CompletableFuture<JournalState> confirmation = journal.confirmClaim(takeover.getAttemptId());
            takeover.verifyEpochUnused(state.journal());
            tasks.await(confirmation);
            if (environment.clock().nanoTime() - confirmationStartNanos > MAX_CONFIRMATION_ROUND.toNanos()) {
                takeover.verifyEpochUnusedInOrder(state.journal());
            }
            witnessVersion(journal.getState());
            // After a fallback to a takeover, another owner may have deleted names in the granted epoch.
            List<Long> minimumNameVersions = grant != null
                            && takeover.getAttemptId().equals(grant.position().attemptId())
                    ? grant.minimumNameVersions()
                    : List.of();
            return new Claim(
                    state, journal, takeover.getAttemptId(), cost, minimumNameVersions, loadLineage(state.journal()));
        });
    }

    /** Blocks until the witness has {@code version}. That of the first slot registers the claim. */
    private void witnessVersion(JournalState version) {
        var position = new TakeoverHint(version.epoch(), version.offset() + 1, 0, takeover.getAttemptId());
        if (tasks.await(scope.getWitness().recordPosition(position)) == WitnessResult.UNAVAILABLE
                || SuccessorProbe.mayBeRepaired(scope.getStore(), version, scope.getWitness())) {
            SuccessorProbe.throwIfSuperseded(scope.getStore(), tasks, version.epoch(), scope.getWitness());
        }
    }

    private Lineage loadLineage(JournalState journal) {
        var tables =
                new MetadataView(journal.containerId(), scope.getTableStore().openView(journal.tables()));
        return scope.getStore().rereadAsOwner(journal.epoch(), () -> Lineage.load(journal, tables));
    }

    /** Runs {@code step} after the previous one, because a {@link Takeover} serves one task at a time. */
    private <T> CompletableFuture<T> forkStep(String name, Supplier<T> step) {
        CompletableFuture<?> previous = latestStep;
        CompletableFuture<T> result = tasks.fork(name, () -> {
            tasks.awaitCompletion(previous);
            return RequestClass.TAKEOVER.call(step);
        });
        // The result itself would keep the inherited log headers on the heap for the whole epoch.
        latestStep = result.thenRun(() -> {});
        return result;
    }
}
