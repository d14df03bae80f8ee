package io.epochstore.core.format.log;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.layout.AttributeCodec;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.RemovalCauses;
import io.epochstore.core.format.layout.RuleCodec;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.core.format.log.LogOperation.AppendData;
import io.epochstore.core.format.log.LogOperation.CreateSegment;
import io.epochstore.core.format.log.LogOperation.DeleteSegment;
import io.epochstore.core.format.log.LogOperation.OpenWriter;
import io.epochstore.core.format.log.LogOperation.RemoveWriter;
import io.epochstore.core.format.log.LogOperation.SealSegment;
import io.epochstore.core.format.log.LogOperation.SetRetention;
import io.epochstore.core.format.log.LogOperation.TruncateSegment;
import java.util.Optional;
import java.util.UUID;
import java.util.function.ObjIntConsumer;

/** The stored format of log headers, specified in {@code docs/formats/log.md}. A group is one segment's operations. */
final class LogCodec {
    private static final int CREATE_SEGMENT = 1;
    private static final int OPEN_WRITER = 2;
    private static final int APPEND_DATA = 3;
    private static final int SEAL_SEGMENT = 4;
    private static final int TRUNCATE_SEGMENT = 5;
    private static final int DELETE_SEGMENT = 6;
    private static final int SET_RETENTION = 7;
    private static final int REMOVE_WRITER = 8;
    private static final int PUT_ATTRIBUTE = 9;
    private static final int DELETE_ATTRIBUTES = 10;
    private static final int CREATE_SEGMENT_AT_OFFSET = 19;
    private static final int CHANGE_RULE = 27;
    private static final int START_GRACE = 28;
    private static final int DEFER_GRACE = 29;
    private static final int END_GRACE = 30;
    private static final int OPEN_IMPORT = 31;
    private static final int IMPORT_WRITER = 32;
    private static final int RENEW_GRACE = 33;
    private static final int SET_MISMATCH = 34;

    private static final int TYPICAL_OPERATION_BYTES = 48;

    private LogCodec() {}

    /** Returns the body of the envelope. */
    static byte[] encodeBody(
            long committedOffset,
            long commitTimeMillis,
            SegmentGroups groups,
            ObjIntConsumer<BinaryWriter> writeOperationAtIndex) {
        var body = new BinaryWriter((groups.getOperationCount() + 1) * TYPICAL_OPERATION_BYTES);
        body.writeVarLong(committedOffset).writeLong(commitTimeMillis).writeVarInt(groups.getGroupCount());
        for (int groupIndex = 0; groupIndex < groups.getGroupCount(); groupIndex++) {
            int operationCount = groups.getOperationCount(groupIndex);
            body.writeVarLong(groups.getSegmentId(groupIndex)).writeVarInt(operationCount);
            for (int index = 0; index < operationCount; index++) {
                writeOperationAtIndex.accept(body, groups.getOperationIndex(groupIndex, index));
            }
        }
        return body.toByteArray();
    }

    /** Decodes a slot from {@code bytes}, which must include its whole envelope. */
    static Slot<LogHeader> decode(UUID clusterId, LogKey key, byte[] bytes) {
        return Envelope.decodeSlot(
                clusterId, key, bytes, body -> readHeader(body, key, Envelope.readLength(key.format(), bytes)));
    }

    private static Slot.Written<LogHeader> readHeader(BinaryReader body, LogKey key, int envelopeBytes) {
        try {
            var header = new LogHeader(key, body.readRawBytes(body.getRemaining()), envelopeBytes);
            return new Slot.Written<>(header, header.committedOffset());
        } catch (IllegalArgumentException | ArithmeticException exception) {
            throw body.newCorruption("invalid log header: " + exception.getMessage());
        }
    }

    static void writeAppend(AppendColumns appends, int index, long offset, BinaryWriter writer) {
        writer.writeByte(APPEND_DATA)
                .writeLong(appends.getWriterIdHigh(index))
                .writeLong(appends.getWriterIdLow(index))
                .writeVarLong(appends.getGeneration(index))
                .writeVarLong(appends.getSequence(index))
                .writeVarLong(appends.getAcknowledgedSequence(index))
                .writeVarLong(offset)
                .writeVarInt(appends.getLength(index))
                .writeInt(appends.getCrc32c(index));
    }

