package io.epochstore.protocol.frame;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.epochstore.protocol.ProtocolLimits;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/** The constants of the frame transport, and the encoding of a frame: its body's length, its type and its body. */
public final class FrameFormat {
    /** The protocol's name in the TLS handshake. */
    public static final String APPLICATION_PROTOCOL = "epochstore-frames/1";

    /** The first bytes in each direction. An HTTP/1 or HTTP/2 server refuses them without waiting for more. */
    public static final ByteString PREFACE = ByteString.copyFromUtf8("EPOCHSTORE * FRAMES/1\r\n\r\n");

    public static final int HEADER_BYTES = Integer.BYTES + 1;

    /** The size of an append in a request, without its request id and its payload. */
    public static final int APPEND_RECORD_BYTES = 64;

    /** The size of a reply to an append, without its error. */
    public static final int REPLY_RECORD_BYTES = 20;

    /** The size of a subscription's event, without its data and its error. */
    public static final int EVENT_RECORD_BYTES = 24;

    /** Starts a response that has a checksum. No single bit error turns it into a valid count. */
    public static final int CHECKSUM_MARKER = -1;

    private FrameFormat() {}

    /** Returns a buffer that holds a frame's header, and has room for exactly {@code bodyBytes} more. */
    public static ByteBuf allocateFrame(ByteBufAllocator allocator, FrameType type, int bodyBytes) {
        int frameBytes = HEADER_BYTES + bodyBytes;
        return allocator.buffer(frameBytes, frameBytes).writeIntLE(bodyBytes).writeByte(type.code);
    }

    public static ByteBuf encodeFrame(ByteBufAllocator allocator, FrameType type, MessageLite body) {
        return allocateFrame(allocator, type, body.getSerializedSize()).writeBytes(body.toByteArray());
    }

    /** Returns the preface followed by {@code firstFrame}, which it releases. */
    public static ByteBuf prependPreface(ByteBufAllocator allocator, ByteBuf firstFrame) {
        ByteBuf bytes = allocator.buffer(PREFACE.size() + firstFrame.readableBytes());
        bytes.writeBytes(PREFACE.toByteArray()).writeBytes(firstFrame);
        firstFrame.release();
        return bytes;
    }

    /** Reads the count with which a message starts, and checks that so many records of {@code recordBytes} follow. */
    public static int readRecordCount(ByteBuf body, int recordBytes) {
        int bodyBytes = body.readableBytes();
        long count = bodyBytes < Integer.BYTES ? 0 : body.readUnsignedIntLE();
        if (count > ProtocolLimits.MAX_BATCH_ITEMS) {
            throw createViolation("the batch has " + count + " items; the limit is " + ProtocolLimits.MAX_BATCH_ITEMS);
        }
        if (Integer.BYTES + count * recordBytes > bodyBytes) {
            throw createViolation("a message of " + bodyBytes + " bytes is too short for " + count + " items");
        }
        return (int) count;
    }

    /** Returns the exception that ends a call whose peer has sent malformed input. */
    public static StatusRuntimeException createViolation(String description) {
        return Status.INVALID_ARGUMENT.withDescription(description).asRuntimeException();
    }
}
