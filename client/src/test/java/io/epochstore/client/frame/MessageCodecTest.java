package io.epochstore.client.frame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.grpc.StatusRuntimeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class MessageCodecTest {
    private static final ErrorDetail ERROR =
            ErrorDetail.newBuilder().setReason(ErrorReason.NOT_OWNER).build();

    @Test
    void decodesDataEndAndErrorEventsInOrder() {
        SubscribeResponse.Builder expected = SubscribeResponse.newBuilder().setPayload(ByteString.copyFromUtf8("abc"));
        expected.addEventsBuilder().setSubscriptionId(1).setOffset(10).setLength(3);
        expected.addEventsBuilder().setSubscriptionId(1).setOffset(13).setEndOfSegment(true);
        expected.addEventsBuilder().setSubscriptionId(2).setError(ERROR);

        assertThat(MessageCodec.SUBSCRIBE.responseDecoder().apply(encodeEvents()))
                .isEqualTo(expected.build());
    }

    @Test
    void payloadDoesNotShareTheSocketBuffer() {
        ByteBuf input = encodeEvents();
        SubscribeResponse response =
                MessageCodec.SUBSCRIBE.responseDecoder().apply(input.readSlice(input.readableBytes()));
        input.setZero(0, input.capacity());

        assertThat(response.getPayload().toStringUtf8()).isEqualTo("abc");
    }

    @Test
    void mutatedResponseIsDecodedOrRefusedWithAStatus() {
        var random = new SplittableRandom(1);
        int refusalCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            ByteBuf body = encodeEvents();
            body.setByte(random.nextInt(body.writerIndex()), random.nextInt());
            body.writerIndex(Math.min(body.writerIndex(), random.nextInt(4 * body.writerIndex())));
            MessageCodec<?, ?> codec = random.nextBoolean() ? MessageCodec.SUBSCRIBE : MessageCodec.APPEND;
            try {
                assertThat(codec.responseDecoder().apply(body)).isNotNull();
            } catch (StatusRuntimeException refusal) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isBetween(2000, 18_000);
    }

    private static ByteBuf encodeEvents() {
        ByteBuf body = Unpooled.buffer().writeIntLE(3);
        body.writeLongLE(1).writeLongLE(10).writeIntLE(3).writeIntLE(0);
        body.writeLongLE(1).writeLongLE(13).writeIntLE(0).writeIntLE(0);
        body.writeLongLE(2).writeLongLE(0).writeIntLE(0).writeIntLE(ERROR.getSerializedSize());
        return body.writeBytes(ERROR.toByteArray()).writeBytes("abc".getBytes(UTF_8));
    }
}
