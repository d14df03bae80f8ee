package io.epochstore.server.rpc.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.ReadResponse;
import io.grpc.Drainable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadResponseTest {
    private static final ReadResponse FIELDS =
            ReadResponse.newBuilder().setOffset(5).setEndOffset(1L << 40).build();

    @ParameterizedTest
    @ValueSource(ints = {1, 127, 128, 200_000})
    void encodesTheSameBytesAsTheGeneratedMessage(int length) throws IOException {
        byte[] data = new byte[length];
        new Random(1).nextBytes(data);
        byte[] expected =
                FIELDS.toBuilder().setData(ByteString.copyFrom(data)).build().toByteArray();
        var drained = new ByteArrayOutputStream();

        assertThat(openStream(data).available()).isEqualTo(expected.length);
        assertThat(openStream(data).readAllBytes()).isEqualTo(expected);
        assertThat(((Drainable) openStream(data)).drainTo(drained)).isEqualTo(expected.length);
        assertThat(drained.toByteArray()).isEqualTo(expected);
    }

    private static InputStream openStream(byte[] data) {
        ByteBuf bytes = Unpooled.wrappedBuffer(data);
        return PayloadResponse.MARSHALLER.stream(
                new PayloadResponse(FIELDS, List.of(bytes.readSlice(data.length / 3), Unpooled.EMPTY_BUFFER, bytes)));
    }
}
