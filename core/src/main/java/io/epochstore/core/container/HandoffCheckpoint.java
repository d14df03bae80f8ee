package io.epochstore.core.container;

import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.write.checkpoint.Checkpointer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The checkpoint that precedes the planned end of an epoch whose memory may hold the last copy of its live log. A successor
 * gets no payloads, so the loss of one log bucket would otherwise lose them. Confined to the container's executor.
 */
final class HandoffCheckpoint {
    private final EpochContext context;
    private final CommittedState state;
    private final Checkpointer checkpointer;

    /** The waits that neither their checkpoint nor a waiver has ended. */
    private final List<CompletableFuture<Void>> waits = new ArrayList<>();

    private boolean probeRunning;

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

    /** Returns whether only a checkpoint by this owner can save its live log. Thread-safe. */
    boolean holdsLastLogCopy() {
        return context.mayBeLogLost()
                && isRequired()
                && !state.getSnapshot().log().isEmpty();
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

    /** Call it periodically. A container whose checkpoints stall must still move, once a read has shown that its log is stored. */
    void reviewWaits() {
        waits.removeIf(CompletableFuture::isDone);
        if (waits.isEmpty()) {
            return;
        }
        if (!isRequired()) {
            endWaits();
        } else if (checkpointer.isLate() && !probeRunning && !context.mayBeLogLost()) {
            probeRunning = true;
            List<LiveChunk> log = state.getSnapshot().log();
            // An inherited chunk has no copy in memory.
            Optional<LogKey> lastSlot = log.reversed().stream()
                    .map(chunk -> chunk.getHeader().key())
                    .filter(key -> key.epoch() == context.epoch())
                    .findFirst()
                    .map(key -> context.journal()
                            .getState()
                            .listLogCopies(key.offset())
                            .getFirst());
            context.startTask("probe-log", () -> lastSlot.map(context::probeKey).orElse(true), isStored -> {
                probeRunning = false;
                if (isStored) {
                    endWaits();
                }
            });
        }
    }

    void endWaits() {
        List<CompletableFuture<Void>> ended = List.copyOf(waits);
        waits.clear();
        ended.forEach(wait -> wait.complete(null));
    }
}