    static void writeControlOperation(LogOperation operation, BinaryWriter writer) {
        switch (operation) {
            case AppendData append -> throw new IllegalArgumentException(append + " is not a control operation");
            case CreateSegment create -> {
                writer.writeByte(create.startOffset() == 0 ? CREATE_SEGMENT : CREATE_SEGMENT_AT_OFFSET);
                writeRetention(create.retention(), writer.writeString(create.name()))
                        .writeLong(create.creationToken());
                if (create.startOffset() > 0) {
                    writer.writeVarLong(create.startOffset());
                }
            }
            case OpenWriter open ->
                writer.writeByte(OPEN_WRITER)
                        .writeUuid(open.writerId())
                        .writeVarLong(open.generation())
                        .writeVarLong(open.lastSequence())
                        .writeLong(open.openToken());
            case LogOperation.SetMismatch mismatch ->
                writer.writeByte(SET_MISMATCH)
                        .writeUuid(mismatch.writerId())
                        .writeVarLong(mismatch.generation())
                        .writeVarLong(mismatch.lastSequence())
                        .writeVarLong(mismatch.sequence())
                        .writeBoolean(mismatch.isMismatch());
            case RemoveWriter remove -> writer.writeByte(REMOVE_WRITER).writeUuid(remove.writerId());
            case LogOperation.PutAttribute(long _, Attribute attribute) ->
                AttributeCodec.writeValue(
                        attribute,
                        writer.writeByte(PUT_ATTRIBUTE)
                                .writeLong(attribute.key().namespace())
                                .writeLong(attribute.key().index()));
            case LogOperation.DeleteAttributes(long _, AttributeRange range) ->
                writer.writeByte(DELETE_ATTRIBUTES)
                        .writeLong(range.namespace())
                        .writeLong(range.firstIndex())
                        .writeLong(range.lastIndex());
            case LogOperation.ChangeRule change -> {
                writer.writeByte(CHANGE_RULE)
                        .writeVarLong(change.version())
                        .writeVarLong(change.ruleId())
                        .writeBoolean(change.rule().isPresent());
                change.rule().ifPresent(rule -> RuleCodec.writeRule(rule, writer));
            }
            case LogOperation.StartGrace start ->
                RemovalCauses.writeCause(start.cause(), writer.writeByte(START_GRACE))
                        .writeVarLong(start.startOffset())
                        .writeVarLong(start.endOffset())
                        .writeVarLong(start.graceMillis());
            case LogOperation.DeferGrace _ -> writer.writeByte(DEFER_GRACE);
            case LogOperation.EndGrace end -> writer.writeByte(END_GRACE).writeVarLong(end.offset());
            case LogOperation.OpenImport open -> writer.writeByte(OPEN_IMPORT).writeBoolean(open.exclusive());
            case LogOperation.ImportWriter(long _, long generation, WriterProgress progress) ->
                writer.writeByte(IMPORT_WRITER)
                        .writeVarLong(generation)
                        .writeUuid(progress.writerId())
                        .writeVarLong(progress.lastSequence())
                        .writeVarLong(progress.digest().appendCount())
                        .writeLong(progress.digest().value())
                        .writeList(progress.recentOffsets().asList(), (offset, element) -> element.writeVarLong(offset))
                        .writeList(
                                progress.recentFingerprints().asList(),
                                (fingerprint, element) -> element.writeVarLong(fingerprint));
            case LogOperation.RenewGrace renew -> writer.writeByte(RENEW_GRACE).writeVarLong(renew.durationMillis());
            case SealSegment _ -> writer.writeByte(SEAL_SEGMENT);
            case TruncateSegment truncate -> writer.writeByte(TRUNCATE_SEGMENT).writeVarLong(truncate.startOffset());
            case DeleteSegment delete -> writer.writeByte(DELETE_SEGMENT).writeString(delete.name());
            case SetRetention set -> writeRetention(set.retention(), writer.writeByte(SET_RETENTION));
        }
    }

    /**
     * If the next operation is an append, advances to its offset, which its length and checksum follow, and returns true. Indexing a
     * header thus creates no object for an append.
     */
    static boolean trySkipToAppendOffset(BinaryReader reader) {
        if (reader.readByte() != APPEND_DATA) {
            reader.setPosition(reader.getPosition() - 1);
            return false;
        }
        reader.skipBytes(2 * Long.BYTES);
        reader.readVarLong();
        reader.readVarLong();
        reader.readVarLong();
        return true;
    }

