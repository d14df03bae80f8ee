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
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"100, 700", "60000, 3500"})
    void pacedBodyFollowsTheFasterOfTheSharedRateAndItsMaxDuration(long pauseMillis, long expectedMillis) {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        ByteBuf body = Unpooled.wrappedBuffer(new byte[8 * RequestWriter.SLICE_BYTES]);
        var writer = new RequestWriter(channel, body, null);
        writer.setPacing(new UploadPacing(
                Duration.ofSeconds(4), RequestWriter.SLICE_BYTES, _ -> TimeUnit.MILLISECONDS.toNanos(pauseMillis)));

        writer.start(new RequestHead(HttpMethod.PUT, "/", ""));
        long elapsedMillis = 0;
        while (!writer.isComplete()) {
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
            elapsedMillis++;
        }

        assertThat(elapsedMillis).isEqualTo(expectedMillis);
        assertThat(body.refCnt()).isEqualTo(1);
        channel.finishAndReleaseAll();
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
