package io.epochstore.core.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.layout.BinaryReader;
import io.epochstore.core.layout.BinaryWriter;
import io.epochstore.core.layout.Envelope;
import io.epochstore.core.layout.Format;
import io.epochstore.core.layout.LogKey;
import io.epochstore.core.layout.Slot;
import io.epochstore.core.log.LogOperation.AppendData;
import io.epochstore.core.log.LogOperation.CreateSegment;
import io.epochstore.core.log.LogOperation.DeleteSegment;
import io.epochstore.core.log.LogOperation.OpenWriter;
import io.epochstore.core.log.LogOperation.SealSegment;
import io.epochstore.core.log.LogOperation.SetRetention;
import io.epochstore.core.log.LogOperation.TruncateSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The stored format of log headers, specified in {@code docs/formats/log.md}. A group is one segment's operations. */
final class LogCodec {
    private static final int CREATE_SEGMENT = 1;
    private static final int OPEN_WRITER = 2;
    private static final int APPEND_DATA = 3;
    private static final int SEAL_SEGMENT = 4;
    private static final int TRUNCATE_SEGMENT = 5;
    private static final int DELETE_SEGMENT = 6;
    private static final int SET_RETENTION = 7;

    private LogCodec() {}

    static byte[] encode(
            UUID clusterId, LogKey key, long committedOffset, long commitTimeMillis, List<List<LogOperation>> groups) {
        BinaryWriter body = new BinaryWriter(4096)
                .writeVarLong(committedOffset)
                .writeLong(commitTimeMillis)
                .writeList(groups, LogCodec::writeGroup);
        return Envelope.encode(clusterId, key, body.toByteArray());
    }

    /** Decodes a slot from {@code bytes}, which must include its whole envelope. */
    static Slot<LogHeader> decode(UUID clusterId, LogKey key, byte[] bytes) {
        return Envelope.decodeSlot(
                clusterId, key, bytes, body -> readHeader(body, key, Envelope.readLength(key.format(), bytes)));
    }

    private static Slot.Written<LogHeader> readHeader(BinaryReader body, LogKey key, int envelopeBytes) {
        long committedOffset = body.readVarLong();
        long commitTimeMillis = body.readLong();
        List<List<LogOperation>> groups = body.readList(LogCodec::readGroup);
        try {
            return new Slot.Written<>(
                    buildHeader(key, committedOffset, commitTimeMillis, groups, envelopeBytes), committedOffset);
        } catch (IllegalArgumentException | ArithmeticException exception) {
            throw body.newCorruption("invalid log header: " + exception.getMessage());
        }
    }

    /** Computes payload positions. Both assembly and decoding use it, so both check the window and contiguity. */
    static LogHeader buildHeader(
            LogKey key,
            long committedOffset,
            long commitTimeMillis,
            List<List<LogOperation>> groups,
            int envelopeBytes) {
        checkArgument(
                committedOffset <= key.offset() && key.offset() - committedOffset < Format.LOG_WINDOW,
                "slot %s is outside the window at committedOffset %s",
                key.offset(),
                committedOffset);
        List<SegmentOperations> segments = new ArrayList<>(groups.size());
        int position = envelopeBytes;
        long previousId = -1;
        for (List<LogOperation> group : groups) {
            SegmentOperations segment = buildSegment(group, position);
            checkArgument(
                    segment.segmentId() > previousId, "segment %s follows segment %s", segment.segmentId(), previousId);
            previousId = segment.segmentId();
            position = Math.addExact(position, segment.payloadLength());
            segments.add(segment);
        }
        return new LogHeader(key, committedOffset, commitTimeMillis, segments, position);
    }

    private static SegmentOperations buildSegment(List<LogOperation> group, int payloadPosition) {
        long startOffset = 0;
        int payloadLength = 0;
        for (LogOperation operation : group) {
            if (operation instanceof AppendData append) {
                if (payloadLength == 0) {
                    startOffset = append.offset();
                }
                checkArgument(
                        append.getEndOffset() > append.offset(),
                        "append at offset %s has invalid length %s",
                        append.offset(),
                        append.length());
                checkArgument(
                        append.offset() == startOffset + payloadLength,
                        "append has offset %s, expected %s",
                        append.offset(),
                        startOffset + payloadLength);
                payloadLength = Math.addExact(payloadLength, append.length());
            }
        }
        return new SegmentOperations(group.getFirst().segmentId(), group, startOffset, payloadPosition, payloadLength);
    }

    private static void writeGroup(List<LogOperation> group, BinaryWriter writer) {
        writer.writeVarLong(group.getFirst().segmentId()).writeList(group, LogCodec::writeOperation);
    }

    private static List<LogOperation> readGroup(BinaryReader body) {
        long segmentId = body.readVarLong();
        List<LogOperation> group = body.readList(reader -> readOperation(reader, segmentId));
        body.check(!group.isEmpty(), "segment %s has no operations", segmentId);
        return group;
    }

    private static void writeOperation(LogOperation operation, BinaryWriter writer) {
        switch (operation) {
            case AppendData append ->
                writer.writeByte(APPEND_DATA)
                        .writeUuid(append.writerId())
                        .writeVarLong(append.generation())
                        .writeVarLong(append.sequence())
                        .writeVarLong(append.acknowledgedSequence())
                        .writeVarLong(append.offset())
                        .writeVarInt(append.length())
                        .writeInt(append.crc32c());
            case CreateSegment create ->
                writeRetention(
                                create.retention(),
                                writer.writeByte(CREATE_SEGMENT).writeString(create.name()))
                        .writeLong(create.creationToken());
            case OpenWriter open ->
                writer.writeByte(OPEN_WRITER)
                        .writeUuid(open.writerId())
                        .writeVarLong(open.generation())
                        .writeVarLong(open.lastSequence())
                        .writeLong(open.openToken());
            case SealSegment _ -> writer.writeByte(SEAL_SEGMENT);
            case TruncateSegment truncate -> writer.writeByte(TRUNCATE_SEGMENT).writeVarLong(truncate.startOffset());
            case DeleteSegment delete -> writer.writeByte(DELETE_SEGMENT).writeString(delete.name());
            case SetRetention set -> writeRetention(set.retention(), writer.writeByte(SET_RETENTION));
        }
    }

    private static LogOperation readOperation(BinaryReader reader, long segmentId) {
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
            case CREATE_SEGMENT ->
                new CreateSegment(segmentId, reader.readString(), readRetention(reader), reader.readLong());
            case OPEN_WRITER ->
                new OpenWriter(
                        segmentId, reader.readUuid(), reader.readVarLong(), reader.readVarLong(), reader.readLong());
            case SEAL_SEGMENT -> new SealSegment(segmentId);
            case TRUNCATE_SEGMENT -> new TruncateSegment(segmentId, reader.readVarLong());
            case DELETE_SEGMENT -> new DeleteSegment(segmentId, reader.readString());
            case SET_RETENTION -> new SetRetention(segmentId, readRetention(reader));
            default -> throw reader.newCorruption("unknown log operation tag " + tag);
        };
    }

    private static BinaryWriter writeRetention(RetentionPolicy retention, BinaryWriter writer) {
        return writer.writeVarLong(retention.maxAgeMillis()).writeVarLong(retention.maxSizeBytes());
    }

    private static RetentionPolicy readRetention(BinaryReader reader) {
        return new RetentionPolicy(reader.readVarLong(), reader.readVarLong());
    }
}
