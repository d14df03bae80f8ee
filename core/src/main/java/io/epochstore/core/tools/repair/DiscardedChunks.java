package io.epochstore.core.tools.repair;

import com.google.common.collect.Sets;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.recovery.CollectedJournal;
import io.epochstore.core.recovery.EpochRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The chunks that a restored epoch wrote after the backup of its journal, which therefore has no intent for them, and those of
 * its discarded successors. They may hold bytes beyond the restored length of a segment, whose offsets or id a later epoch reuses. Thread-safe.
 */
final class DiscardedChunks {
    private final RepairContext context;
    private final RestorePoints restorePoints;
    private final Set<ChunkKey> damagedKeys;
    private final boolean hasLoggedOperation;
    private final boolean hasLostRow;

    /** If the takeover after a restore found damage, it has not skipped the successor of this epoch. */
    private final long fencedEpoch;

    /** Omits an epoch whose journal is incomplete. */
    private final Map<Long, Set<ChunkKey>> intentsByEpoch = new HashMap<>();

    /** Reads the journals of the restored epochs if {@code tables} have lost a row. Otherwise the rows decide. Blocks. */
    DiscardedChunks(
            RepairContext context, RestorePoints restorePoints, TableSalvage tables, LogSalvage log, long fencedEpoch) {
        this.context = context;
        this.restorePoints = restorePoints;
        damagedKeys = context.getDamage().keySet();
        hasLoggedOperation = log.getEndOffset() > 0;
        this.fencedEpoch = fencedEpoch;
        hasLostRow = tables.findLossCause(new byte[0]).isPresent();
        if (hasLostRow) {
            for (EpochRecord successor : restorePoints.getRecordsThatKeepJournals()) {
                readIntents(successor)
                        .ifPresent(intents ->
                                intentsByEpoch.put(successor.snapshot().epoch() - 1, intents));
            }
        }
    }

    boolean contains(ChunkKey key) {
        Set<ChunkKey> intents = key.epoch() > fencedEpoch ? Set.of() : intentsByEpoch.get(key.epoch());
        return restorePoints.isSkipped(key.epoch())
                || (intents != null && CollectedJournal.needsIntent(key) && !intents.contains(key));
    }

    /** Adds the data chunks of each restored epoch's successor, which may have compacted bytes whose rows are lost. Blocks. */
    void addChunksOfSuccessors(Inventory inventory) {
        for (long epoch : Sets.union(intentsByEpoch.keySet(), Set.of(fencedEpoch))) {
            if (hasLostRow && !restorePoints.mayFollowAnotherRestore(epoch + 1)) {
                context.listKeys(ChunkKey.formatEpochPrefix(context.getContainerId(), epoch + 1), (key, sizeBytes) -> {
                    if ((key instanceof PackKey || key instanceof SegmentChunkKey) && contains(key)) {
                        inventory.addKey(key, sizeBytes);
                    }
                });
            }
        }
    }

    /** Returns whether every byte from after the restore has a row, so that the discarded {@code key} may supply any other. */
    boolean canFillGaps(ChunkKey key) {
        return damagedKeys.stream().allMatch(damaged -> restorePoints.canReplace(key, damaged));
    }

    /**
     * Returns whether all bytes of the discarded {@code key} must be kept. It may be the output of a compaction whose inputs and
     * rows the backups lack, and no operation has followed the restore, so its history is still the only one.
     */
    boolean isRetained(ChunkKey key) {
        return key instanceof SegmentChunkKey
                && (key.epoch() > fencedEpoch || !hasLoggedOperation)
                && !restorePoints.hasEndedLogAfter(key.epoch())
                && canFillGaps(key);
    }

    /** Returns the intents that the journal before {@code successor} has not abandoned, unless one of its records is damaged. */
    private Optional<Set<ChunkKey>> readIntents(EpochRecord successor) {
        long epoch = successor.snapshot().epoch() - 1;
        EpochPlacement placement = PlacementSalvage.findPlacement(context, epoch);
        List<JournalKey> keys = LongStream.range(JournalState.FIRST_SLOT, successor.previousJournalEnd())
                .mapToObj(offset -> placement.getJournalKey(context.getContainerId(), epoch, offset))
                .toList();
        Set<ChunkKey> intents = new HashSet<>();
        for (Optional<List<JournalEdit>> edits : context.mapInParallel(keys, this::readEdits)) {
            if (edits.isEmpty()) {
                return Optional.empty();
            }
            for (JournalEdit edit : edits.get()) {
                switch (edit) {
                    case JournalEdit.AddIntent(ChunkKey key) -> intents.add(key);
                    case JournalEdit.AbandonIntent(ChunkKey key) -> intents.remove(key);
                    default -> {}
                }
            }
        }
        return Optional.of(intents);
    }

    /** Returns empty if {@code key} is damaged. A snapshot yields one edit for each pending intent. */
    private Optional<List<JournalEdit>> readEdits(JournalKey key) {
        ContainerStore store = context.getStore();
        try {
            if (!(store.rereadOnFailure(() -> JournalRecord.readSlot(store, key))
                    instanceof Slot.Written<JournalRecord> written)) {
                return Optional.empty();
            }
            return Optional.of(
                    switch (written.content()) {
                        case JournalRecord.Delta delta -> delta.edits();
                        case JournalRecord.Snapshot(JournalState state) ->
                            state.intents().stream()
                                    .<JournalEdit>map(JournalEdit.AddIntent::new)
                                    .toList();
                    });
        } catch (CorruptObjectException failure) {
            if (failure.isRefused()) {
                throw failure;
            }
            return Optional.empty();
        }
    }
}