    static LogOperation readOperation(BinaryReader reader, long segmentId) {
        int tag = reader.readByte();
        return switch (tag) {
            case APPEND_DATA ->
                new AppendData(
                        segmentId,
                        reader.readUuid(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarInt(),
                        reader.readInt());
            case CREATE_SEGMENT, CREATE_SEGMENT_AT_OFFSET ->
                new CreateSegment(
                        segmentId,
                        reader.readString(),
                        readRetention(reader),
                        reader.readLong(),
                        tag == CREATE_SEGMENT ? 0 : reader.readVarLong());
            case OPEN_WRITER ->
                new OpenWriter(
                        segmentId, reader.readUuid(), reader.readVarLong(), reader.readVarLong(), reader.readLong());
            case SET_MISMATCH ->
                new LogOperation.SetMismatch(
                        segmentId,
                        reader.readUuid(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readBoolean());
            case REMOVE_WRITER -> new RemoveWriter(segmentId, reader.readUuid());
            case CHANGE_RULE -> {
                reader.check(
                        segmentId == LogOperation.ChangeRule.GROUP_ID,
                        "a rule is in the group of segment %s",
                        segmentId);
                yield new LogOperation.ChangeRule(
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readBoolean() ? Optional.of(RuleCodec.readRule(reader)) : Optional.empty());
            }
            case START_GRACE ->
                new LogOperation.StartGrace(
                        segmentId,
                        RemovalCauses.readCause(reader),
                        reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readVarLong());
            case DEFER_GRACE -> new LogOperation.DeferGrace(segmentId);
            case END_GRACE -> new LogOperation.EndGrace(segmentId, reader.readVarLong());
            case OPEN_IMPORT -> new LogOperation.OpenImport(segmentId, reader.readBoolean());
            case IMPORT_WRITER ->
                new LogOperation.ImportWriter(segmentId, reader.readVarLong(), readWriterProgress(reader));
            case RENEW_GRACE -> new LogOperation.RenewGrace(segmentId, reader.readVarLong());
            case SEAL_SEGMENT -> new SealSegment(segmentId);
            case TRUNCATE_SEGMENT -> new TruncateSegment(segmentId, reader.readVarLong());
            case DELETE_SEGMENT -> new DeleteSegment(segmentId, reader.readString());
            case SET_RETENTION -> new SetRetention(segmentId, readRetention(reader));
            case PUT_ATTRIBUTE ->
                new LogOperation.PutAttribute(
                        segmentId,
                        AttributeCodec.readValue(new AttributeKey(reader.readLong(), reader.readLong()), reader));
            case DELETE_ATTRIBUTES -> new LogOperation.DeleteAttributes(segmentId, readAttributeRange(reader));
            default -> throw reader.newUnknownTag("log operation", tag);
        };
    }

    private static BinaryWriter writeRetention(RetentionPolicy retention, BinaryWriter writer) {
        return writer.writeVarLong(retention.maxAgeMillis()).writeVarLong(retention.maxSizeBytes());
    }

    private static RetentionPolicy readRetention(BinaryReader reader) {
        return new RetentionPolicy(reader.readVarLong(), reader.readVarLong());
    }

    private static WriterProgress readWriterProgress(BinaryReader reader) {
        var progress = new WriterProgress(
                reader.readUuid(),
                reader.readVarLong(),
                new AppendDigest(reader.readVarLong(), reader.readLong()),
                ImmutableLongArray.copyOf(reader.readList(BinaryReader::readVarLong)),
                ImmutableLongArray.copyOf(reader.readList(BinaryReader::readVarLong)));
        reader.check(
                progress.recentOffsets().length()
                        == progress.recentFingerprints().length(),
                "the offsets and fingerprints of writer %s differ in number",
                progress.writerId());
        return progress;
    }

    private static AttributeRange readAttributeRange(BinaryReader reader) {
        var range = new AttributeRange(reader.readLong(), reader.readLong(), reader.readLong());
        reader.check(range.firstIndex() <= range.lastIndex(), "%s is empty", range);
        return range;
    }
}
