package io.epochstore.core.container;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.log.EpochLog;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.write.checkpoint.VersionSet;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Parallel;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Confirms stored log slots by the fences, which a contender creates before any seal. Thread-safe. */
record LogConfirmer(EpochContext context, VersionSet versions) {
    /** Leaves a record the time of 8 commits, before a log of one copy waits for it. */
    private static final int RECORD_INTERVAL = Format.LOG_WINDOW - 8;

    /** See {@link EpochLog.Source#confirmSlots}. */
    CompletableFuture<Void> confirmSlots(long endOffset) {
        JournalState journal = context.journal().getState();
        if (journal.placement().logBuckets().size() > 1) {
            // A contender may hear only from the bucket that lacks a slot and from one that has lost it.
            return versions.commitLog(endOffset);
        }
        CompletableFuture<Void> unfenced =
                RequestClass.APPEND.call(() -> context.getScheduler().forkAction("confirm-log", this::throwIfFenced));
        // A contender reads one window above the journal's offset at least, and so finds any committed slot above lost
        // ones.
        return endOffset > journal.committedLogOffset() + Format.LOG_WINDOW
                ? unfenced.thenCompose(_ -> versions.commitLog(endOffset))
                : unfenced;
    }

    /** Periodically records in the journal, without waiting, that all slots below {@code endOffset} have committed. */
    void recordCommit(long endOffset) {
        if (endOffset % RECORD_INTERVAL == 0
                && endOffset > context.journal().getState().committedLogOffset()) {
            context.executeAfter(versions.commitLog(endOffset), _ -> {});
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
