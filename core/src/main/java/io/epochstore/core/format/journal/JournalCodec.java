package io.epochstore.core.format.journal;

import io.epochstore.core.format.journal.JournalEdit.AbandonIntent;
import io.epochstore.core.format.journal.JournalEdit.AddIntent;
import io.epochstore.core.format.journal.JournalEdit.AdvanceLog;
import io.epochstore.core.format.journal.JournalEdit.PublishIntent;
import io.epochstore.core.format.journal.JournalEdit.RemoveGarbage;
import io.epochstore.core.format.journal.JournalEdit.ReplaceTables;
import io.epochstore.core.format.journal.JournalRecord.Delta;
import io.epochstore.core.format.journal.JournalRecord.Snapshot;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.layout.TaggedFields;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The stored format of journal records, specified in {@code docs/formats/journal.md}. */
final class JournalCodec {
    private static final int ADD_INTENT = 1;
    private static final int PUBLISH_INTENT = 2;
    private static final int ABANDON_INTENT = 3;
    private static final int REPLACE_TABLES = 4;
    private static final int ADVANCE_LOG = 5;
    private static final int REMOVE_GARBAGE = 6;
    private static final int CONFIRM_CLAIM = 7;
    private static final int COMMIT_LOG = 8;
    private static final int REPEAT_PREVIOUS_RECORD = 12;
    private static final int REPEAT_INHERITED_LOG = 13;
    private static final int SET_WRITE_SET = 17;
    private static final int REPEAT_LIVE_CHUNKS = 34;

    /** The tag of a snapshot's field with {@link JournalState#committedLogOffset}. */
    private static final int COMMITTED_LOG_OFFSET_TAG = 5;

    /** The tag of a snapshot's field with {@link JournalState#reducedWriteSet}. */
    private static final int WRITE_SET_TAG = 17;

    private JournalCodec() {}

    /** Encodes the slot whose {@code delta} results in {@code state}. The offset decides which of the two is stored. */
    static byte[] encode(UUID clusterId, JournalKey key, Delta delta, JournalState state) {
        var body = new BinaryWriter();
        if (isSnapshotSlot(key)) {
            writeSnapshot(state, body);
            writePlacementField(state, body);
            if (state.committedLogOffset() > 0) {
                TaggedFields.writeField(
                        body, COMMITTED_LOG_OFFSET_TAG, field -> field.writeVarLong(state.committedLogOffset()));
            }
            if (!state.reducedWriteSet().isEmpty()) {
                TaggedFields.writeField(
                        body,
                        WRITE_SET_TAG,
                        field -> field.writeList(state.reducedWriteSet(), EpochPlacement::writeBucket));
            }
        } else {
            body.writeLong(delta.timeMillis()).writeList(delta.edits(), JournalCodec::writeEdit);
        }
        return Envelope.encode(clusterId, key, body.toByteArray());
    }

    static Slot<JournalRecord> decode(UUID clusterId, JournalKey key, byte[] bytes) {
        return Envelope.decodeSlot(clusterId, key, bytes, body -> readRecord(body, key));
    }

    private static Slot.Written<JournalRecord> readRecord(BinaryReader body, JournalKey key) {
        JournalRecord decoded =
                isSnapshotSlot(key) ? readSnapshotRecord(body, key) : readDelta(body, key.containerId());
        // The journal is written serially, so a record proves that all earlier slots are committed.
        return new Slot.Written<>(decoded, key.offset());
    }

    private static Snapshot readSnapshotRecord(BinaryReader body, JournalKey key) {
        JournalState state = readSnapshot(body, key);
        TaggedFields fields =
                TaggedFields.readFrom(body, JournalState.PLACEMENT_TAG, COMMITTED_LOG_OFFSET_TAG, WRITE_SET_TAG);
        JournalState placed = state.applyPlacementField(fields);
        try {
            return new Snapshot(placed.withLogCommit(
                    fields.readField(COMMITTED_LOG_OFFSET_TAG, BinaryReader::readVarLong)
                            .orElse(0L),
                    fields.readField(WRITE_SET_TAG, field -> field.readList(EpochPlacement::readBucket))
                            .orElseGet(placed::listWriteSet)));
        } catch (IllegalArgumentException exception) {
            throw body.newCorruption("invalid snapshot: " + exception.getMessage());
        }
    }

