package io.epochstore.core.container;

import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.write.checkpoint.Checkpointer;
import io.epochstore.objectstore.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The checkpoint that precedes the planned end of an epoch whose memory may hold the last copy of its live log. A successor
 * gets no payloads, so the loss of one log bucket would otherwise lose them. Confined to the container's executor.
 */
final class HandoffCheckpoint {
    /** How long a probe's result applies to rejected PUTs. It covers the delay before the next attempt of each. */
    private static final Duration PROBE_VALIDITY =
            RetryPolicy.UNLIMITED.maxDelay().multipliedBy(2);

    private final EpochContext context;
    private final CommittedState state;
    private final Checkpointer checkpointer;

    /** The waits that neither their checkpoint nor a waiver has ended. */
    private final List<CompletableFuture<Void>> waits = new ArrayList<>();

    private boolean probeRunning;
    private volatile boolean isProbeRequested;
    private volatile OptionalLong logFoundNanos = OptionalLong.empty();

    HandoffCheckpoint(EpochContext context, CommittedState state, Checkpointer checkpointer) {
        this.context = context;
        this.state = state;
        this.checkpointer = checkpointer;
    }

    /**
     * Returns whether the live log must be in the tables before the epoch ends. A log that shares the journal's bucket gains
     * nothing, and a record for an unreachable journal would keep the epoch from ending.
     */
    boolean isRequired() {
        BucketDirectory buckets = context.store().buckets();
        EpochPlacement placement = context.journal().getState().placement();
        return !placement.logBuckets().contains(placement.journalBucket())
                && !placement.isJournalRetired(buckets)
                && (context.mayBeLogLost()
                        || (placement.logBuckets().size() == 1 && buckets.isReachable(placement.journalBucket())));
    }

    /**
     * Returns whether possibly only a checkpoint by this owner can save its live log. The loss of a bucket is noticed late, and that of its
     * objects never, so this requests a probe, and holds until one has found the log. Thread-safe.
     */
    boolean holdsLastLogCopy() {
        if (!isRequired() || state.getSnapshot().log().isEmpty()) {
            return false;
        }
        long nowNanos = context.environment().clock().nanoTime();
        boolean isLogFound =
                logFoundNanos.stream().anyMatch(foundNanos -> nowNanos - foundNanos < PROBE_VALIDITY.toNanos());
        isProbeRequested = !isLogFound;
        return !isLogFound || context.mayBeLogLost();
    }

    /** Completes when everything committed before this call is in the tables, or that is waived. */
    CompletableFuture<Void> checkpointIfRequired() {
        if (!isRequired()) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<Void> wait = checkpointer.checkpointNow().copy();
        waits.add(wait);
        return wait;
    }

    boolean isWaiting() {
        return !waits.isEmpty() && !waits.getLast().isDone();
    }

    /** Call it periodically. A container whose checkpoints stall must still move, once a read has shown that its log is stored. */
    void reviewWaits() {
        waits.removeIf(CompletableFuture::isDone);
        if (!waits.isEmpty() && !isRequired()) {
            endWaits();
        }
        boolean isWaivable = !waits.isEmpty() && checkpointer.isLate();
        if ((isWaivable || isProbeRequested) && !probeRunning && !context.mayBeLogLost()) {
            probeRunning = true;
            isProbeRequested = false;
            List<LogKey> slots = listOutermostSlots();
            context.startTask("probe-log", () -> slots.stream().allMatch(context::probeKey), isStored -> {
                probeRunning = false;
                if (isStored) {
                    logFoundNanos =
                            OptionalLong.of(context.environment().clock().nanoTime());
                }
                if (isStored && isWaivable) {
                    endWaits();
                }
            });
        }
    }

    /** An emptied bucket lacks the oldest slot, and a restored one the newest. An inherited chunk has no copy in memory. */
    private List<LogKey> listOutermostSlots() {
        List<LogKey> slots = state.getSnapshot().log().stream()
                .map(chunk -> chunk.getHeader().key())
                .filter(key -> key.epoch() == context.epoch())
                .map(key ->
                        context.journal().getState().listLogCopies(key.offset()).getFirst())
                .toList();
        return slots.size() <= 2 ? slots : List.of(slots.getFirst(), slots.getLast());
    }

    void endWaits() {
        List<CompletableFuture<Void>> ended = List.copyOf(waits);
        waits.clear();
        ended.forEach(wait -> wait.complete(null));
    }
}
