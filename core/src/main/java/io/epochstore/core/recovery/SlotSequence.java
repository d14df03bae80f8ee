package io.epochstore.core.recovery;

import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.log.StoredLogHeader;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.stream.LongStream;

/** What differs between an epoch's journal and its log, for the code that scans and seals both. */
sealed interface SlotSequence<T> {
    SystemChunkKey getKey(long offset);

    /** Reads and verifies slots in one round. Blocks. */
    List<SlotRead<T>> readSlots(List<Long> offsets);

    /** Returns how many slots, from the lowest uncommitted one, the owner may be writing. */
    int getWindow();

    /** Returns how many consecutive seals end the sequence. */
    int getSealCount();

    /** Returns whether the loss of the last committed slot loses acknowledged operations. */
    boolean needsLastSlot();

    /** Returns how many consecutive slots above a free slot are read before it is taken for the end. */
    int getProbeDistance();

    /** Returns the expected limit on the number of live slots. It only shapes the search. */
    int getMaxLength();

    /** Returns sparse offsets above {@code origin}, for the first round of a search in which {@code limit} is likely free. */
    LongStream chooseDistantProbes(long origin, long limit);

    /** Returns the lowest slot that recovery can need if the owner has written {@code highestWritten}. */
    long getReplayStart(long highestWritten);

    /** A journal: serial, and replayed from its last snapshot. */
    record Journal(ContainerStore store, Scheduler scheduler, long epoch) implements SlotSequence<JournalRecord> {
        @Override
        public JournalKey getKey(long offset) {
            return new JournalKey(store.containerId(), epoch, offset);
        }

        @Override
        public List<SlotRead<JournalRecord>> readSlots(List<Long> offsets) {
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
        public boolean needsLastSlot() {
            return false;
        }

        @Override
        public int getProbeDistance() {
            return Format.SNAPSHOT_INTERVAL / 2;
        }

        @Override
        public int getMaxLength() {
            return Format.MAX_JOURNAL_RECORDS;
        }

        @Override
        public LongStream chooseDistantProbes(long origin, long limit) {
            return Probes.chooseExponential(origin, Format.SNAPSHOT_INTERVAL, Integer.SIZE)
                    .takeWhile(offset -> offset < 2 * limit);
        }

        @Override
        public long getReplayStart(long highestWritten) {
            return highestWritten - highestWritten % Format.SNAPSHOT_INTERVAL;
        }
    }

    /** A log: pipelined, and replayed from the log start that the journal gives. */
    record Log(LogHeaderLoader loader, long epoch) implements SlotSequence<StoredLogHeader> {
        @Override
        public LogKey getKey(long offset) {
            return new LogKey(loader.store().containerId(), epoch, offset);
        }

        @Override
        public List<SlotRead<StoredLogHeader>> readSlots(List<Long> offsets) {
            return loader.readSlots(offsets.stream().map(this::getKey).toList());
        }

        @Override
        public int getWindow() {
            return Format.LOG_WINDOW;
        }

        @Override
        public int getSealCount() {
            return 1;
        }

        @Override
        public boolean needsLastSlot() {
            return true;
        }

        @Override
        public int getProbeDistance() {
            return Format.LOG_WINDOW / 2;
        }

        @Override
        public int getMaxLength() {
            return Format.MAX_LIVE_LOG_CHUNKS;
        }

        @Override
        public LongStream chooseDistantProbes(long origin, long limit) {
            return Probes.chooseBetween(origin, limit + Format.LOG_WINDOW, Format.LOG_WINDOW);
        }

        @Override
        public long getReplayStart(long highestWritten) {
            return 0;
        }
    }
}