    static void writeSnapshot(JournalState state, BinaryWriter body) {
        body.writeList(state.tables(), TableChunkDescriptor::writeTo)
                .writeList(state.inheritedLog(), JournalCodec::writeLogRange)
                .writeVarLong(state.logStart())
                .writeList(state.intents(), ChunkKey::writeTo)
                .writeList(state.garbage(), JournalCodec::writeGarbageRange);
    }

    static JournalState readSnapshot(BinaryReader body, JournalKey position) {
        int containerId = position.containerId();
        try {
            return new JournalState(
                    containerId,
                    position.epoch(),
                    position.offset(),
                    body.readList(reader -> TableChunkDescriptor.readFrom(reader, containerId)),
                    body.readList(
                            reader -> new LogRange(reader.readVarLong(), reader.readVarLong(), reader.readVarLong())),
                    body.readVarLong(),
                    body.readList(reader -> ChunkKey.readFrom(reader, containerId)),
                    body.readList(reader -> new GarbageRange(
                            ChunkKey.readFrom(reader, containerId),
                            reader.readVarLong(),
                            reader.readVarLong(),
                            reader.readLong())));
        } catch (IllegalArgumentException exception) {
            throw body.newCorruption("invalid snapshot: " + exception.getMessage());
        }
    }

    static void writePlacementField(JournalState state, BinaryWriter body) {
        if (!state.placement().equals(EpochPlacement.HASHED)
                || state.inheritedLog().stream()
                        .anyMatch(range -> !range.buckets().equals(EpochPlacement.HASHED.logBuckets()))) {
            TaggedFields.writeField(body, JournalState.PLACEMENT_TAG, field -> {
                state.placement().writeTo(field);
                state.inheritedLog().forEach(range -> field.writeList(range.buckets(), EpochPlacement::writeBucket));
            });
        }
    }

    static JournalState readPlacement(JournalState state, BinaryReader field) {
        try {
            EpochPlacement placement = EpochPlacement.readFrom(field);
            List<LogRange> inheritedLog = new ArrayList<>();
            for (LogRange range : state.inheritedLog()) {
                inheritedLog.add(new LogRange(
                        range.epoch(),
                        range.startOffset(),
                        range.endOffset(),
                        field.readList(EpochPlacement::readBucket)));
            }
            return new JournalState(
                    state.containerId(),
                    state.epoch(),
                    state.offset(),
                    state.tables(),
                    inheritedLog,
                    state.logStart(),
                    state.intents(),
                    state.garbage(),
                    placement,
                    state.committedLogOffset(),
                    state.reducedWriteSet());
        } catch (IllegalArgumentException exception) {
            throw field.newCorruption("invalid placement: " + exception.getMessage());
        }
    }

    private static boolean isSnapshotSlot(JournalKey key) {
        return key.offset() % Format.SNAPSHOT_INTERVAL == 0;
    }

    private static void writeLogRange(LogRange range, BinaryWriter writer) {
        writer.writeVarLong(range.epoch()).writeVarLong(range.startOffset()).writeVarLong(range.endOffset());
    }

    private static void writePlacedLogRange(LogRange range, BinaryWriter writer) {
        writeLogRange(range, writer);
        writer.writeList(range.buckets(), EpochPlacement::writeBucket);
    }

    private static LogRange readPlacedLogRange(BinaryReader reader) {
        return new LogRange(
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(EpochPlacement::readBucket));
    }

    private static void writeGarbageRange(GarbageRange range, BinaryWriter writer) {
        range.firstKey().writeTo(writer);
        writer.writeVarLong(range.count()).writeVarLong(range.sizeBytes()).writeLong(range.markTimeMillis());
    }

