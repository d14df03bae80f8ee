package io.epochstore.objectstore.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class RequestWriterTest {
    @Test
    void writesSlicesSeparatelyAndRetainsTheBodyUntilItsEnd() {
        Queue<ChannelPromise> pendingWrites = new ArrayDeque<>();
        var channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ReferenceCountUtil.release(message);
                pendingWrites.add(promise);
            }
        });
        ByteBuf body = Unpooled.wrappedBuffer(new byte[1 << 20]);
        var writer = new RequestWriter(channel, body, null);

        writer.start(new RequestHead(HttpMethod.PUT, "/", ""));
        assertThat(pendingWrites).as("the head and 8 slices").hasSize(9);
        while (pendingWrites.size() > 1) {
            pendingWrites.remove().trySuccess();
        }
        assertThat(writer.isComplete()).isFalse();
        assertThat(body.refCnt()).isEqualTo(2);

        pendingWrites.forEach(ChannelPromise::trySuccess);
        assertThat(writer.isComplete()).isTrue();
        assertThat(body.refCnt()).isEqualTo(1);
    }

    @Test
    void uploadPauseLetsTheHeadAndTheFirstComponentPass() {
        var pause = new UploadPause();
        var channel = new EmbeddedChannel(pause);
        new RequestWriter(channel, Unpooled.wrappedBuffer(new byte[1], new byte[1]), null)
                .start(new RequestHead(HttpMethod.PUT, "/", ""));
        assertThat(channel.outboundMessages()).hasSize(2);

        pause.resumeUpload();
        channel.runPendingTasks();
        assertThat(channel.outboundMessages()).hasSize(3);
        channel.finishAndReleaseAll();
    }
}
