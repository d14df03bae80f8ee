package io.epochstore.server.rpc.append;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendAnnotation;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.server.listener.RequestLimit;
import io.grpc.Detachable;
import io.grpc.HasByteBuffer;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An {@link AppendRequest} whose payload is still in the transport's buffers, which {@link #close} releases. The
 * generated parser would copy the payload to the heap twice. Not thread-safe.
 */
final class ReceivedAppends implements AutoCloseable {
    static final MethodDescriptor.Marshaller<ReceivedAppends> MARSHALLER = new RequestMarshaller();

    private static final Parser<AppendHeader> HEADER_PARSER = DiscardUnknownFieldsParser.wrap(AppendHeader.parser());
    private static final RequestLimit LIMIT = RequestLimit.forMethod(SegmentServiceGrpc.getAppendMethod());

    private static final int TAG_TYPE_BITS = 3;
    private static final int APPENDS_TAG =
            (AppendRequest.APPENDS_FIELD_NUMBER << TAG_TYPE_BITS) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int PAYLOAD_TAG =
            (AppendRequest.PAYLOAD_FIELD_NUMBER << TAG_TYPE_BITS) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private static final int ANNOTATIONS_TAG =
            (AppendRequest.ANNOTATIONS_FIELD_NUMBER << TAG_TYPE_BITS) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private final InputStream message;
    private final boolean exposesBuffers;
    private final List<AppendHeader> headers = new ArrayList<>();
    private final List<AppendAnnotation> annotations = new ArrayList<>();
    private long annotationBytes;
    private int appendCount;
    private int payloadBytes;

    private ReceivedAppends(InputStream message) {
        this.message = message;
        // False for a compressed message, and for one in which gRPC has merged small frames into an array.
        this.exposesBuffers = message instanceof HasByteBuffer buffers && buffers.byteBufferSupported();
    }

    /** Returns whether the batch has a permitted size, and its lengths add up to that of its payload. */
    Status validateFraming() {
        if (appendCount > ProtocolLimits.MAX_BATCH_ITEMS) {
            return Status.INVALID_ARGUMENT.withDescription(
                    "the batch has " + appendCount + " items; the limit is " + ProtocolLimits.MAX_BATCH_ITEMS);
        }
        long totalLength = 0;
        for (AppendHeader header : headers) {
            totalLength += Integer.toUnsignedLong(header.getLength());
        }
        Status status = AppendMessage.checkPayloadSize(totalLength, payloadBytes);
        return status.isOk() ? AppendMessage.checkAnnotations(annotations, headers.size()) : status;
    }

    /** Consumes a request whose framing is valid. The caller releases the payloads of the result. */
    AppendMessage toMessage(ByteBufAllocator allocator) {
        ImmutableLongArray.Builder requestIds = ImmutableLongArray.builder(headers.size());
        ByteBuf records = Unpooled.wrappedBuffer(new byte[headers.size() * AppendColumns.RECORD_BYTES])
                .clear();
        for (AppendHeader header : headers) {
            requestIds.add(header.getRequestId());
            AppendColumns.writeRecord(
                    records,
                    header.getSegmentId(),
                    header.getWriterIdHigh(),
                    header.getWriterIdLow(),
                    header.getGeneration(),
                    header.getSequence(),
                    header.getAcknowledgedSequence(),
                    toExpectedOffset(header),
                    header.getLength(),
                    header.getCrc32C());
        }
        ByteBuf payloads = allocator.buffer(payloadBytes, payloadBytes);
        readPayload(payloads, payloadBytes);
        return new AppendMessage(requestIds.build(), records, payloads, annotations);
    }

    List<AppendHeader> getHeaders() {
        return headers;
    }

    /** Writes the next {@code length} bytes of the payload to {@code target}. */
    void readPayload(ByteBuf target, int length) {
        try {
            if (!exposesBuffers) {
                target.writeBytes(message.readNBytes(length));
                return;
            }
            for (int remaining = length; remaining > 0; ) {
                ByteBuffer frame = requireNonNull(((HasByteBuffer) message).getByteBuffer());
                int count = Math.min(remaining, frame.remaining());
                target.writeBytes(frame.limit(frame.position() + count));
                // Skipping 0 bytes advances past an empty frame.
                remaining -= (int) message.skip(count);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public void close() {
        try {
            message.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** A negative offset from the client must be refused, and not be mistaken for {@link Append#ANY_OFFSET}. */
    private static long toExpectedOffset(AppendHeader header) {
        if (!header.hasExpectedOffset()) {
            return Append.ANY_OFFSET;
        }
        return header.getExpectedOffset() == Append.ANY_OFFSET ? Long.MIN_VALUE : header.getExpectedOffset();
    }

    /** Parses the fields, which may be in any order, and positions the message at its payload. */
    private void parseFields() throws IOException {
        message.mark(Integer.MAX_VALUE);
        CodedInputStream input = CodedInputStream.newInstance(message);
        int payloadPosition = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (tag == PAYLOAD_TAG) {
                payloadBytes = input.readRawVarint32();
                payloadPosition = input.getTotalBytesRead();
                input.skipRawBytes(payloadBytes);
            } else if (tag == APPENDS_TAG && ++appendCount <= ProtocolLimits.MAX_BATCH_ITEMS) {
                headers.add(input.readMessage(HEADER_PARSER, ExtensionRegistryLite.getEmptyRegistry()));
            } else if (tag == ANNOTATIONS_TAG) {
                readAnnotation(input);
            } else {
                input.skipField(tag);
            }
        }
        message.reset();
        message.skipNBytes(payloadPosition);
    }

    /** Checks the size first, because the parsed messages are many times larger. */
    private void readAnnotation(CodedInputStream input) throws IOException {
        int sizeBytes = input.readRawVarint32();
        annotationBytes += 1 + CodedOutputStream.computeUInt32SizeNoTag(sizeBytes) + Integer.toUnsignedLong(sizeBytes);
        if (annotationBytes > ProtocolLimits.MAX_ANNOTATION_BYTES) {
            throw new IOException("the annotations exceed " + ProtocolLimits.MAX_ANNOTATION_BYTES + " bytes");
        }
        annotations.add(AppendAnnotation.parseFrom(input.readRawBytes(sizeBytes)));
    }

    private static final class RequestMarshaller implements MethodDescriptor.Marshaller<ReceivedAppends> {
        @Override
        public ReceivedAppends parse(InputStream stream) {
            try {
                var request = new ReceivedAppends(
                        stream instanceof Detachable detachable && stream.markSupported()
                                ? detachable.detach()
                                : new ByteArrayInputStream(LIMIT.readRequest(stream)));
                try {
                    request.parseFields();
                    return request;
                } catch (IOException | RuntimeException failure) {
                    request.close();
                    throw failure;
                }
            } catch (IOException failure) {
                throw Status.INVALID_ARGUMENT
                        .withDescription("malformed AppendRequest: " + failure.getMessage())
                        .asRuntimeException();
            }
        }

        @Override
        public InputStream stream(ReceivedAppends request) {
            throw new UnsupportedOperationException("a node sends no append requests");
        }
    }
}
