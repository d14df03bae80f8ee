package io.epochstore.core.tools.inspect;

import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.journal.LogRange;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.metadata.DamagedExtentRow;
import io.epochstore.core.read.range.ExtentReader;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.runtime.Environment;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Decides whether a container has left a log bucket for good. */
public final class RetirementCheck {
    private RetirementCheck() {}

    /**
     * Returns whether the container has live log in {@code bucket}, or may yet put some there. A contender that has not read
     * {@code recordNumber}, in which the bucket is retiring, can choose the bucket until an epoch cites that record. Blocks.
     */
    public static boolean needsBucket(ContainerInspector inspector, int bucket, int recordNumber) {
        return inspector.runQuery(version -> {
            JournalState journal = version.journal();
            return journal.placement().bucketRecordNumber() < recordNumber
                    || inheritsFrom(journal, bucket)
                    || mayInheritWithoutLastRecord(inspector.getStore(), journal, bucket)
                    || version.metadata()
                            .scanDamagedExtents()
                            .map(DamagedExtentRow::chunk)
                            .distinct()
                            .flatMap(key -> ExtentReader.listCopies(inspector.getStore(), key).stream())
                            .anyMatch(copy -> copy.bucket() == bucket);
        });
    }

    /**
     * Returns whether the latest epoch has its log in one of {@code lostBuckets}, and a takeover can still read all its live
     * log. Their retirement would then force a needless repair. Needs no answer from them. Blocks.
     */
    public static boolean canLeaveWithoutRepair(
            ContainerStore store, Environment environment, List<Integer> lostBuckets) {
        Predicate<List<Integer>> hasMajority =
                buckets -> !EpochPlacement.isMajorityLost(buckets, lostBuckets::contains);
        try {
            return new Takeover(store, environment)
                    .findLatestRecord()
                    .map(EpochRecord::snapshot)
                    .filter(state ->
                            state.inheritedLog().stream().map(LogRange::buckets).allMatch(hasMajority))
                    .map(state -> state.placement().logBuckets())
                    .filter(hasMajority)
                    .filter(buckets -> !Collections.disjoint(buckets, lostBuckets)
                            && !EpochPlacement.isLogRetired(buckets, store.buckets()))
                    .isPresent();
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    private static boolean inheritsFrom(JournalState journal, int bucket) {
        return journal.inheritedLog().stream().anyMatch(range -> range.buckets().contains(bucket));
    }

    /** Like a deletion, a retirement must not depend on the last journal record, whose loss no successor detects. */
    private static boolean mayInheritWithoutLastRecord(ContainerStore store, JournalState journal, int bucket) {
        if (journal.offset() == 0) {
            return false;
        }
        long snapshotOffset = (journal.offset() - 1) / Format.SNAPSHOT_INTERVAL * Format.SNAPSHOT_INTERVAL;
        Optional<JournalState> version =
                EpochRecord.read(store, journal.epoch()).map(EpochRecord::snapshot);
        for (long offset = Math.max(JournalState.FIRST_SLOT, snapshotOffset); offset < journal.offset(); offset++) {
            if (!(JournalRecord.readSlot(store, journal.getJournalKey(offset))
                    instanceof Slot.Written<JournalRecord> slot)) {
                return true;
            }
            version = switch (slot.content()) {
                case JournalRecord.Snapshot snapshot -> Optional.of(snapshot.state());
                case JournalRecord.Delta delta ->
                    version.map(state -> state.applyEdits(delta.edits(), delta.timeMillis()));
            };
        }
        return version.map(state -> inheritsFrom(state, bucket)).orElse(true);
    }
}
