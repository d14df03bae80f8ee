package io.epochstore.core.container;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.core.format.log.EpochLog;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.write.checkpoint.VersionSet;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Parallel;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Confirms stored log slots by the fences, which a contender creates before any seal. Thread-safe. */
record LogConfirmer(EpochContext context, VersionSet versions) {
    /** See {@link EpochLog.Source#confirmSlots}. */
    CompletableFuture<Void> confirmSlots(long endOffset) {
        // A contender may hear only from the bucket that lacks a slot and from one that has lost it.
        return context.journal().getState().placement().logBuckets().size() > 1
                ? versions.commitLog(endOffset)
                : RequestClass.APPEND.call(() -> context.getScheduler().forkAction("confirm-log", this::throwIfFenced));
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
