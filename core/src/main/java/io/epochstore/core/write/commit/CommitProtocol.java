package io.epochstore.core.write.commit;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.log.EpochLog;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.witness.ContainerWitness;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Parallel;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * What a stored log slot needs before its acknowledgement: a confirmation by the object store, and then its position in the
 * witness. Thread-safe.
 *
 * @param commitInJournal commits a journal record which states that all log slots below its argument have committed
 */
public record CommitProtocol(
        EpochContext context,
        UUID attemptId,
        ContainerWitness witness,
        LongFunction<CompletableFuture<Void>> commitInJournal) {
    /** Leaves a record the time of 8 commits, before a log of one copy waits for it. */
    private static final int RECORD_INTERVAL = Format.LOG_WINDOW - 8;

    /** See {@link EpochLog.Source#confirmSlots}. A contender creates the fences before any seal. */
    CompletableFuture<Void> confirmSlots(long endOffset) {
        JournalState journal = context.journal().getState();
        if (journal.placement().logBuckets().size() > 1) {
            // A contender may hear only from the bucket that lacks a slot and from one that has lost it.
            return commitInJournal.apply(endOffset);
        }
        CompletableFuture<Void> unfenced =
                RequestClass.APPEND.call(() -> context.getScheduler().forkAction("confirm-log", this::throwIfFenced));
        // A contender reads at least one window above the journal's offset, and so finds a slot above lost ones.
        return endOffset > journal.committedLogOffset() + Format.LOG_WINDOW
                ? unfenced.thenCompose(_ -> commitInJournal.apply(endOffset))
                : unfenced;
    }

    /** See {@link EpochLog.Source#witnessSlots}. */
    CompletableFuture<Void> witnessSlots(long endOffset) {
        return witness.recordPosition(new TakeoverHint(context.epoch(), 0, endOffset, attemptId));
    }

    /** Confirms that the witness has no revocation of this epoch and no later claim, whose record the store may have lost. */
    public CompletableFuture<Void> witnessClaim() {
        return witnessSlots(0);
    }

    /** Periodically records in the journal, without waiting, that all slots below {@code endOffset} have committed. */
    void recordCommit(long endOffset) {
        if (endOffset % RECORD_INTERVAL == 0
                && endOffset > context.journal().getState().committedLogOffset()) {
            context.executeAfter(commitInJournal.apply(endOffset), _ -> {});
        }
    }

    /** Reads both fences of an epoch with one log copy, since the store may lose one together with the log's seal. Blocks. */
    private void throwIfFenced() {
        JournalState journal = context.journal().getFirstVersion();
        List<FenceKey> fences = List.of(
                journal.getJournalFence(),
                FenceKey.ofLog(journal.listLogCopies(0).getFirst()));
        Parallel.forEach(
                context.getScheduler(),
                "probe-fence",
                fences.size(),
                fences,
                fence -> Fences.throwIfFenced(context.store(), fence));
    }
}
