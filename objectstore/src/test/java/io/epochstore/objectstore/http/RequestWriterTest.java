package io.epochstore.objectstore.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RequestWriterTest {
    @Test
    void reportsProgressWithinAWindowAndRetainsTheBodyUntilItsEnd() {
        Queue<ChannelPromise> pendingWrites = new ArrayDeque<>();
        var channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ReferenceCountUtil.release(message);
                pendingWrites.add(promise);
            }
        });
        ByteBuf body = Unpooled.wrappedBuffer(new byte[1 << 20]);
        var progressCount = new AtomicInteger();
        var writer = new RequestWriter(channel, body, progressCount::incrementAndGet);
        writer.start(new byte[1]);
        assertThat(progressCount).hasValue(0);

        // The head and the first slice.
        pendingWrites.remove().trySuccess();
        pendingWrites.remove().trySuccess();
        assertThat(progressCount).hasValue(1);
        assertThat(writer.isComplete()).isFalse();
        assertThat(body.refCnt()).isEqualTo(2);

        pendingWrites.forEach(ChannelPromise::trySuccess);
        assertThat(writer.isComplete()).isTrue();
        assertThat(body.refCnt()).isEqualTo(1);
    }
}
