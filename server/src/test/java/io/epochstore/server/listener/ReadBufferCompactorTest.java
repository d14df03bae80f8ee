package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReadBufferCompactorTest {
    private static final int FRAME_BYTES = 16_009;

    @Test
    void decoderRetainsAtMost64KiBAfterReadsOfAnySize() {
        var decoder = new ByteToMessageDecoder() {
            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
                input.skipBytes(input.readableBytes() / FRAME_BYTES * FRAME_BYTES);
            }
        };
        decoder.setCumulator(ReadBufferCompactor::cumulateInput);
        var allocator = new UnpooledByteBufAllocator(true);
        var channel = new EmbeddedChannel(new ReadBufferCompactor(), decoder);
        channel.config().setAllocator(allocator);
        var random = new SplittableRandom(1);

        for (int readIndex = 0; readIndex < 5000; readIndex++) {
            int capacityBytes = 1 << random.nextInt(12, 21);
            channel.writeInbound(allocator.ioBuffer(capacityBytes).writeZero(random.nextInt(capacityBytes) + 1));

            assertThat(allocator.metric().usedDirectMemory()
                            + allocator.metric().usedHeapMemory())
                    .as("bytes retained after read %s", readIndex)
                    .isLessThanOrEqualTo(64 << 10);
        }
        channel.finishAndReleaseAll();
    }
}
