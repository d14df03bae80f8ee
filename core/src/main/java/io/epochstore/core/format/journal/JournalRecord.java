package io.epochstore.core.format.journal;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.objectstore.ByteRange;
import java.util.List;
import java.util.Optional;

/** The owner's content of one journal slot. */
public sealed interface JournalRecord {
    /** A whole version. Written at every multiple of {@link Format#SNAPSHOT_INTERVAL}. */
    record Snapshot(JournalState state) implements JournalRecord {}

    /** The edits that turn the previous slot's version into this slot's. */
    record Delta(List<JournalEdit> edits, long timeMillis) implements JournalRecord {
        public Delta {
            edits = List.copyOf(edits);
        }

        /** Returns the edits of the previous record, which a record repeats from format 6 on. */
        public Optional<List<JournalEdit>> findPreviousEdits() {
            return !edits.isEmpty() && edits.getFirst() instanceof JournalEdit.RepeatPreviousRecord previous
                    ? Optional.of(previous.edits())
                    : Optional.empty();
        }

        /** Returns the live chunks after this record, with which each delta after the first slot ends from format 11 on. */
        public Optional<JournalEdit.RepeatLiveChunks> findLiveChunks() {
            return !edits.isEmpty() && edits.getLast() instanceof JournalEdit.RepeatLiveChunks live
                    ? Optional.of(live)
                    : Optional.empty();
        }

        /** Returns the claim that this record confirms. Only the first slot has one, from format 3 on. */
        public Optional<JournalEdit.ConfirmClaim> findClaim() {
            return !edits.isEmpty() && edits.getFirst() instanceof JournalEdit.ConfirmClaim claim
                    ? Optional.of(claim)
                    : Optional.empty();
        }
    }

    /** Returns the claim that {@code firstSlot} confirms, if any. Blocks for one GET. */
    static Optional<JournalEdit.ConfirmClaim> readClaim(ContainerStore store, JournalKey firstSlot) {
        return readSlot(store, firstSlot) instanceof Slot.Written<JournalRecord>(Delta delta, long _)
                ? delta.findClaim()
                : Optional.empty();
    }

    /** Reads and verifies one slot with one GET. Blocks. */
    static Slot<JournalRecord> readSlot(ContainerStore store, JournalKey key) {
        return store.objects()
                .readBytes(key.format(), ByteRange.all())
                .map(bytes -> JournalCodec.decode(store.clusterId(), key, bytes))
                .orElseGet(Slot.Absent::new);
    }
}
