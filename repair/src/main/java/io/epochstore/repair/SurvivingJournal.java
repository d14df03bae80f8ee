package io.epochstore.repair;

import com.google.common.collect.Lists;
import io.epochstore.core.format.journal.InheritedChunks;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalProgress;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.ProgressKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.recovery.EpochRecord;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Seals the journals of the last epochs, and finds the latest version that the surviving records prove. Immutable.
 *
 * <p>Each record repeats the edits of its predecessor, and slot 1 repeats the epoch record's chunks, so the loss of one object
 * changes nothing. From format 11, the last record alone lists the live chunks. After a greater loss the result is an older version, and
 * no later edit is guessed.
 */
final class SurvivingJournal {
    private final RepairContext context;
    private final Ancestry ancestry;

    private final Set<Long> epochs = new TreeSet<>();
    private final JournalState version;
    private final boolean hasTableList;
    private Optional<ChunkKey> lossCause = Optional.empty();

    /** Blocks. Afterwards no owner can mark another chunk. */
    SurvivingJournal(RepairContext context, Ancestry ancestry, Inventory inventory) {
        this.context = context;
        this.ancestry = ancestry;
        Optional<JournalState> proved = Optional.empty();
        for (long epoch = ancestry.getLatestEpoch(); proved.isEmpty() && epoch >= ancestry.getFirstEpoch(); epoch--) {
            proved = recoverEpoch(epoch, inventory);
        }
        hasTableList = proved.isPresent();
        version = proved.orElseGet(() -> createEmptyVersion(ancestry.getFirstEpoch()));
        if (!hasTableList) {
            lossCause = lossCause.or(() -> Optional.of(new EpochKey(context.getContainerId(), version.epoch())));
        }
    }

    JournalState getVersion() {
        return version;
    }

    /** Returns false if no version of the current history survives, so that {@link #getVersion} lists no chunk. */
    boolean hasTableList() {
        return hasTableList;
    }

    /** Returns a lost record, if later versions than {@link #getVersion} may have had an effect. */
    Optional<ChunkKey> findLossCause() {
        return lossCause;
    }

    /** Returns the epoch of {@link #getVersion} and all later ones, in ascending order. */
    Set<Long> getEpochs() {
        return epochs;
    }

    /** Returns empty if no version of {@code epoch} survives. */
    private Optional<JournalState> recoverEpoch(long epoch, Inventory inventory) {
        Optional<EpochRecord> epochRecord =
                ancestry.findRecord(epoch).filter(found -> !context.isDamaged(found.getKey()));
        if (epochRecord.filter(EpochRecord::isSkipped).isPresent()) {
            return epochRecord.map(EpochRecord::snapshot);
        }
        var recordKey = new EpochKey(context.getContainerId(), epoch);
        if (epochRecord.isEmpty() && !ancestry.isTerminal(epoch)) {
            context.verifyEpochRecord(epoch);
        }
        SurvivingSlots<JournalRecord> slots = SurvivingSlots.listJournal(context, epoch);
        epochs.add(epoch);
        long endOffset = sealJournal(epoch, slots);
        Optional<JournalState> proved = findLatestSnapshot(slots, endOffset)
                .or(() -> epochRecord.map(EpochRecord::snapshot))
                .or(() -> restoreFirstVersion(epoch, slots))
                .map(snapshot -> replayDeltas(snapshot, slots));
        proved = skipLostRecords(epoch, proved, slots, endOffset);
        if (proved.isEmpty()) {
            // A claimant writes nothing before journal slot 1, so an epoch without a trace has changed nothing.
            if (endOffset > JournalState.FIRST_SLOT || inventory.hasOwnerChunk(epoch)) {
                lossCause = lossCause.or(() -> Optional.of(recordKey));
            }
        } else if (!isLatest(proved.get(), slots, endOffset, epochRecord)) {
            SystemChunkKey lostKey = slots.getKey(proved.get().offset() + 1);
            context.addDamage(CorruptObjectException.forMissingObject(lostKey, "the slot was committed"));
            lossCause = lossCause.or(() -> Optional.of(lostKey));
        }
        return proved;
    }

    /** Continues {@code replayed} with the live chunks that the last surviving delta repeats, if that follows it. */
    private Optional<JournalState> skipLostRecords(
            long epoch, Optional<JournalState> replayed, SurvivingSlots<JournalRecord> slots, long endOffset) {
        long replayedOffset = replayed.map(JournalState::offset).orElse(0L);
        for (long offset : slots.getStoredOffsets().headSet(endOffset, false).descendingSet()) {
            Optional<JournalEdit.RepeatLiveChunks> live =
                    findDelta(slots, offset).flatMap(JournalRecord.Delta::findLiveChunks);
            if (offset > replayedOffset && live.isPresent()) {
                return Optional.of(
                        live.get().restoreVersion(replayed.orElseGet(() -> createEmptyVersion(epoch)), offset));
            }
        }
        return replayed;
    }

