package io.epochstore.core.tools.repair;

import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.recovery.CollectedJournal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The chunks that the surviving records of one journal name. One record adds an intent and a later one publishes it, so a
 * published chunk is unnamed only if the edits of both are unknown. Immutable.
 */
final class JournalIntents {
    private final Set<ChunkKey> namedKeys = new HashSet<>();
    private final Set<ChunkKey> abandonedKeys = new HashSet<>();

    /** For each type of key, the number of the first intent after the last record that can have published an unnamed chunk. */
    private final Map<Class<? extends ChunkKey>, Long> unnamedNumberLimits = new HashMap<>();

    private boolean complete = true;
    private boolean mayHaveUnnamedIntent;
    private boolean mayHaveUnnamedPublication;

    /** Reads the records of {@code epoch} below {@code endOffset}. Blocks. */
    JournalIntents(RepairContext context, long epoch, long endOffset) {
        EpochPlacement placement = PlacementSalvage.findPlacement(context, epoch);
        List<JournalKey> keys = LongStream.range(JournalState.FIRST_SLOT, endOffset)
                .mapToObj(offset -> placement.getJournalKey(context.getContainerId(), epoch, offset))
                .toList();
        context.mapInParallel(keys, key -> readRecord(context.getStore(), key))
                .forEach(stored -> stored.ifPresentOrElse(this::addRecord, this::addLostRecord));
    }

    /** Returns whether every record was readable. */
    boolean isComplete() {
        return complete;
    }

    /** Returns whether the chunk {@code key} of this epoch is known to be neither published nor intended at the end of the journal. */
    boolean excludes(ChunkKey key) {
        return abandonedKeys.contains(key) || followsEnd(key);
    }

    /** Returns whether the intent of the chunk {@code key} of this epoch follows the end, or is in a lost record and was never published. */
    boolean followsEnd(ChunkKey key) {
        return CollectedJournal.needsIntent(key)
                && !namedKeys.contains(key)
                && (!mayHaveUnnamedPublication
                        || getNumber(key) > unnamedNumberLimits.getOrDefault(key.getClass(), Long.MAX_VALUE));
    }

    private void addRecord(JournalRecord content) {
        switch (content) {
            case JournalRecord.Delta delta -> delta.edits().forEach(this::addEdit);
            case JournalRecord.Snapshot(JournalState state) -> {
                // A snapshot omits its edits. Each publication reserves a table key for the next one.
                if (state.intents().stream().anyMatch(key -> key instanceof TableKey && !namedKeys.contains(key))) {
                    addUnknownEdits();
                }
                namedKeys.addAll(state.intents());
                mayHaveUnnamedIntent = false;
            }
        }
    }

    private void addLostRecord() {
        addUnknownEdits();
        mayHaveUnnamedIntent = true;
        complete = false;
    }

    private void addUnknownEdits() {
        if (mayHaveUnnamedIntent) {
            mayHaveUnnamedPublication = true;
            unnamedNumberLimits.clear();
        }
    }

    private void addEdit(JournalEdit edit) {
        switch (edit) {
            case JournalEdit.AddIntent(ChunkKey key) -> {
                namedKeys.add(key);
                unnamedNumberLimits.putIfAbsent(key.getClass(), getNumber(key));
            }
            case JournalEdit.PublishIntent(ChunkKey key) -> namedKeys.add(key);
            case JournalEdit.AbandonIntent(ChunkKey key) -> abandonedKeys.add(key);
            case JournalEdit.ReplaceTables tables -> tables.added().forEach(table -> namedKeys.add(table.key()));
            default -> {}
        }
    }

    /** An owner numbers the keys of each type in ascending order. */
    private static long getNumber(ChunkKey key) {
        return key instanceof SegmentChunkKey chunk ? chunk.serial() : ((SystemChunkKey) key).offset();
    }

    /** Returns empty if {@code key} is damaged. */
    private static Optional<JournalRecord> readRecord(ContainerStore store, JournalKey key) {
        try {
            return store.rereadOnFailure(() -> JournalRecord.readSlot(store, key))
                            instanceof Slot.Written<JournalRecord> written
                    ? Optional.of(written.content())
                    : Optional.empty();
        } catch (CorruptObjectException failure) {
            if (failure.isRefused()) {
                throw failure;
            }
            return Optional.empty();
        }
    }
}
