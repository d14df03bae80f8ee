package io.epochstore.client.frame;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.frame.FrameType;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.SubscriptionEvent;
import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Converts the messages of one streaming method to frames and back. Thread-safe. */
public record MessageCodec<Q, R>(
        MethodDescriptor<Q, R> method,
        ToIntFunction<Q> requestSizer,
        BiFunction<Q, ByteBufAllocator, ByteBuf> requestEncoder,
        Function<ByteBuf, R> responseDecoder) {
    private static final long ANY_OFFSET = -1;

    public static final MessageCodec<AppendRequest, AppendResponse> APPEND = new MessageCodec<>(
            SegmentServiceGrpc.getAppendMethod(),
            MessageCodec::computeBodyBytes,
            MessageCodec::encodeAppends,
            MessageCodec::decodeReplies);

    public static final MessageCodec<SubscribeRequest, SubscribeResponse> SUBSCRIBE = new MessageCodec<>(
            SegmentServiceGrpc.getSubscribeMethod(),
            SubscribeRequest::getSerializedSize,
            (request, allocator) -> FrameFormat.encodeFrame(allocator, FrameType.MESSAGE, request),
            MessageCodec::decodeEvents);

    /** Returns empty for a method that only gRPC carries. */
    @SuppressWarnings("unchecked") // The codec's method has these type arguments.
    public static <Q, R> Optional<MessageCodec<Q, R>> findCodec(MethodDescriptor<Q, R> method) {
        return Stream.<MessageCodec<?, ?>>of(APPEND, SUBSCRIBE)
                .filter(codec -> codec.method.equals(method))
                .map(codec -> (MessageCodec<Q, R>) codec)
                .findFirst();
    }

    private static int computeBodyBytes(AppendRequest request) {
        return Integer.BYTES
                + request.getAppendsCount() * (Long.BYTES + FrameFormat.APPEND_RECORD_BYTES)
                + request.getPayload().size()
                + createTrailer(request).getSerializedSize();
    }

    private static AppendRequest createTrailer(AppendRequest request) {
        return request.getAnnotationsCount() == 0
                ? AppendRequest.getDefaultInstance()
                : AppendRequest.newBuilder()
                        .addAllAnnotations(request.getAnnotationsList())
                        .build();
    }

    private static ByteBuf encodeAppends(AppendRequest request, ByteBufAllocator allocator) {
        ByteBuf frame = FrameFormat.allocateFrame(allocator, FrameType.MESSAGE, computeBodyBytes(request))
                .writeIntLE(request.getAppendsCount());
        for (AppendHeader append : request.getAppendsList()) {
            frame.writeLongLE(append.getRequestId());
        }
        for (AppendHeader append : request.getAppendsList()) {
            frame.writeLongLE(append.getSegmentId())
                    .writeLongLE(append.getWriterIdHigh())
                    .writeLongLE(append.getWriterIdLow())
                    .writeLongLE(append.getGeneration())
                    .writeLongLE(append.getSequence())
                    .writeLongLE(append.getAcknowledgedSequence())
                    .writeLongLE(append.hasExpectedOffset() ? append.getExpectedOffset() : ANY_OFFSET)
                    .writeIntLE(append.getLength())
                    .writeIntLE(append.getCrc32C());
        }
        PayloadParts.forEachPart(request.getPayload(), frame::writeBytes);
        return frame.writeBytes(createTrailer(request).toByteArray());
    }

    private static AppendResponse decodeReplies(ByteBuf body) {
        ByteBuf records = readRecords(body, FrameFormat.REPLY_RECORD_BYTES);
        AppendResponse.Builder response = AppendResponse.newBuilder();
        while (records.isReadable()) {
            AppendReply.Builder reply =
                    AppendReply.newBuilder().setRequestId(records.readLongLE()).setOffset(records.readLongLE());
            int errorBytes = records.readIntLE();
            response.addReplies(errorBytes == 0 ? reply : reply.setError(readError(body, errorBytes)));
        }
        return response.addAllReceipts(
                        readTrailer(body, AppendResponse.parser()).getReceiptsList())
                .build();
    }

    private static SubscribeResponse decodeEvents(ByteBuf body) {
        SubscribeResponse.Builder response = SubscribeResponse.newBuilder();
        if (body.isReadable(2 * Integer.BYTES) && body.getIntLE(body.readerIndex()) == FrameFormat.CHECKSUM_MARKER) {
            response.setCrc32C(body.skipBytes(Integer.BYTES).readIntLE());
        }
        ByteBuf records = readRecords(body, FrameFormat.EVENT_RECORD_BYTES);
        long totalLength = 0;
        while (records.isReadable()) {
            SubscriptionEvent.Builder event = SubscriptionEvent.newBuilder()
                    .setSubscriptionId(records.readLongLE())
                    .setOffset(records.readLongLE())
                    .setLength(records.readIntLE());
            int errorBytes = records.readIntLE();
            totalLength += Integer.toUnsignedLong(event.getLength());
            response.addEvents(
                    errorBytes == 0
                            ? event.setEndOfSegment(event.getLength() == 0)
                            : event.setError(readError(body, errorBytes)));
        }
        if (totalLength > body.readableBytes()) {
            throw FrameFormat.createViolation(
                    "the event lengths total " + totalLength + " bytes, but the payload has " + body.readableBytes());
        }
        ByteString payload = toByteString(body, (int) totalLength);
        return response.setPayload(payload)
                .addAllReceipts(readTrailer(body.skipBytes(payload.size()), SubscribeResponse.parser())
                        .getReceiptsList())
                .build();
    }

    /** Parses the rest of {@code body}, which has the fields that the records cannot express. */
    private static <T> T readTrailer(ByteBuf body, Parser<T> parser) {
        try {
            return parser.parseFrom(body.nioBuffer());
        } catch (InvalidProtocolBufferException malformed) {
            throw FrameFormat.createViolation(
                    "malformed trailer of " + body.readableBytes() + " bytes: " + malformed.getMessage());
        }
    }

    private static ByteBuf readRecords(ByteBuf body, int recordBytes) {
        return body.readSlice(FrameFormat.readRecordCount(body, recordBytes) * recordBytes);
    }

    private static ErrorDetail readError(ByteBuf body, int errorBytes) {
        try {
            return ErrorDetail.parseFrom(body.readSlice(errorBytes).nioBuffer());
        } catch (InvalidProtocolBufferException | IndexOutOfBoundsException | IllegalArgumentException malformed) {
            throw FrameFormat.createViolation("malformed error of " + errorBytes + " bytes: " + malformed.getMessage());
        }
    }

    /** A body that the call has assembled owns its array. Any other is a slice of a socket's buffer. */
    private static ByteString toByteString(ByteBuf body, int length) {
        return body instanceof UnpooledHeapByteBuf
                ? UnsafeByteOperations.unsafeWrap(body.array(), body.readerIndex(), length)
                : ByteString.copyFrom(body.nioBuffer(body.readerIndex(), length));
    }
}
