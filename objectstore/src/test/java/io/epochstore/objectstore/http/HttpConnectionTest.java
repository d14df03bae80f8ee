package io.epochstore.objectstore.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.util.ReferenceCountUtil;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A connection's timeouts, on a channel whose time and writes advance only when the test says so. */
class HttpConnectionTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(new HttpResponseDecoder());
    private final Queue<ChannelPromise> pendingWrites = new ArrayDeque<>();
    private HttpConnection connection;
    private CompletableFuture<FullHttpResponse> response;

    @BeforeEach
    void startUpload() {
        channel.freezeTime();
        connection = HttpConnection.attachTo(channel, SystemEnvironment.create().clock(), Duration.ofSeconds(10));
        channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ReferenceCountUtil.release(message);
                pendingWrites.add(promise);
            }
        });
        response = connection.send(
                new RequestHead(HttpMethod.PUT, "/", ""),
                Unpooled.wrappedBuffer(new byte[1 << 20]),
                /* maxStallCount= */ 1,
                /* failsIfSlow= */ false);
        channel.runPendingTasks();
    }

    @Test
    void slowTransferDoesNotTimeOutWhileItProgresses() {
        for (ChannelPromise write : pendingWrites) {
            advanceSeconds(9);
            write.setSuccess();
        }
        receiveText("HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n");
        for (int index = 0; index < 3; index++) {
            advanceSeconds(9);
            receiveText("x");
        }

        assertThat(response.resultNow().content().toString(US_ASCII)).isEqualTo("xxx");
        assertThat(channel.isOpen()).isTrue();
        response.resultNow().release();
    }

    /** The body has 4 MiB, which take 67 s at 500 kbit/s. */
    @ParameterizedTest
    @CsvSource({"0, 2000, true", "2000000, 2000, true", "4180000, 2000, false", "0, 62500, false"})
    void responseFailsOnlyIfItsRestWouldTakeMostOfARequestTimeout(
            int initialBytes, int bytesPerSecond, boolean failureExpected) {
        assertThat(isRestarted(initialBytes, bytesPerSecond)).isEqualTo(failureExpected);
    }

    @ParameterizedTest
    @CsvSource({"3700000, 2000", "100000, 27000"})
    void responseThatWouldOutlastARequestTimeoutIsRestarted(int initialBytes, int bytesPerSecond) {
        boolean isRestarted = isRestarted(initialBytes, bytesPerSecond);
        assertThat(isRestarted).isTrue();
    }

    private static boolean isRestarted(int initialBytes, int bytesPerSecond) {
        var download = new EmbeddedChannel(new HttpResponseDecoder());
        var nowNanos = new AtomicLong();
        CompletableFuture<FullHttpResponse> result = HttpConnection.attachTo(
                        download, new SuppliedClock(nowNanos::get), Duration.ofSeconds(10))
                .send(
                        new RequestHead(HttpMethod.GET, "/", ""),
                        Unpooled.EMPTY_BUFFER,
                        /* maxStallCount= */ 1,
                        /* failsIfSlow= */ true);
        int missingBytes = 4 << 20;
        download.writeInbound(
                Unpooled.copiedBuffer("HTTP/1.1 200 OK\r\nContent-Length: " + missingBytes + "\r\n\r\n", US_ASCII));

        for (int length = initialBytes; !result.isDone(); length = Math.min(bytesPerSecond, missingBytes)) {
            nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
            download.writeInbound(Unpooled.wrappedBuffer(new byte[length]));
            missingBytes -= length;
        }

        if (result.isCompletedExceptionally()) {
            assertThat(Duration.ofNanos(nowNanos.get())).isLessThanOrEqualTo(Duration.ofSeconds(20));
            ((SlowResponseException) result.exceptionNow()).getPartialResponse().release();
        } else {
            result.resultNow().release();
        }
        download.finishAndReleaseAll();
        return result.isCompletedExceptionally();
    }

    @Test
    void stallTimeoutCountsFromTheLastProgress() {
        advanceSeconds(5);
        pendingWrites.remove().setSuccess();
        advanceSeconds(9);
        assertThat(response).isNotDone();

        advanceSeconds(1);
        assertThat(response.exceptionNow()).isInstanceOf(SocketTimeoutException.class);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void idleConnectionClosesAfterFifteenSeconds() {
        pendingWrites.forEach(ChannelPromise::trySuccess);
        receiveText("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n");
        assertThat(connection.tryMarkIdle()).isTrue();
        advanceSeconds(14);
        assertThat(channel.isOpen()).isTrue();

        advanceSeconds(1);
        assertThat(channel.isOpen()).isFalse();
        assertThat(connection.tryAcquire()).isFalse();
    }

    private void receiveText(String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, US_ASCII));
    }

    private void advanceSeconds(int seconds) {
        channel.advanceTimeBy(seconds, TimeUnit.SECONDS);
        channel.runPendingTasks();
    }
}
