package io.epochstore.server.rpc.read;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.epochstore.protocol.ResponseChecksum;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.SubscriptionEvent;
import io.epochstore.server.listener.PrechargedResponse;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;

/**
 * A response whose last field is the concatenation of direct buffers. A generated message would first copy all of them to
 * the heap.
 *
 * @param fields the message without that field
 * @param payload charged by the sender, and borrowed until the response is sent, which consumes their readable bytes
 */
record PayloadResponse(MessageLite fields, int payloadFieldNumber, List<ByteBuf> payload) {
    static final MethodDescriptor.Marshaller<PayloadResponse> MARSHALLER = new ResponseMarshaller();

    PayloadResponse(ReadResponse fields, List<ByteBuf> data) {
        this(fields, ReadResponse.DATA_FIELD_NUMBER, data);
    }

    /** Returns a response of {@code Read} with its checksum. */
    static PayloadResponse ofRead(long offset, long endOffset, List<ByteBuf> data) {
        ReadResponse fields = ReadResponse.newBuilder()
                .setOffset(offset)
                .setEndOffset(endOffset)
                .build();
        return new PayloadResponse(
                fields.toBuilder()
                        .setCrc32C(finishChecksum(ResponseChecksum.startRead(fields), data))
                        .build(),
                data);
    }

    /** Returns a response of {@code Subscribe} with its checksum. */
    static PayloadResponse ofEvents(List<SubscriptionEvent> events, List<Receipt> receipts, List<ByteBuf> payload) {
        SubscribeResponse fields = SubscribeResponse.newBuilder()
                .addAllEvents(events)
                .addAllReceipts(receipts)
                .setCrc32C(finishChecksum(ResponseChecksum.startEvents(events), payload))
                .build();
        return new PayloadResponse(fields, SubscribeResponse.PAYLOAD_FIELD_NUMBER, payload);
    }

    /** Returns a response of {@code SubscribePrefix} with its checksum. */
    static PayloadResponse ofPrefix(PrefixResponse.Builder fields, List<ByteBuf> payload) {
        fields.setCrc32C(finishChecksum(ResponseChecksum.startPrefix(fields), payload));
        return new PayloadResponse(fields.build(), PrefixResponse.PAYLOAD_FIELD_NUMBER, payload);
    }

    private static int finishChecksum(ResponseChecksum checksum, List<ByteBuf> payload) {
        payload.forEach(part -> checksum.addData(part, part.readerIndex(), part.readableBytes()));
        return checksum.getValue();
    }

    /** Returns the encoding of everything that precedes the payload's bytes. */
    private byte[] encodePrefix(int payloadBytes) {
        byte[] prefix = new byte
                [fields.getSerializedSize() + CodedOutputStream.computeUInt32Size(payloadFieldNumber, payloadBytes)];
        CodedOutputStream output = CodedOutputStream.newInstance(prefix);
        try {
            fields.writeTo(output);
            output.writeTag(payloadFieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(payloadBytes);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return prefix;
    }

    private static final class ResponseMarshaller implements MethodDescriptor.Marshaller<PayloadResponse> {
        @Override
        public InputStream stream(PayloadResponse response) {
            return new EncodedStream(response);
        }

        @Override
        public PayloadResponse parse(InputStream stream) {
            throw new UnsupportedOperationException("a node receives no segment data in responses");
        }
    }

    private static final class EncodedStream extends InputStream implements Drainable, KnownLength, PrechargedResponse {
        /** gRPC accepts only arrays. One of this size stays in the processor's cache between the two copies. */
        private static final int TRANSFER_BYTES = 64 << 10;

        private final Iterator<ByteBuf> laterParts;
        private final int prechargedBytes;
        private ByteBuf part;
        private int remainingBytes;

        EncodedStream(PayloadResponse response) {
            int payloadBytes = 0;
            for (ByteBuf buffer : response.payload) {
                payloadBytes += buffer.readableBytes();
            }
            part = Unpooled.wrappedBuffer(response.encodePrefix(payloadBytes));
            laterParts = response.payload.iterator();
            remainingBytes = part.readableBytes() + payloadBytes;
            prechargedBytes = payloadBytes;
        }

        @Override
        public int getPrechargedBytes() {
            return prechargedBytes;
        }

        @Override
        public int available() {
            return remainingBytes;
        }

        @Override
        public int read() {
            byte[] value = new byte[1];
            return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
        }

        @Override
        public int read(byte[] target, int targetIndex, int maxLength) {
            int length = Math.min(maxLength, remainingBytes);
            for (int copiedBytes = 0; copiedBytes < length; ) {
                if (!part.isReadable()) {
                    part = laterParts.next();
                }
                int count = Math.min(length - copiedBytes, part.readableBytes());
                part.readBytes(target, targetIndex + copiedBytes, count);
                copiedBytes += count;
            }
            remainingBytes -= length;
            return length == 0 && maxLength > 0 ? -1 : length;
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            int sizeBytes = remainingBytes;
            byte[] transfer = new byte[Math.min(sizeBytes, TRANSFER_BYTES)];
            while (remainingBytes > 0) {
                target.write(transfer, 0, read(transfer, 0, transfer.length));
            }
            return sizeBytes;
        }
    }
}
