package io.epochstore.core.api;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One instance of a container on this node. Thread-safe and non-blocking. An instance opens at most once.
 *
 * <p>Requests that arrive before it serves are queued; those after a handoff has begun or after termination fail with
 * {@link ErrorCode#NOT_OWNER}. Near the journal limit it moves to the next epoch by itself, which callers see only as
 * a delay, in {@link #getStatus()}, and as {@code NOT_OWNER} for reads and tails in progress.
 */
public interface Container extends SegmentStore {
    /**
     * States that a client can send nothing more until the mutations submitted so far have committed. Their log chunk is then written
     * before its tick, as far as the node's request budget allows. It changes no outcome.
     */
    void expediteCommit();

    /**
     * Like {@link #scanAttributes}, for the segment {@code name}, but does not wait to confirm ownership. The result is durable and includes all that
     * this instance has acknowledged, but a fenced owner may report an outdated one.
     */
    CompletableFuture<AttributeScan> scanUnconfirmedAttributes(String name, AttributeRange range, int limit);

    /** Caches what {@link #open} will read, while the old owner still serves. Writes nothing; may be repeated. */
    CompletableFuture<Void> prefetch(TakeoverHint hint);

    /**
     * Takes the container over. While it is {@link ContainerStatus.State#DAMAGED}, the result stays incomplete and requests
     * are refused. On any other failure the instance terminates, and {@link #getTermination()} has the reason.
     */
    CompletableFuture<ContainerStatus> open(TakeoverHint hint);

    /**
     * Returns the offer for {@link #handOffTo} of the instance that owns {@code ownerEpoch}. It follows any prefetch, and
     * waits while the bucket of the next epoch record is down.
     */
    CompletableFuture<HandoffOffer> createOffer(long ownerEpoch);

    /**
     * Finishes the operations that have a log slot, creates the next epoch for the instance that made {@code offer}, and
     * terminates. The result is empty if this instance had no epoch to hand off.
     */
    CompletableFuture<Optional<HandoffGrant>> handOffTo(HandoffOffer offer);

    /** Like {@link #open}, but needs no takeover if {@code grant} answers this instance's latest offer. */
    CompletableFuture<ContainerStatus> acceptHandoff(HandoffGrant grant);

    /** Finishes the operations that have a log slot, seals the epoch, terminates and returns the successor's hint. */
    CompletableFuture<TakeoverHint> handOff();

    /** Terminates in any state without a store request, and fails all pending requests. Idempotent. */
    void close();

    /** Returns a future that completes normally when this instance has stopped. */
    CompletableFuture<Termination> getTermination();

    ContainerStatus getStatus();

    /** Returns the state of {@link #getStatus}, at a fraction of its cost. */
    ContainerStatus.State getState();

    /** Returns the damage of {@link #getStatus}, at a fraction of its cost. */
    Damage getDamage();

    /** Returns a receipt of everything that this instance has acknowledged or returned, unless it has never served. */
    Optional<CommitReceipt> getReceipt();

    /**
     * Checks that the container has the commits of {@code receipts}, and fails with {@link ErrorCode#COMMIT_LOST} otherwise. It
     * fails with {@link ErrorCode#UNAVAILABLE} while the records of their epochs cannot be read.
     *
     * @param forMutation whether a damaged container answers as it does for a mutation
     */
    CompletableFuture<Void> verifyReceipts(List<CommitReceipt> receipts, boolean forMutation);

    /** Moves everything committed before this call from the log into chunks and tables. */
    CompletableFuture<Void> checkpointNow();

    /** Checkpoints, then moves every retained byte from packs into segment chunks. */
    CompletableFuture<Void> compactNow();

    /** Checkpoints, then marks and deletes all garbage. */
    CompletableFuture<Void> collectNow();

    /** Lists the keys of all epochs from {@code minimumEpoch}, then marks and deletes the orphans. */
    default CompletableFuture<Void> auditNow(long minimumEpoch) {
        return auditNow(minimumEpoch, 0);
    }

    /** Like {@link #auditNow(long)}, but waits for the audit that any owner began with {@code token}, unless that is 0. */
    CompletableFuture<Void> auditNow(long minimumEpoch, long token);

    SegmentImports getImports();

    PinStore getPins();

    RuleStore getRules();

    RemovalStore getRemovals();

    /** Pauses or resumes truncation by retention policies. The setting ends with this instance. */
    CompletableFuture<Void> setRetentionPaused(boolean paused);

    /**
     * Waits for the truncations that retention has submitted, and then confirms ownership. If a pause was stored before the call,
     * no truncation by retention commits afterwards, in this or any later epoch.
     */
    CompletableFuture<Void> awaitRetentionTruncations();

    /**
     * Returns a view whose segment requests fail with {@code ACCESS_DENIED} outside {@code scope}. Views of one instance
     * with equal scopes are equal.
     */
    Container withScope(NameScope scope);

    /** Returns a view whose reads count toward the fair share of {@code tenant}. See {@link MemoryBudget}. */
    Container withTenant(String tenant);

    /** Returns a view whose long scans fail with {@code OVERLOADED} once {@code isCancelled} holds, so that they delay no others. */
    Container withCancellation(BooleanSupplier isCancelled);
}
