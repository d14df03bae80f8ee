package io.epochstore.core.container;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.JournalWriter;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.log.EpochLog;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.write.checkpoint.VersionSet;
import io.epochstore.objectstore.scheduler.RequestClass;
import java.util.concurrent.CompletableFuture;

/**
 * Confirms stored log slots by the journal, which a contender seals before the log. The loss of a log seal therefore lets no
 * fenced owner commit. Thread-safe.
 */
record LogConfirmer(EpochContext context, VersionSet versions) {
    /** See {@link EpochLog.Source#confirmSlots}. */
    CompletableFuture<Void> confirmSlots(long endOffset) {
        // A contender may hear only from the bucket that lacks a slot and from one that has lost it.
        return context.journal().getState().placement().logBuckets().size() > 1
                ? versions.commitLog(endOffset)
                : RequestClass.APPEND.call(
                        () -> context.getScheduler().forkAction("confirm-log", this::throwIfJournalIsSealed));
    }

    /**
     * One record at most is in flight, so a journal that was sealed before this call has one of its two seals in the second slot
     * after the last committed record. Blocks.
     */
    private void throwIfJournalIsSealed() {
        JournalWriter journal = context.journal();
        while (true) {
            long offset = journal.getState().offset();
            JournalKey key = journal.getFirstVersion().getJournalKey(offset + JournalState.SEAL_COUNT);
            if (!context.probeKey(key)) {
                return;
            }
            long laterOffset = journal.getState().offset();
            if (laterOffset == offset) {
                throw new FencedException(key, "the slot is sealed");
            }
            if (laterOffset >= key.offset()) {
                return;
            }
        }
    }
}
