package io.epochstore.core.container;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.recovery.TakeoverBudget;
import io.epochstore.core.state.epoch.AbsenceVerifier;
import io.epochstore.core.state.epoch.StallDetector;
import io.epochstore.core.witness.ContainerWitness;
import io.epochstore.runtime.TaskScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the claim of a container's next epoch until it succeeds. Each attempt is one {@link EpochTransition}. Confined to the
 * container's executor, except for {@link #getDamage}.
 *
 * <pre>
 * The attempt                                     The next one starts
 * waits for one of several buckets                when that bucket is reachable
 * needs a damaged object                          after 2 s
 * is stalled, and holds memory that others need   at once. This also ends a claimed epoch whose checkpoints are stalled
 * </pre>
 */
final class TakeoverLoop {
    private static final Logger LOG = LoggerFactory.getLogger(TakeoverLoop.class);
    private static final Duration DAMAGED_RETRY_DELAY = Duration.ofSeconds(2);
    private static final Duration BLOCKED_CLAIM_CHECK_INTERVAL = Duration.ofMillis(250);

    /** The container's reactions to the attempts. They run on its executor. */
    interface Listener {
        /** See {@link EpochTransition#hasPrefetched} for {@code reusesReads}. */
        void onClaimStarted(boolean reusesReads);

        /** To serve the epoch, the listener calls {@link #adoptClaimedScope}. */
        void onClaimed(EpochTransition.Claim claim);

        void onDamageFound();

        /** Runs if the damage has ended while the attempt still waits for something else. */
        void onDamageEnded();

        /** Runs periodically while the attempt waits for an object that it has failed to read for a minute. */
        void onObjectUnreadable(ContainerException error);

        /** Returns whether the claimed epoch is stalled, and may end. */
        boolean isEpochEvictable(int evictionCount);

        /** Ends the claimed epoch if it serves, and returns the container's committed position. */
        TakeoverHint evictEpoch();
    }

    private final NodeResources node;
    private final int containerId;
    private final Supplier<EpochTransition> transitionFactory;
    private final StepRunner steps;
    private final Listener listener;

    /** Runs the listings of {@code absenceVerifier}, which may outlast an attempt. */
    private final TaskScope verificationTasks;

    private final AbsenceVerifier absenceVerifier;
    private volatile List<String> absentKeysOfFailedClaim = List.of();

    /** The transition to the next epoch. If it succeeds, its scope becomes {@code claimedScope}. */
    private volatile EpochTransition transition;

    private @Nullable EpochScope claimedScope;
    private volatile @Nullable BlockedTakeover blockedTakeover;
    private long failedClaimCount;
    private @Nullable String loggedUnreadableKey;

    /** How often the container has given up its part of the takeover budget since it last held none. */
    private int evictionCount;

    TakeoverLoop(NodeResources node, int containerId, long loadBytesPerSecond, StepRunner steps, Listener listener) {
        this.node = node;
        this.containerId = containerId;
        this.steps = steps;
        this.listener = listener;
        ContainerWitness witness = node.witness().openContainer(containerId);
        transitionFactory = () -> new EpochTransition(node, containerId, loadBytesPerSecond, witness);
        transition = transitionFactory.get();
        verificationTasks = new TaskScope(node.environment().scheduler());
        absenceVerifier = new AbsenceVerifier(
                node.buckets(), node.environment().withScheduler(verificationTasks), _ -> absentKeysOfFailedClaim);
    }

    /** Returns the current attempt, which also runs the steps of a handoff. */
    EpochTransition getTransition() {
        return transition;
    }

    /** Valid from {@link Listener#onDamageFound} until the damage has ended. */
    BlockedTakeover getBlockedTakeover() {
        return requireNonNull(blockedTakeover);
    }

    /** Returns the object that prevents the claim, if any. Thread-safe. */
    Damage getDamage() {
        BlockedTakeover blocked = blockedTakeover;
        return blocked == null ? transition.getScope().findUnreadableObject() : blocked.toDamage();
    }

