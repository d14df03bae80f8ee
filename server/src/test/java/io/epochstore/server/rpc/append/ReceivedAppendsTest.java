package io.epochstore.server.rpc.append;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendRequest;
import io.grpc.internal.CompositeReadableBuffer;
import io.grpc.internal.ReadableBuffer;
import io.grpc.internal.ReadableBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceivedAppendsTest {
    private static final List<AppendHeader> HEADERS = List.of(
            AppendHeader.newBuilder().setRequestId(1).setLength(1).build(),
            AppendHeader.newBuilder().setRequestId(2).setLength(39_999).build());
    private static final ByteString PAYLOAD = createPayload(40_000);
    private static final ByteString HEADER_FIELDS =
            AppendRequest.newBuilder().addAllAppends(HEADERS).build().toByteString();
    private static final ByteString PAYLOAD_FIELD = encodePayloadField(PAYLOAD);

    private int openFrameCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 1000, 1024, 16_384, 100_000})
    void readsThePayloadAndReleasesEveryFrame(int frameBytes) {
        assertParsed(splitIntoFrames(HEADER_FIELDS.concat(PAYLOAD_FIELD), frameBytes));
        assertThat(openFrameCount).isZero();
    }

    @Test
    void acceptsUnknownRepeatedAndReorderedFields() {
        ByteString unknownField =
                UnknownFieldSet.newBuilder().mergeVarintField(99, 7).build().toByteString();

        assertParsed(splitIntoFrames(
                ByteString.copyFrom(
                        List.of(encodePayloadField(createPayload(3)), PAYLOAD_FIELD, unknownField, HEADER_FIELDS)),
                16_384));
        assertThat(openFrameCount).isZero();
    }

    @Test
    void retainsNoUnknownFieldOfAHeader() {
        AppendRequest.Builder request =
                AppendRequest.newBuilder().addAllAppends(HEADERS).setPayload(PAYLOAD);
        request.getAppendsBuilder(0)
                .setUnknownFields(
                        UnknownFieldSet.newBuilder().mergeVarintField(99, 7).build());

        assertParsed(splitIntoFrames(request.build().toByteString(), 16_384));
    }

    @Test
    void acceptsAStreamWithoutBuffers() {
        assertParsed(
                new ByteArrayInputStream(HEADER_FIELDS.concat(PAYLOAD_FIELD).toByteArray()));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 30_000})
    void refusesAndReleasesATruncatedMessage(int length) {
        InputStream message =
                splitIntoFrames(HEADER_FIELDS.concat(PAYLOAD_FIELD).substring(0, length), 16_384);

        assertThatThrownBy(() -> ReceivedAppends.MARSHALLER.parse(message))
                .hasMessageStartingWith("INVALID_ARGUMENT: malformed AppendRequest");
        assertThat(openFrameCount).isZero();
    }

    @Test
    void parsesNoHeadersBeyondTheBatchLimit() {
        ByteString fields = ByteString.copyFrom(Collections.nCopies(ProtocolLimits.MAX_BATCH_ITEMS, HEADER_FIELDS));

        try (ReceivedAppends request = ReceivedAppends.MARSHALLER.parse(splitIntoFrames(fields, 16_384))) {
            assertThat(request.getHeaders()).hasSize(ProtocolLimits.MAX_BATCH_ITEMS);
            assertThat(request.validateFraming().getDescription()).contains("16384", "the limit is 8192");
        }
        assertThat(openFrameCount).isZero();
    }

    private static void assertParsed(InputStream message) {
        ByteBuf actual = Unpooled.buffer();
        try (ReceivedAppends request = ReceivedAppends.MARSHALLER.parse(message)) {
            assertThat(request.validateFraming().isOk()).isTrue();
            assertThat(request.getHeaders()).isEqualTo(HEADERS);
            HEADERS.forEach(header -> request.readPayload(actual, header.getLength()));
        }
        assertThat(ByteString.copyFrom(actual.nioBuffer())).isEqualTo(PAYLOAD);
    }

    /** Builds a message as gRPC's deframer does, and counts its frames in {@code openFrameCount} until they are closed. */
    private InputStream splitIntoFrames(ByteString fields, int frameBytes) {
        var message = new CompositeReadableBuffer();
        for (int index = 0; index < fields.size(); index += frameBytes) {
            ReadableBuffer frame = ReadableBuffers.wrap(
                    ByteBuffer.wrap(fields.substring(index, Math.min(index + frameBytes, fields.size()))
                            .toByteArray()));
            openFrameCount++;
            message.addBuffer(Reflection.newProxy(ReadableBuffer.class, (_, method, arguments) -> {
                openFrameCount -= method.getName().equals("close") ? 1 : 0;
                return method.invoke(frame, arguments);
            }));
        }
        return ReadableBuffers.openStream(message, true);
    }

    private static ByteString encodePayloadField(ByteString payload) {
        return AppendRequest.newBuilder().setPayload(payload).build().toByteString();
    }

    private static ByteString createPayload(int length) {
        byte[] bytes = new byte[length];
        new Random(1).nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
