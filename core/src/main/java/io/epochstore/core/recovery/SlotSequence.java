package io.epochstore.core.recovery;

import io.epochstore.core.format.journal.JournalProgress;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.SlotWriter;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;

/** What differs between an epoch's journal and its log, for the code that scans and seals both. */
interface SlotSequence<T> {
    /** Returns the key by which an error names the slot at {@code offset}. */
    SystemChunkKey getKey(long offset);

    /** Reads and verifies slots in one round, given that those below {@code committedOffset} were committed. Blocks. */
    List<SlotRead<T>> readSlots(List<Long> offsets, long committedOffset);

    /**
     * Seals one slot unless it is occupied. Blocks. The result is never absent.
     *
     * @param followsContent whether every needed slot below has been read or is proven committed
     */
    SlotRead<T> sealSlot(long offset, boolean followsContent);

    /** Returns the objects that were seen to seal {@code offset}. */
    List<? extends SystemChunkKey> listSeals(long offset);

    /** Returns how many slots, from the lowest uncommitted one, the owner may be writing. */
    int getWindow();

    /** Returns how many consecutive seals end the sequence. */
    int getSealCount();

    /** Returns how many consecutive slots above a free slot are read before it is taken for the end. */
    int getProbeDistance();

    /** Returns the expected limit on the number of live slots. It only shapes the search. */
    int getMaxLength();

    /** Returns the lowest slot that recovery can need if the owner has written {@code highestWritten}. */
    long getReplayStart(long highestWritten);

    /** A journal: serial, and replayed from its last snapshot. */
    record Journal(ContainerStore store, Scheduler scheduler, JournalState firstVersion)
            implements SlotSequence<JournalRecord> {
        @Override
        public JournalKey getKey(long offset) {
            return firstVersion.getJournalKey(offset);
        }

        @Override
        public List<SlotRead<JournalRecord>> readSlots(List<Long> offsets, long committedOffset) {
            return Parallel.map(
                    scheduler,
                    "slot-read",
                    Probes.MAX_CONCURRENCY,
                    offsets,
                    offset -> SlotRead.readFrom(store, () -> JournalRecord.readSlot(store, getKey(offset))));
        }

        @Override
        public int getWindow() {
            return 1;
        }

        @Override
        public int getSealCount() {
            return JournalState.SEAL_COUNT;
        }

        @Override
        public SlotRead<JournalRecord> sealSlot(long offset, boolean followsContent) {
            JournalKey key = getKey(offset);
            // Nothing depends on the last record, so the seal does not state that it exists.
            return SlotRead.readFrom(
                    store,
                    () -> SlotWriter.sealSlot(
                            store,
                            key,
                            Envelope.encodeSeal(store.clusterId(), key),
                            () -> JournalRecord.readSlot(store, key)));
        }

        @Override
        public List<JournalKey> listSeals(long offset) {
            return List.of(getKey(offset));
        }

        @Override
        public int getProbeDistance() {
            return JournalProgress.INTERVAL;
        }

        @Override
        public int getMaxLength() {
            return Format.MAX_JOURNAL_RECORDS;
        }

        @Override
        public long getReplayStart(long highestWritten) {
            return highestWritten - highestWritten % Format.SNAPSHOT_INTERVAL;
        }
    }
}