    void claimEpoch(TakeoverHint hint) {
        followClaim(transition.claimEpoch(hint), hint);
        abandonClaimIfBlocked(transition, hint);
    }

    void acceptGrant(HandoffGrant grant) {
        followClaim(transition.acceptGrant(grant), grant.position());
    }

    /** Returns the scope of the successful attempt, and prepares the transition to the epoch after it. */
    EpochScope adoptClaimedScope() {
        EpochScope scope = transition.getScope();
        claimedScope = scope;
        transition = transitionFactory.get();
        return scope;
    }

    /** Forgets the damage that earlier attempts have found. */
    void clearDamage() {
        blockedTakeover = null;
    }

    boolean isClaimedScope(EpochScope scope) {
        return scope.equals(claimedScope);
    }

    void cancelClaimedScope() {
        if (claimedScope != null) {
            claimedScope.cancel();
            claimedScope = null;
        }
    }

    /** Cancels the current attempt, whose result is then ignored. */
    void replaceTransition() {
        EpochTransition abandoned = transition;
        transition = transitionFactory.get();
        transition.getScope().getTakeoverAccount().setEvictionCount(evictionCount);
        abandoned.getScope().cancel();
    }

    /** Cancels the current attempt of a terminated instance. */
    void close() {
        transition.getScope().cancel();
        verificationTasks.cancel();
    }

    /** If damage stops {@code claim}, ordinary takeovers with {@code hint} follow. */
    private void followClaim(CompletableFuture<EpochTransition.Claim> claim, TakeoverHint hint) {
        EpochTransition attempt = transition;
        listener.onClaimStarted(attempt.hasPrefetched());
        evictIfStalled(attempt.getScope(), hint, Duration.ZERO);
        steps.continueAfter(
                claim,
                result -> {
                    if (attempt.equals(transition)) {
                        listener.onClaimed(result);
                    }
                },
                cause -> {
                    if (!attempt.equals(transition)) {
                        return;
                    }
                    if (!(cause instanceof CorruptObjectException damage)) {
                        steps.terminateAfterFailure(cause);
                    } else if (!steps.isTerminated()) {
                        // Otherwise the next instance finds and reports it.
                        verifyDamage(hint, damage);
                    }
                });
    }

    /** A takeover that waits for a bucket would keep its admission and memory from those in healthy buckets. */
    private void abandonClaimIfBlocked(EpochTransition attempt, TakeoverHint hint) {
        steps.scheduleStep(BLOCKED_CLAIM_CHECK_INTERVAL, () -> {
            if (!attempt.equals(transition)) {
                return;
            }
            attempt.getScope()
                    .findBlockingBucket()
                    .filter(_ -> node.buckets().getRecord().getBucketCount() > 1)
                    .ifPresentOrElse(
                            bucket -> {
                                replaceTransition();
                                claimWhenReachable(bucket, hint);
                            },
                            () -> abandonClaimIfBlocked(attempt, hint));
        });
    }

    private void claimWhenReachable(int bucket, TakeoverHint hint) {
        steps.scheduleStep(BLOCKED_CLAIM_CHECK_INTERVAL, () -> {
            if (node.buckets().isReachable(bucket)) {
                claimEpoch(hint);
            } else {
                claimWhenReachable(bucket, hint);
            }
        });
    }

