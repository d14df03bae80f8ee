package io.epochstore.core.recovery;

import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.objectstore.ListPage;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds a journal that a successor has collected, in a store that lacks the successor's record because its objects were
 * restored from copies of different ages. A handoff leaves no seal, so such an epoch seems to have written nothing, and the
 * audit would delete its chunks. Methods block.
 */
public final class CollectedJournal {
    private CollectedJournal() {}

    /** Returns the absence of the record after {@code last}, which is a loss if the epoch is still the latest afterwards. */
    public static Optional<CorruptObjectException> findLoss(ContainerStore store, JournalState last) {
        JournalKey nextSlot = last.getJournalKey(last.offset() + 1);
        return findProof(store, last)
                // A running owner may have written the record since.
                .filter(_ -> !(JournalRecord.readSlot(store, nextSlot) instanceof Slot.Written))
                .map(reason -> CorruptObjectException.forMissingObject(nextSlot, reason));
    }

    /** If {@code last} is the version of the permanent first record, describes a key that contradicts an end of the journal there. */
    public static Optional<String> findProof(ContainerStore store, JournalState last) {
        if (last.offset() != JournalState.FIRST_SLOT) {
            return Optional.empty();
        }
        JournalKey nextSlot = last.getJournalKey(last.offset() + 1);
        int journalBucket = store.buckets().locate(nextSlot.format());
        return findKey(
                        store,
                        last.epoch(),
                        key -> needsIntent(key) && !last.intents().contains(key))
                .map(key -> "a record from this one on held the intent of " + key)
                .or(() -> findKey(
                                store,
                                last.epoch() + 1,
                                key -> needsIntent(key) && store.buckets().locate(key.format()) == journalBucket)
                        .map(key -> "the owner that wrote " + key + " has collected any records from this one on"));
    }

    /** A repair writes its chunks without an intent. */
    public static boolean needsIntent(ChunkKey key) {
        return switch (key) {
            case PackKey _ -> true;
            case TableKey table -> table.offset() < Format.MIN_REPAIR_CHUNK_NUMBER;
            case SegmentChunkKey chunk -> chunk.serial() < Format.MIN_REPAIR_CHUNK_NUMBER;
            default -> false;
        };
    }

    private static Optional<ChunkKey> findKey(ContainerStore store, long epoch, Predicate<ChunkKey> isProof) {
        String cursor = null;
        Optional<ChunkKey> found;
        do {
            ListPage page = store.objects().list(ChunkKey.formatEpochPrefix(store.containerId(), epoch), cursor);
            found = page.objects().stream()
                    .flatMap(entry -> ChunkKey.parse(entry.key()).stream())
                    .filter(isProof)
                    .findFirst();
            cursor = page.nextCursor();
        } while (found.isEmpty() && cursor != null);
        return found;
    }
}
