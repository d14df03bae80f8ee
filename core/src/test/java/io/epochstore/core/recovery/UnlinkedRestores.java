package io.epochstore.core.recovery;

import io.epochstore.core.format.layout.ContainerStore;
import java.util.List;

/** Writes the first epoch record of a restore as format 8 did. */
public final class UnlinkedRestores {
    private UnlinkedRestores() {}

    /** Replaces the record of {@code firstEpoch} with one that has no {@link AncestorLink}. */
    public static void removeAncestorLinks(ContainerStore store, long firstEpoch) {
        EpochRecord first = EpochRecord.read(store, firstEpoch).orElseThrow();
        HistoryLink link = first.historyLink();
        var _ = store.objects().delete(List.of(first.getKey().format()));
        new EpochRecord(
                        first.ownerId(),
                        first.attemptId(),
                        first.previousJournalEnd(),
                        first.previousLogEnd(),
                        first.snapshot(),
                        first.permanentSlots(),
                        first.reservedUntilMillis(),
                        first.repairedLogEnd(),
                        first.lastSkippedEpoch(),
                        new HistoryLink(
                                link.nextFirstEpoch(),
                                link.parentEpoch(),
                                link.renewsAllIds(),
                                link.forkedSegmentIds(),
                                link.forkLengths(),
                                link.inheritance()
                                        .map(stored -> new Inheritance(
                                                stored.history(),
                                                stored.isImport(),
                                                stored.offsetLimits(),
                                                List.of()))),
                        first.leaseDuration())
                .create(store);
    }
}
