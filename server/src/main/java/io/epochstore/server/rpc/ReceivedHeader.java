package io.epochstore.server.rpc;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.WriterKey;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.AppendHeader;
import io.netty.buffer.ByteBuf;
import java.io.IOException;

/**
 * An {@link AppendHeader}, decoded without the generated parser's builder and message. The values are not validated.
 *
 * @param expectedOffset as in {@link Append}
 */
record ReceivedHeader(
        long requestId,
        WriterKey writer,
        long generation,
        long sequence,
        long acknowledgedSequence,
        long expectedOffset,
        int crc32c,
        int length) {
    static final int TAG_TYPE_BITS = 3;

    private static final int REQUEST_ID = (AppendHeader.REQUEST_ID_FIELD_NUMBER << TAG_TYPE_BITS) | WIRETYPE_VARINT;
    private static final int SEGMENT_ID = (AppendHeader.SEGMENT_ID_FIELD_NUMBER << TAG_TYPE_BITS) | WIRETYPE_VARINT;
    private static final int WRITER_ID_HIGH =
            (AppendHeader.WRITER_ID_HIGH_FIELD_NUMBER << TAG_TYPE_BITS) | WIRETYPE_FIXED64;
    private static final int WRITER_ID_LOW =
            (AppendHeader.WRITER_ID_LOW_FIELD_NUMBER << TAG_TYPE_BITS) | WIRETYPE_FIXED64;
    private static final int GENERATION = (AppendHeader.GENERATION_FIELD_NUMBER << TAG_TYPE_BITS) | WIRETYPE_VARINT;
    private static final int SEQUENCE = (AppendHeader.SEQUENCE_FIELD_NUMBER << TAG_TYPE_BITS) | WIRETYPE_VARINT;
    private static final int ACKNOWLEDGED_SEQUENCE =
            (AppendHeader.ACKNOWLEDGED_SEQUENCE_FIELD_NUMBER << TAG_TYPE_BITS) | WIRETYPE_VARINT;
    private static final int LENGTH = (AppendHeader.LENGTH_FIELD_NUMBER << TAG_TYPE_BITS) | WIRETYPE_VARINT;
    private static final int CRC32C = (AppendHeader.CRC32C_FIELD_NUMBER << TAG_TYPE_BITS) | WIRETYPE_FIXED32;
    private static final int EXPECTED_OFFSET =
            (AppendHeader.EXPECTED_OFFSET_FIELD_NUMBER << TAG_TYPE_BITS) | WIRETYPE_VARINT;

    /** Reads a length and then a header of that length. */
    static ReceivedHeader readHeader(CodedInputStream input) throws IOException {
        long requestId = 0;
        long segmentId = 0;
        long writerIdHigh = 0;
        long writerIdLow = 0;
        long generation = 0;
        long sequence = 0;
        long acknowledgedSequence = 0;
        long expectedOffset = Append.ANY_OFFSET;
        int crc32c = 0;
        int length = 0;
        int outerLimit = input.pushLimit(input.readRawVarint32());
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (tag) {
                case REQUEST_ID -> requestId = input.readRawVarint64();
                case SEGMENT_ID -> segmentId = input.readRawVarint64();
                case WRITER_ID_HIGH -> writerIdHigh = input.readRawLittleEndian64();
                case WRITER_ID_LOW -> writerIdLow = input.readRawLittleEndian64();
                case GENERATION -> generation = input.readRawVarint64();
                case SEQUENCE -> sequence = input.readRawVarint64();
                case ACKNOWLEDGED_SEQUENCE -> acknowledgedSequence = input.readRawVarint64();
                case LENGTH -> length = input.readRawVarint32();
                case CRC32C -> crc32c = input.readRawLittleEndian32();
                case EXPECTED_OFFSET -> expectedOffset = toExpectedOffset(input.readRawVarint64());
                default -> input.skipField(tag);
            }
        }
        // The end of a truncated stream also reads as tag 0; skipping the missing bytes then fails.
        input.skipRawBytes(input.getBytesUntilLimit());
        input.popLimit(outerLimit);
        var writer = new WriterKey(segmentId, writerIdHigh, writerIdLow);
        return new ReceivedHeader(
                requestId, writer, generation, sequence, acknowledgedSequence, expectedOffset, crc32c, length);
    }

    /** A negative offset from the client must be refused, and not be mistaken for {@link Append#ANY_OFFSET}. */
    private static long toExpectedOffset(long fieldValue) {
        return fieldValue == Append.ANY_OFFSET ? Long.MIN_VALUE : fieldValue;
    }

    int getContainerId() {
        return Routing.getContainerOfSegment(writer.segmentId());
    }

    Append toAppend(ByteBuf payloads, int payloadIndex) {
        return new Append(
                writer,
                generation,
                sequence,
                acknowledgedSequence,
                expectedOffset,
                crc32c,
                payloads,
                payloadIndex,
                length);
    }
}