    /** Nothing depends on the last record, since an owner acts on its marks only after the next one has committed. */
    private static boolean isLatest(
            JournalState proved,
            SurvivingSlots<JournalRecord> slots,
            long endOffset,
            Optional<EpochRecord> epochRecord) {
        long lastOffset = endOffset - 1;
        return proved.offset() == lastOffset
                || (proved.offset() == lastOffset - 1
                        && (slots.isWritten(lastOffset) || slots.isSealedByOwner())
                        && epochRecord
                                .filter(EpochRecord::mayDependOnLastJournalRecord)
                                .isEmpty());
    }

    /** Returns the slot after the last one that is stored, proved or reported. A lost slot below it stays free. */
    private long sealJournal(long epoch, SurvivingSlots<JournalRecord> slots) {
        reportProgressMarkers(epoch, slots);
        for (List<Long> offsets :
                Lists.partition(List.copyOf(slots.getStoredOffsets().reversed()), Format.SNAPSHOT_INTERVAL)) {
            if (offsets.getFirst() >= slots.getTailOffset()) {
                slots.readSlots(offsets);
            }
        }
        if (context.getStore()
                .buckets()
                .getRecord()
                .isRetired(slots.getKey(JournalState.FIRST_SLOT + 1).bucket())) {
            slots.reportLostTail(JournalState.FIRST_SLOT + 1);
        }
        long endOffset;
        do {
            endOffset = Math.max(JournalState.FIRST_SLOT, slots.getTailOffset());
        } while (!LongStream.range(endOffset, endOffset + JournalState.SEAL_COUNT)
                .allMatch(slots::trySeal));
        // The first slot excludes a second claimant, so it must be occupied.
        var _ = slots.trySeal(JournalState.FIRST_SLOT);
        return endOffset;
    }

    /** An owner creates a marker before the record with its number, while the previous record may still be in flight. */
    private void reportProgressMarkers(long epoch, SurvivingSlots<JournalRecord> slots) {
        int bucket = slots.getKey(JournalState.FIRST_SLOT + 1).bucket();
        context.listSiblingKeys(new ProgressKey(context.getContainerId(), epoch, 0, bucket), (key, _) -> {
            if (key instanceof ProgressKey marker && marker.offset() > 0) {
                slots.reportCommittedSlots(marker.offset() * JournalProgress.INTERVAL - 1);
            }
        });
    }

    private static Optional<JournalState> findLatestSnapshot(SurvivingSlots<JournalRecord> slots, long endOffset) {
        long limitOffset = endOffset;
        while (limitOffset > JournalState.FIRST_SLOT) {
            long offset = (limitOffset - 1) / Format.SNAPSHOT_INTERVAL * Format.SNAPSHOT_INTERVAL;
            slots.readSlots(List.copyOf(slots.getStoredOffsets().subSet(offset, limitOffset)));
            if (slots.findContent(offset).orElse(null) instanceof JournalRecord.Snapshot(JournalState snapshot)) {
                return Optional.of(snapshot);
            }
            limitOffset = offset;
        }
        return Optional.empty();
    }

    private Optional<JournalState> restoreFirstVersion(long epoch, SurvivingSlots<JournalRecord> slots) {
        return epoch == Format.FIRST_EPOCH
                ? Optional.of(createEmptyVersion(epoch))
                : findEdits(slots, JournalState.FIRST_SLOT)
                        .flatMap(edits -> InheritedChunks.restoreFirstVersion(context.getContainerId(), epoch, edits));
    }

    private JournalState createEmptyVersion(long epoch) {
        return new JournalState(context.getContainerId(), epoch, 0, List.of(), List.of(), 0, List.of(), List.of())
                .withPlacement(SurvivingPlacement.findPlacement(context, epoch));
    }

    private JournalState replayDeltas(JournalState snapshot, SurvivingSlots<JournalRecord> slots) {
        JournalState state = snapshot;
        while (true) {
            Optional<List<JournalEdit>> edits = findEdits(slots, state.offset() + 1);
            if (edits.isEmpty()) {
                return state;
            }
            try {
                state = state.applyEdits(edits.get(), context.getTimeMillis());
            } catch (IllegalArgumentException inapplicable) {
                context.addDamage(new CorruptObjectException(
                        slots.getKey(state.offset() + 1), "the delta does not apply: " + inapplicable.getMessage()));
                return state;
            }
        }
    }

    /** Returns the edits of the record at {@code offset}, from that record or from its successor. */
    private static Optional<List<JournalEdit>> findEdits(SurvivingSlots<JournalRecord> slots, long offset) {
        return findDelta(slots, offset)
                .map(JournalRecord.Delta::edits)
                .or(() -> findDelta(slots, offset + 1).flatMap(JournalRecord.Delta::findPreviousEdits));
    }

    private static Optional<JournalRecord.Delta> findDelta(SurvivingSlots<JournalRecord> slots, long offset) {
        return slots.findContent(offset).orElse(null) instanceof JournalRecord.Delta delta
                ? Optional.of(delta)
                : Optional.empty();
    }
}
