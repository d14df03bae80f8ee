package io.epochstore.core.write.commit;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.WitnessResult;
import io.epochstore.core.format.log.EpochLog;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.witness.ContainerWitness;
import io.epochstore.core.witness.SuccessorProbe;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What the commit of a log slot needs outside the log: the fences, the journal and the witness. Thread-safe.
 *
 * @param leaseDuration see {@link EpochLog.Source#getLeaseDuration}
 * @param commitInJournal see {@link EpochLog.Source#commitInJournal}
 */
public record CommitProtocol(
        EpochContext context,
        UUID attemptId,
        Duration leaseDuration,
        ContainerWitness witness,
        Function<List<JournalEdit>, CompletableFuture<Void>> commitInJournal) {
    /** An epoch with one log copy reads both fences, since the store may lose one together with the log's seal. */
    List<FenceKey> listFences(int bucket) {
        JournalState journal = context.journal().getFirstVersion();
        List<LogKey> copies = journal.listLogCopies(0);
        FenceKey logFence = FenceKey.ofLog(copies.getFirst().inBucket(bucket));
        return copies.size() == 1 ? List.of(journal.getJournalFence(), logFence) : List.of(logFence);
    }

    /** See {@link EpochLog.Source#witnessSlots}. */
    CompletableFuture<WitnessResult> witnessSlots(long endOffset) {
        return recordPosition(endOffset).thenCompose(this::probeSuccessorIfRequired);
    }

    /** Confirms that the witness has no revocation of this epoch and no later claim, whose record the store may have lost. */
    public CompletableFuture<WitnessResult> witnessClaim() {
        return recordPosition(0);
    }

    private CompletableFuture<WitnessResult> recordPosition(long endOffset) {
        return witness.recordPosition(new TakeoverHint(context.epoch(), 0, endOffset, attemptId));
    }

    private CompletableFuture<WitnessResult> probeSuccessorIfRequired(WitnessResult result) {
        JournalState journal = context.journal().getFirstVersion();
        // A single copy that the witness lacks waits for a journal record, which has its own probe.
        boolean isUnwitnessed = result == WitnessResult.UNAVAILABLE
                && journal.placement().logBuckets().size() > 1;
        if (!isUnwitnessed && !SuccessorProbe.mayBeRepaired(context.store(), journal, witness)) {
            return CompletableFuture.completedFuture(result);
        }
        return context.getScheduler().fork("probe-successor", () -> {
            SuccessorProbe.throwIfSuperseded(context.store(), context.getScheduler(), context.epoch(), witness);
            return result;
        });
    }
}
