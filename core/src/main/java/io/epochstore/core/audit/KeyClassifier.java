package io.epochstore.core.audit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.epochstore.core.journal.JournalState;
import io.epochstore.core.layout.ChunkKey;
import io.epochstore.core.layout.ContainerStore;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.EpochKey;
import io.epochstore.core.layout.Format;
import io.epochstore.core.layout.JournalKey;
import io.epochstore.core.layout.LogKey;
import io.epochstore.core.layout.PackKey;
import io.epochstore.core.layout.SegmentChunkKey;
import io.epochstore.core.layout.SystemChunkKey;
import io.epochstore.core.layout.TableKey;
import io.epochstore.core.metadata.MetadataView;
import io.epochstore.core.takeover.EpochRecord;
import java.util.List;

/**
 * Classifies listed keys against one journal version with exactly its tables. Thread-safe.
 *
 * <p>The version must be taken <em>after</em> the listing. A chunk's intent is durable before the chunk exists, so only
 * such a version is sure to know every listed chunk that is or will be referenced.
 */
public final class KeyClassifier {
    private static final int MAX_CACHED_EPOCHS = 1024;

    private final ContainerStore store;
    private final JournalState journal;
    private final MetadataView rows;
    private final Cache<Long, List<SystemChunkKey>> sealsByEpoch = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_EPOCHS)
            .build();

    public KeyClassifier(ContainerStore store, JournalState journal, MetadataView rows) {
        this.store = store;
        this.journal = journal;
        this.rows = rows;
    }

    /** Returns the status of the object {@code keyText}. Blocks. */
    public KeyStatus classifyKey(String keyText) {
        return ChunkKey.parse(keyText)
                .filter(key -> key.containerId() == store.containerId() && key.epoch() >= Format.FIRST_EPOCH)
                .map(this::classifyKey)
                .orElse(KeyStatus.UNKNOWN);
    }

    /** A mark hides no reference, so that a check can find a chunk that has both. */
    private KeyStatus classifyKey(ChunkKey key) {
        KeyStatus status = classifyIgnoringMarks(key);
        return status == KeyStatus.UNREFERENCED && journal.isMarked(key) ? KeyStatus.MARKED : status;
    }

    private KeyStatus classifyIgnoringMarks(ChunkKey key) {
        if (key.epoch() > journal.epoch()) {
            return KeyStatus.NEWER_EPOCH;
        }
        if (journal.intents().contains(key)) {
            return KeyStatus.INTENDED;
        }

        // This owner may be fenced without knowing it, so a slot that it has not written may hold a permanent seal.
        return switch (key) {
            case EpochKey _ -> KeyStatus.PERMANENT;
            case JournalKey slot -> slot.epoch() == journal.epoch() ? KeyStatus.LIVE : classifyDeadSlot(slot);
            case LogKey slot ->
                journal.isLiveLog(slot) || rows.isReferenced(slot) ? KeyStatus.LIVE : classifyDeadSlot(slot);
            case TableKey table ->
                classifyReference(
                        journal.tables().stream().anyMatch(live -> live.key().equals(table)));
            case PackKey pack -> classifyReference(rows.getPack(pack).isPresent());
            case SegmentChunkKey chunk -> classifyReference(rows.isReferenced(chunk));
        };
    }

    private static KeyStatus classifyReference(boolean referenced) {
        return referenced ? KeyStatus.LIVE : KeyStatus.UNREFERENCED;
    }

    private KeyStatus classifyDeadSlot(SystemChunkKey slot) {
        boolean permanent = slot.epoch() < journal.epoch()
                && getPermanentSeals(slot.epoch()).contains(slot);
        return permanent ? KeyStatus.PERMANENT : KeyStatus.UNREFERENCED;
    }

    /** Does not use a cache loader, which would block while it holds a lock. */
    private List<SystemChunkKey> getPermanentSeals(long epoch) {
        List<SystemChunkKey> seals = sealsByEpoch.getIfPresent(epoch);
        if (seals == null) {
            seals = readSuccessorRecord(store, epoch).getPermanentSeals();
            sealsByEpoch.put(epoch, seals);
        }
        return seals;
    }

    /** Reads the record of the epoch after {@code fencedEpoch}. Blocks. */
    static EpochRecord readSuccessorRecord(ContainerStore store, long fencedEpoch) {
        return EpochRecord.read(store, fencedEpoch + 1)
                .orElseThrow(() -> CorruptObjectException.forMissingObject(
                        new EpochKey(store.containerId(), fencedEpoch + 1), "epoch records are dense and permanent"));
    }
}