    /**
     * Polls while {@code scope} uses the takeover budget. A stalled takeover or checkpoint could hold it indefinitely, and its
     * headers are durable. So it gives way to a takeover that waits, and queues again as after a crash.
     */
    private void evictIfStalled(EpochScope scope, TakeoverHint hint, Duration elapsed) {
        steps.scheduleStep(StallDetector.POLL_INTERVAL, () -> {
            TakeoverBudget.Account account = scope.getTakeoverAccount();
            boolean isClaimed = isClaimedScope(scope);
            if (!isClaimed && !scope.equals(transition.getScope())) {
                return;
            }
            if (!isClaimed) {
                scope.recordTakeoverWait(StallDetector.POLL_INTERVAL);
                scope.findUnreadableObject().objects().forEach(this::reportUnreadableObject);
            }
            if (isClaimed && account.isEmpty()) {
                evictionCount = 0;
            } else if (account.isNeededByOthers() && isEvictable(scope)) {
                LOG.warn("Container {} is stalled, and gives its memory to other takeovers", containerId);
                evictionCount++;
                TakeoverHint position = listener.evictEpoch();
                replaceTransition();
                claimEpoch(isClaimed ? position : hint);
            } else {
                // The delay keeps stalled containers from evicting each other continuously.
                if (evictionCount == 0 || elapsed.compareTo(StallDetector.computeTimeout(evictionCount)) >= 0) {
                    account.requestEvictions();
                }
                evictIfStalled(scope, hint, elapsed.plus(StallDetector.POLL_INTERVAL));
            }
        });
    }

    /** The attempt continues, since the object may be intact, and no later epoch may start without it. */
    private void reportUnreadableObject(Damage.DamagedObject object) {
        if (!object.key().equals(loggedUnreadableKey)) {
            loggedUnreadableKey = object.key();
            LOG.error("Container {} cannot open: {}", containerId, object.cause());
        }
        listener.onObjectUnreadable(new ContainerException(ErrorCode.UNAVAILABLE, object.cause()));
    }

    private boolean isEvictable(EpochScope scope) {
        return isClaimedScope(scope)
                ? listener.isEpochEvictable(evictionCount)
                : scope.getSessions().hasStalledRequest((_, _) -> true, evictionCount);
    }

    private void verifyDamage(TakeoverHint hint, CorruptObjectException damage) {
        EpochTransition attempt = transition;
        BlockedTakeover previous = blockedTakeover;
        if (previous != null && attempt.isClaimSkipped()) {
            replaceTransition();
            retryClaimLater(hint, previous);
            return;
        }
        absentKeysOfFailedClaim = attempt.getScope().getAbsenceTracker().getAbsentKeys();
        replaceTransition();
        boolean isRepeated = previous != null && previous.failure().getKey().equals(damage.getKey());
        steps.continueAfter(
                verificationTasks.fork(
                        "verify-damage",
                        () -> isRepeated
                                ? absenceVerifier.verifyRepeatedFailure(damage)
                                : absenceVerifier.verifyFailure(damage)),
                verified -> {
                    transition.reportPosition(attempt, verified);
                    retryClaimLater(hint, attempt.recordFailure(blockedTakeover, verified));
                });
    }

    private void retryClaimLater(TakeoverHint hint, BlockedTakeover blocked) {
        if (blockedTakeover == null) {
            LOG.error(
                    "Container {} is damaged, and opens after a restore or a repair: {}",
                    containerId,
                    blocked.failure().getMessage());
        }
        blockedTakeover = blocked;
        long failureCount = ++failedClaimCount;
        listener.onDamageFound();
        steps.scheduleStep(DAMAGED_RETRY_DELAY, () -> {
            if (blockedTakeover != null) {
                transition.recheckBeforeClaim(blocked);
                claimEpoch(hint);
                recheckDamageDuringWait(blocked, failureCount);
            }
        });
    }

    /**
     * Clears damage that ends while the attempt waits for its node's budget or the witness, which can take long. An eviction
     * replaces the transition, so the check continues until the next failure.
     */
    private void recheckDamageDuringWait(BlockedTakeover blocked, long failureCount) {
        BooleanSupplier isReported = () -> blockedTakeover != null && failedClaimCount == failureCount;
        steps.scheduleStep(DAMAGED_RETRY_DELAY, () -> {
            if (isReported.getAsBoolean()) {
                steps.continueAfter(
                        transition
                                .waitsWithoutDamage(blocked.failure().getKey())
                                .exceptionally(_ -> false),
                        readable -> {
                            if (readable && isReported.getAsBoolean()) {
                                listener.onDamageEnded();
                                clearDamage();
                            } else {
                                recheckDamageDuringWait(blocked, failureCount);
                            }
                        });
            }
        });
    }
}
