package io.epochstore.core.recovery;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.EpochEnd;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.runtime.Environment;
import java.util.List;
import java.util.UUID;

/** Writes the epoch records with which nodes of formats 4 and 5 accepted a restore. */
public final class SkippedEpochs {
    private SkippedEpochs() {}

    /** Seals the latest epoch, and skips the next ones up to {@code lastSkippedEpoch}. Then claims one more, if {@code completes}. */
    public static void skipEpochs(
            ContainerStore store, Environment environment, long lastSkippedEpoch, boolean completes) {
        long firstEpoch = new Takeover(store, environment)
                .claim("old", TakeoverHint.NONE)
                .journal()
                .epoch();
        EpochRecord next = EpochRecord.read(store, firstEpoch).orElseThrow();
        var _ = store.objects().delete(List.of(new EpochKey(store.containerId(), firstEpoch).format()));
        while (next.snapshot().epoch() <= lastSkippedEpoch) {
            markSkipped(next, lastSkippedEpoch).create(store);
            JournalState skipped = next.snapshot();
            next = EpochRecord.buildSuccessor(
                    store,
                    environment.scheduler(),
                    "old",
                    new UUID(7, skipped.epoch()),
                    skipped,
                    EpochEnd.ofStoppedOwner(skipped, 0),
                    0);
        }
        if (completes) {
            next.create(store);
        }
    }

    static EpochRecord markSkipped(EpochRecord original, long lastSkippedEpoch) {
        return new EpochRecord(
                original.ownerId(),
                original.attemptId(),
                original.previousJournalEnd(),
                original.previousLogEnd(),
                original.snapshot(),
                original.permanentSlots(),
                original.reservedUntilMillis(),
                original.repairedLogEnd(),
                lastSkippedEpoch,
                original.historyLink(),
                original.leaseDuration());
    }
}
