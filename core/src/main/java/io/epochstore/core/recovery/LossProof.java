package io.epochstore.core.recovery;

import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.objectstore.ListPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A slot above the end of a log or journal, whose owner states in it that the slot at that end had committed. The store has
 * then lost more consecutive slots than a takeover probes.
 *
 * @param lostSlot the first lost slot; in a superseded epoch, a permanent seal has taken its key
 */
public record LossProof(SystemChunkKey lostSlot, SystemChunkKey survivingSlot) {
    /** Returns {@code key} if it is that of a log or journal slot. */
    public static Optional<SystemChunkKey> asSlot(ChunkKey key) {
        return key instanceof LogKey || key instanceof JournalKey
                ? Optional.of((SystemChunkKey) key)
                : Optional.empty();
    }

    /** Reads one copy of the log or journal slot {@code key}. Blocks. */
    public static Slot<?> readSlot(ContainerStore store, SystemChunkKey key) {
        return key instanceof LogKey logKey
                ? new LogReader(store).readSlot(logKey)
                : JournalRecord.readSlot(store, (JournalKey) key);
    }

    /** Returns the proof, if {@code content}, which was read from {@code key}, states that {@code end} had committed. */
    public static Optional<LossProof> find(SystemChunkKey end, SystemChunkKey key, Slot<?> content) {
        return content instanceof Slot.Written<?> written && written.committedOffset() > end.offset()
                ? Optional.of(new LossProof(end, key))
                : Optional.empty();
    }

    /** Lists the slots above {@code end} in its log or journal, highest first. Blocks. */
    public static List<SystemChunkKey> listSlotsAbove(ContainerStore store, SystemChunkKey end) {
        String prefix = end.format().substring(0, end.format().lastIndexOf('/') + 1);
        List<SystemChunkKey> slots = new ArrayList<>();
        String cursor = null;
        do {
            ListPage page = store.objects().list(prefix, cursor);
            page.objects()
                    .forEach(entry -> ChunkKey.parse(entry.key())
                            .flatMap(LossProof::asSlot)
                            .filter(slot -> slot.offset() > end.offset())
                            .ifPresent(slots::add));
            cursor = page.nextCursor();
        } while (cursor != null);
        slots.sort(Comparator.comparingLong(SystemChunkKey::offset).reversed());
        return slots;
    }

    /** Returns the first of {@code slots} that proves the loss of {@code end}. A corrupt one proves nothing. Blocks. */
    public static Optional<LossProof> findFirst(ContainerStore store, SystemChunkKey end, List<SystemChunkKey> slots) {
        return slots.stream()
                .filter(slot -> slot.offset() > end.offset())
                .flatMap(slot -> {
                    try {
                        return find(end, slot, store.rereadOnFailure(() -> readSlot(store, slot))).stream();
                    } catch (CorruptObjectException corruption) {
                        return Stream.empty();
                    }
                })
                .findFirst();
    }

    public CorruptObjectException toException() {
        return CorruptObjectException.forMissingObject(
                lostSlot, survivingSlot + " proves that its owner had committed the slot");
    }
}
