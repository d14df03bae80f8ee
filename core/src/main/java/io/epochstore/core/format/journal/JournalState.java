package io.epochstore.core.format.journal;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.ProgressKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TaggedFields;
import java.util.List;

/**
 * One version of a container's layout. Immutable.
 *
 * @param offset the journal slot that produced this version; 0 is the snapshot in the epoch record
 * @param tables the live table chunks, in publication order
 * @param inheritedLog the live log of earlier epochs, oldest first
 * @param logStart the first live log slot of {@code epoch}
 * @param intents chunks whose PUT may have started and that are neither published nor marked
 * @param garbage marked chunks that await deletion, oldest first; the tables mark published pack and segment chunks
 * @param committedLogOffset the highest offset of a {@link JournalEdit.CommitLog} in {@code epoch}, or 0
 * @param reducedWriteSet two of the three log buckets, or empty if the {@linkplain #listWriteSet write set} has all
 */
public record JournalState(
        int containerId,
        long epoch,
        long offset,
        List<TableChunkDescriptor> tables,
        List<LogRange> inheritedLog,
        long logStart,
        List<ChunkKey> intents,
        List<GarbageRange> garbage,
        EpochPlacement placement,
        long committedLogOffset,
        List<Integer> reducedWriteSet) {
    /** The tag of a snapshot's field with the buckets. An epoch record has it among its own fields. */
    public static final int PLACEMENT_TAG = 3;

    /** The first journal slot of an epoch. It is permanent, and decides between claimants if the epoch record is lost. */
    public static final long FIRST_SLOT = 1;

    /** A journal ends with this many consecutive permanent seals, so that the loss of one leaves its owner fenced. */
    public static final int SEAL_COUNT = 2;

    /** Above this many garbage ranges an owner moves marks into the tables. A stored version may have more. */
    public static final int GARBAGE_RANGE_LIMIT = 128;

    public JournalState {
        tables = List.copyOf(tables);
        inheritedLog = List.copyOf(inheritedLog);
        intents = List.copyOf(intents);
        garbage = List.copyOf(garbage);
        reducedWriteSet = List.copyOf(reducedWriteSet);
    }

    /** Creates a version with {@link EpochPlacement#HASHED}. */
    public JournalState(
            int containerId,
            long epoch,
            long offset,
            List<TableChunkDescriptor> tables,
            List<LogRange> inheritedLog,
            long logStart,
            List<ChunkKey> intents,
            List<GarbageRange> garbage) {
        this(
                containerId,
                epoch,
                offset,
                tables,
                inheritedLog,
                logStart,
                intents,
                garbage,
                EpochPlacement.HASHED,
                0,
                List.of());
    }

    /** Returns the first version of a container's first epoch. */
    public static JournalState createInitial(int containerId) {
        return new JournalState(containerId, Format.FIRST_EPOCH, 0, List.of(), List.of(), 0, List.of(), List.of());
    }

    public JournalState withPlacement(EpochPlacement newPlacement) {
        return new JournalState(
                containerId,
                epoch,
                offset,
                tables,
                inheritedLog,
                logStart,
                intents,
                garbage,
                newPlacement,
                committedLogOffset,
                reducedWriteSet);
    }

    /** Returns this version with the result of {@link JournalEdit.CommitLog} and {@link JournalEdit.SetWriteSet}. */
    JournalState withLogCommit(long newOffset, List<Integer> writeSet) {
        return new JournalState(
                containerId,
                epoch,
                offset,
                tables,
                inheritedLog,
                logStart,
                intents,
                garbage,
                placement,
                newOffset,
                reduceWriteSet(writeSet));
    }

    /** Returns the value of {@link #reducedWriteSet} for {@code writeSet}, or throws {@link IllegalArgumentException}. */
    List<Integer> reduceWriteSet(List<Integer> writeSet) {
        List<Integer> logBuckets = placement.logBuckets();
        checkArgument(
                writeSet.size() > logBuckets.size() / 2
                        && logBuckets.stream()
                                .filter(writeSet::contains)
                                .toList()
                                .equals(writeSet),
                "write set %s is not a majority of log buckets %s",
                writeSet,
                logBuckets);
        return writeSet.equals(logBuckets) ? List.of() : writeSet;
    }

    /** Returns the buckets that have each committed log slot from {@link #committedLogOffset} on. */
    public List<Integer> listWriteSet() {
        return reducedWriteSet.isEmpty() ? placement.logBuckets() : reducedWriteSet;
    }

    /** Returns the key of this epoch's journal slot {@code slotOffset}. */
    public JournalKey getJournalKey(long slotOffset) {
        return placement.getJournalKey(containerId, epoch, slotOffset);
    }

    ProgressKey getProgressKey(long index) {
        return new ProgressKey(containerId, epoch, index, placement.journalBucket());
    }

    public FenceKey getJournalFence() {
        return FenceKey.ofJournal(containerId, epoch, placement.journalBucket());
    }

    /** Returns the copies of this epoch's log slot {@code slotOffset}. */
    public List<LogKey> listLogCopies(long slotOffset) {
        return new LogKey(containerId, epoch, slotOffset).listCopies(placement.logBuckets());
    }

    /** Returns the copies of {@code slot}, which is of this epoch or inherited. */
    public List<LogKey> listLogCopies(LogKey slot) {
        for (LogRange range : inheritedLog) {
            if (range.contains(slot)) {
                return slot.listCopies(range.buckets());
            }
        }
        checkArgument(slot.epoch() == epoch, "%s is not in the log of epoch %s", slot, epoch);
        return listLogCopies(slot.offset());
    }

    /** Returns whether {@code key} is an inherited live log chunk, or a slot of this epoch at or above the log start. */
    public boolean isLiveLog(LogKey key) {
        return key.epoch() == epoch
                ? key.offset() >= logStart
                : inheritedLog.stream().anyMatch(range -> range.contains(key));
    }

    public boolean isMarked(ChunkKey key) {
        return garbage.stream().anyMatch(range -> range.contains(key));
    }

    /**
     * Returns the next version.
     *
     * @throws IllegalArgumentException if an edit does not apply to this version
     */
    public JournalState applyEdits(List<JournalEdit> edits, long timeMillis) {
        var builder = new JournalStateBuilder(this, timeMillis);
        edits.forEach(builder::applyEdit);
        return builder.buildNextVersion();
    }

    /**
     * Returns the first version of the next epoch, given that this version is the last of its own. It inherits
     * the committed log, and marks this epoch's intents, journal and fenced log slots, but not the permanent seals.
     */
    public JournalState startNextEpoch(EpochEnd end, EpochPlacement nextPlacement, long timeMillis) {
        return new JournalStateBuilder(this, timeMillis).buildNextEpoch(end, nextPlacement);
    }

    /** Writes the positional fields. The key of the enclosing object gives the container id, epoch and offset. */
    public void writeTo(BinaryWriter writer) {
        JournalCodec.writeSnapshot(this, writer);
    }

    /** Reads what {@link #writeTo} wrote for the version at {@code position}. */
    public static JournalState readFrom(BinaryReader reader, JournalKey position) {
        return JournalCodec.readSnapshot(reader, position);
    }

    /** Writes the field {@link #PLACEMENT_TAG}, unless all keys are hashed. */
    public void writePlacementField(BinaryWriter writer) {
        JournalCodec.writePlacementField(this, writer);
    }

    /** Returns this result of {@link #readFrom} with the buckets in {@code fields}. */
    public JournalState applyPlacementField(TaggedFields fields) {
        return fields.readField(PLACEMENT_TAG, field -> JournalCodec.readPlacement(this, field))
                .orElse(this);
    }
}
