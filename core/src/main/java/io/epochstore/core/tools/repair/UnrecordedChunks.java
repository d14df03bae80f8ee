package io.epochstore.core.tools.repair;

import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.CheckpointRange;
import io.epochstore.core.format.metadata.RowCodec;
import io.epochstore.core.format.table.SalvagedChunk;
import io.epochstore.core.recovery.CollectedJournal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The stored chunks of the latest epoch whose intents follow the end of its journal. Either the last records are lost, or the
 * journal is from an older backup than these chunks.
 *
 * @param journalEnd the slot after the last stored record
 */
record UnrecordedChunks(SystemChunkKey journalEnd, List<ChunkKey> keys) {
    /** Lists the chunks before the journal, since the owner may still write. Blocks. */
    static UnrecordedChunks findInLatestEpoch(RepairContext context) {
        long epoch = JournalSalvage.findLatestEpoch(context);
        List<ChunkKey> storedKeys = new ArrayList<>();
        context.listKeys(ChunkKey.formatEpochPrefix(context.getContainerId(), epoch), (key, _) -> storedKeys.add(key));
        SurvivingSlots<JournalRecord> journal = SurvivingSlots.listJournal(context, epoch);
        long endOffset = JournalState.FIRST_SLOT;
        for (long offset : journal.getStoredOffsets().reversed()) {
            journal.readSlots(List.of(offset));
            if (!journal.getSeals().contains(offset)) {
                endOffset = offset + 1;
                break;
            }
        }
        var intents = new JournalIntents(context, epoch, endOffset);
        // An epoch without a record has had no owner, and a successor collects the journal.
        return new UnrecordedChunks(
                journal.getKey(endOffset),
                endOffset == JournalState.FIRST_SLOT
                                || !intents.isComplete()
                                || context.getStore().isSuperseded(epoch)
                        ? List.of()
                        : storedKeys.stream().filter(intents::followsEnd).toList());
    }

    /**
     * Returns {@code journalEnd} if a rebuild should treat it as lost. That needs a {@link CollectedJournal}, or else a proof in the
     * journal's bucket, since another may be from a later backup. It also excludes a merge, whose lost output would leave no gap
     * between the {@link CheckpointRange}s. Blocks.
     */
    Optional<ChunkKey> findLostRecord(ContainerStore store) {
        int journalBucket = store.buckets().locate(journalEnd.format());
        boolean lost = journalEnd.offset() == JournalState.FIRST_SLOT + 1
                ? !keys.isEmpty()
                : keys.stream().anyMatch(key -> store.buckets().locate(key.format()) == journalBucket)
                        && keys.stream()
                                .allMatch(key -> !(key instanceof TableKey table) || isCheckpoint(store, table));
        return lost ? Optional.of(journalEnd) : Optional.empty();
    }

    private static boolean isCheckpoint(ContainerStore store, TableKey key) {
        try {
            return CheckpointRange.findIn(
                                    SalvagedChunk.read(store, key, new byte[0]).iterateRows(),
                                    new RowCodec(store.containerId()))
                            .startPosition()
                    > 0;
        } catch (CorruptObjectException _) {
            return false;
        }
    }
}
