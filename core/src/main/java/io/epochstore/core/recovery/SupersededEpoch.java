package io.epochstore.core.recovery;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.layout.BucketBehindException;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.ObjectKind;
import io.epochstore.core.format.layout.SystemChunkKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An epoch that has ended, as the record of its successor describes it. That successor may have been claimed without the
 * cluster's committed position: by a repair, or by another cluster on a copy of the store. Methods that use the store block.
 */
public record SupersededEpoch(ContainerStore store, EpochRecord successor) {
    /** Returns empty if the record after {@code epoch}, which must have been created, is damaged. */
    public static Optional<SupersededEpoch> read(ContainerStore store, long epoch) {
        return EpochRecord.readUnlessDamaged(store, epoch + 1).map(successor -> new SupersededEpoch(store, successor));
    }

    /**
     * Returns whether {@code slot} ends this epoch's log, only repairs have followed up to {@code latestEpoch}, and none has
     * sealed the segments. If the slot was lost, a further repair can still prevent the reuse of its offsets.
     */
    public boolean isRepairableLogEnd(LogKey slot, long latestEpoch) {
        if (slot.offset() != successor.getAccountedLogEnd()) {
            return false;
        }
        List<EpochRecord> repairs = readFollowingRepairs(latestEpoch);
        return !repairs.isEmpty() && repairs.getLast().snapshot().epoch() == latestEpoch && !hasSealedSegments(repairs);
    }

    /**
     * Returns the first seal of the journal and of the log, if a slot above them can prove a loss. A handoff has none, since the
     * owner itself stated the ends. Before a skipped epoch, the operator has accepted that those slots are discarded.
     */
    public List<SystemChunkKey> listSealedEnds() {
        if (successor.isSkipped()) {
            return List.of();
        }
        return Stream.of(ObjectKind.JOURNAL, ObjectKind.LOG)
                .flatMap(kind -> successor.getPermanentSeals().stream()
                        .filter(seal -> seal.kind() == kind && seal.epoch() == getEpoch())
                        .limit(1))
                .toList();
    }

    /**
     * Throws {@link BucketBehindException} if this epoch ends below the offsets of {@code committed}, unless a repair has
     * made that loss safe.
     */
    void verifyEnds(TakeoverHint committed, long latestEpoch) {
        long logEnd = successor.getAccountedLogEnd();
        if (logEnd < committed.logOffset() && !hasSealedSegments(readFollowingRepairs(latestEpoch))) {
            throw newBehindException(
                    new LogKey(
                            store.containerId(),
                            getEpoch(),
                            logEnd,
                            readPlacement().logBuckets().getFirst()),
                    committed.logOffset());
        }
        // A repair loses nothing with a journal record.
        if (successor.previousJournalEnd() < committed.getRequiredJournalEnd()
                && readFollowingRepairs(latestEpoch).stream()
                        .allMatch(repair -> repair.repairedLogEnd().isEmpty())) {
            throw newBehindException(
                    readPlacement().getJournalKey(store.containerId(), getEpoch(), successor.previousJournalEnd()),
                    committed.getRequiredJournalEnd());
        }
    }

    private long getEpoch() {
        return successor.snapshot().epoch() - 1;
    }

    private EpochPlacement readPlacement() {
        return EpochRecord.readUnlessDamaged(store, getEpoch())
                .orElse(successor)
                .snapshot()
                .placement();
    }

    /** Returns the records from the successor on, up to the first that no repair created. */
    private List<EpochRecord> readFollowingRepairs(long latestEpoch) {
        List<EpochRecord> repairs = new ArrayList<>();
        Optional<EpochRecord> next = Optional.of(successor);
        while (next.isPresent() && next.get().isCreatedByRepair()) {
            repairs.add(next.get());
            long epoch = next.get().snapshot().epoch();
            next = epoch < latestEpoch ? EpochRecord.readUnlessDamaged(store, epoch + 1) : Optional.empty();
        }
        return repairs;
    }

    private static boolean hasSealedSegments(List<EpochRecord> repairs) {
        return repairs.stream().anyMatch(repair -> repair.getAccountedLogEnd() == EpochRecord.ALL_SLOTS);
    }

    private BucketBehindException newBehindException(SystemChunkKey end, long reportedOffset) {
        return new BucketBehindException(
                end,
                "the owner reported that all slots below %d were committed, but %s ends them at %d"
                        .formatted(reportedOffset, successor.getKey(), end.offset()));
    }
}