    private static void writeEdit(JournalEdit edit, BinaryWriter writer) {
        switch (edit) {
            case JournalEdit.ConfirmClaim(UUID attemptId, EpochPlacement placement) ->
                placement.writeTo(writer.writeByte(CONFIRM_CLAIM).writeUuid(attemptId));
            case JournalEdit.RepeatPreviousRecord(List<JournalEdit> edits) ->
                writer.writeByte(REPEAT_PREVIOUS_RECORD).writeList(edits, JournalCodec::writeEdit);
            case JournalEdit.RepeatInheritedLog(List<LogRange> ranges) ->
                writer.writeByte(REPEAT_INHERITED_LOG).writeList(ranges, JournalCodec::writePlacedLogRange);
            case JournalEdit.RepeatLiveChunks live ->
                writer.writeByte(REPEAT_LIVE_CHUNKS)
                        .writeList(live.tables(), TableChunkDescriptor::writeTo)
                        .writeList(live.inheritedLog(), JournalCodec::writePlacedLogRange)
                        .writeVarLong(live.logStart())
                        .writeVarLong(live.committedLogOffset());
            case AddIntent(ChunkKey key) -> key.writeTo(writer.writeByte(ADD_INTENT));
            case PublishIntent(ChunkKey key) -> key.writeTo(writer.writeByte(PUBLISH_INTENT));
            case AbandonIntent(ChunkKey key) -> key.writeTo(writer.writeByte(ABANDON_INTENT));
            case ReplaceTables replacement ->
                writer.writeByte(REPLACE_TABLES)
                        .writeList(replacement.removed(), ChunkKey::writeTo)
                        .writeList(replacement.added(), TableChunkDescriptor::writeTo);
            case AdvanceLog advance ->
                writer.writeByte(ADVANCE_LOG)
                        .writeVarLong(advance.epoch())
                        .writeVarLong(advance.offset())
                        .writeVarLong(advance.sizeBytes());
            case JournalEdit.CommitLog(long offset) ->
                writer.writeByte(COMMIT_LOG).writeVarLong(offset);
            case JournalEdit.SetWriteSet(List<Integer> buckets) ->
                writer.writeByte(SET_WRITE_SET).writeList(buckets, EpochPlacement::writeBucket);
            case RemoveGarbage(ChunkKey firstKey, long count) -> {
                firstKey.writeTo(writer.writeByte(REMOVE_GARBAGE));
                writer.writeVarLong(count);
            }
        }
    }

    private static Delta readDelta(BinaryReader body, int containerId) {
        long timeMillis = body.readLong();
        try {
            return new Delta(body.readList(reader -> readEdit(reader, containerId, /* nested= */ false)), timeMillis);
        } catch (IllegalArgumentException exception) {
            throw body.newCorruption("invalid delta: " + exception.getMessage());
        }
    }

    private static JournalEdit readEdit(BinaryReader body, int containerId, boolean nested) {
        int tag = body.readByte();
        return switch (tag) {
            case ADD_INTENT -> new AddIntent(ChunkKey.readFrom(body, containerId));
            case PUBLISH_INTENT -> new PublishIntent(ChunkKey.readFrom(body, containerId));
            case ABANDON_INTENT -> new AbandonIntent(ChunkKey.readFrom(body, containerId));
            case REPLACE_TABLES ->
                new ReplaceTables(
                        body.readList(reader -> ChunkKey.readFrom(reader, containerId, TableKey.class)),
                        body.readList(reader -> TableChunkDescriptor.readFrom(reader, containerId)));
            case ADVANCE_LOG -> new AdvanceLog(body.readVarLong(), body.readVarLong(), body.readVarLong());
            case REMOVE_GARBAGE -> new RemoveGarbage(ChunkKey.readFrom(body, containerId), body.readVarLong());
            case CONFIRM_CLAIM -> new JournalEdit.ConfirmClaim(body.readUuid(), EpochPlacement.readFrom(body));
            case COMMIT_LOG -> new JournalEdit.CommitLog(body.readVarLong());
            case SET_WRITE_SET -> new JournalEdit.SetWriteSet(body.readList(EpochPlacement::readBucket));
            case REPEAT_PREVIOUS_RECORD -> {
                body.check(!nested, "edit %s contains another", tag);
                yield new JournalEdit.RepeatPreviousRecord(
                        body.readList(reader -> readEdit(reader, containerId, /* nested= */ true)));
            }
            case REPEAT_INHERITED_LOG ->
                new JournalEdit.RepeatInheritedLog(body.readList(JournalCodec::readPlacedLogRange));
            case REPEAT_LIVE_CHUNKS ->
                new JournalEdit.RepeatLiveChunks(
                        body.readList(reader -> TableChunkDescriptor.readFrom(reader, containerId)),
                        body.readList(JournalCodec::readPlacedLogRange),
                        body.readVarLong(),
                        body.readVarLong());
            default -> throw body.newUnknownTag("journal edit", tag);
        };
    }
}
