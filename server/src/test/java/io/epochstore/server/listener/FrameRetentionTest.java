package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameRetentionTest {
    private static final int FRAME_OFFSET = 9;
    private static final int FRAME_BYTES = 16 << 10;

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final ReadBufferCompactor compactor = new ReadBufferCompactor();
    private final byte[] content = new byte[60_000];
    private final ByteBuf socketBuffer = Unpooled.directBuffer(content.length);

    @BeforeEach
    void fillSocketBuffer() {
        new Random(1).nextBytes(content);
        socketBuffer.writeBytes(content);
    }

    @AfterEach
    void assertBuffersReleased() {
        assertThat(socketBuffer.refCnt()).isZero();
        assertThat(getAllocatedBytes()).isZero();
    }

    @Test
    void doesNotCopyFrameThatIsConsumedDuringRead() {
        readSocket(input -> {
            ByteBuf frame = compactor.retainFrame(allocator, input.slice(FRAME_OFFSET, FRAME_BYTES));
            assertThat(frame).isEqualTo(Unpooled.wrappedBuffer(content, FRAME_OFFSET, FRAME_BYTES));
            assertThat(getAllocatedBytes()).isZero();
            frame.release();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {100, FRAME_BYTES})
    void releasesSocketBufferAndPreservesPartlyReadFrame(int frameBytes) {
        List<ByteBuf> retained = new ArrayList<>();
        readSocket(input -> {
            ByteBuf frame = compactor.retainFrame(allocator, input.slice(FRAME_OFFSET, frameBytes));
            retained.add(frame.readRetainedSlice(10));
            retained.add(frame);
        });

        assertThat(socketBuffer.refCnt()).isZero();
        assertThat(getAllocatedBytes()).isEqualTo(frameBytes);
        assertThat(retained)
                .containsExactly(
                        Unpooled.wrappedBuffer(content, FRAME_OFFSET, 10),
                        Unpooled.wrappedBuffer(content, FRAME_OFFSET + 10, frameBytes - 10));
        retained.forEach(ByteBuf::release);
    }

    @Test
    void copiesFrameThatIsDecodedOutsideRead() {
        ByteBuf frame = compactor.retainFrame(allocator, socketBuffer.slice(FRAME_OFFSET, FRAME_BYTES));

        assertThat(socketBuffer.release()).isTrue();
        assertThat(frame).isEqualTo(Unpooled.wrappedBuffer(content, FRAME_OFFSET, FRAME_BYTES));
        frame.release();
    }

    private long getAllocatedBytes() {
        return allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory();
    }

    private void readSocket(Consumer<ByteBuf> decoder) {
        var channel = new EmbeddedChannel(compactor, new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                decoder.accept(input);
            }
        });
        channel.config().setAllocator(allocator);
        channel.writeInbound(socketBuffer);
        channel.finishAndReleaseAll();
    }
}
