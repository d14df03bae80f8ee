package io.epochstore.core.format.journal;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.objectstore.ByteRange;
import java.util.List;

/** The owner's content of one journal slot. */
public sealed interface JournalRecord {
    /** A whole version. Written at every multiple of {@link Format#SNAPSHOT_INTERVAL}. */
    record Snapshot(JournalState state) implements JournalRecord {}

    /** The edits that turn the previous slot's version into this slot's. */
    record Delta(List<JournalEdit> edits, long timeMillis) implements JournalRecord {
        public Delta {
            edits = List.copyOf(edits);
        }
    }

    /** Reads and verifies one slot with one GET. Blocks. */
    static Slot<JournalRecord> readSlot(ContainerStore store, JournalKey key) {
        return store.objects()
                .readBytes(key.format(), ByteRange.all())
                .map(bytes -> JournalCodec.decode(store.clusterId(), key, bytes))
                .orElseGet(Slot.Absent::new);
    }
}
