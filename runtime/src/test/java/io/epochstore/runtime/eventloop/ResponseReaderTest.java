package io.epochstore.runtime.eventloop;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResponseReaderTest {
    private static final long HOUR_NANOS = Duration.ofHours(1).toNanos();

    private final AtomicLong meterNanos = new AtomicLong();
    private final EventLoopPool pool = new EventLoopPool("test", 1, meterNanos::get);
    private final List<Exchange> exchanges = new ArrayList<>();

    @BeforeEach
    void requireEpoll() {
        assumeTrue(Epoll.isAvailable());
    }

    @AfterEach
    void closeSockets() throws IOException {
        pool.close();
        for (Exchange exchange : exchanges) {
            exchange.peer.close();
        }
    }

    @Test
    void responsesWaitForTheTickAndReportTheirWait() throws IOException {
        startExchanges(2, HOUR_NANOS, () -> {});
        sendResponses();
        awaitLoop(Duration.ofMillis(100));
        assertThat(exchanges).noneMatch(exchange -> exchange.unreadNanos.isDone());

        pool.execute(() -> pool.readSockets(() -> {}));
        assertThat(exchanges)
                .allSatisfy(exchange -> assertThat(Duration.ofNanos(exchange.unreadNanos.join()))
                        .isGreaterThan(Duration.ofMillis(50)));
    }

    @Test
    void responsesAreReadAfterTheirDelayWithoutATick() throws IOException {
        long startNanos = System.nanoTime();
        startExchanges(2, Duration.ofMillis(200).toNanos(), () -> {});
        sendResponses();
        awaitResponses();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(180));
    }

    @Test
    void everyOverdueResponseIsRead() throws IOException {
        startExchanges(8, 1, () -> {});
        for (Exchange exchange : exchanges) {
            exchange.sendResponse();
            assertThat(exchange.unreadNanos.join()).isNotNegative();
        }
    }

    @Test
    void singleResponseIsReadOnArrival() throws IOException {
        startExchanges(1, HOUR_NANOS, () -> {});
        sendResponses();
        assertThat(exchanges.getFirst().unreadNanos.join()).isZero();
    }

    @Test
    void busyLoopReadsOnArrival() throws IOException {
        startExchanges(2, HOUR_NANOS, () -> meterNanos.addAndGet(HOUR_NANOS));
        sendResponses();
        assertThat(exchanges).allMatch(exchange -> exchange.unreadNanos.join() == 0);
    }

    @Test
    void urgentResponseFollowsADeferredOneOnTheSameConnection() throws IOException {
        startExchanges(3, HOUR_NANOS, () -> {});
        Exchange reused = exchanges.getFirst();
        pool.submit(() -> {
                    var _ = reused.reader.finishResponse();
                    reused.reader.expectUrgentResponse();
                })
                .syncUninterruptibly();
        reused.sendResponse();
        assertThat(reused.unreadNanos.join()).isZero();
    }

    @Test
    void closeByThePeerIsSeenAtOnce() throws IOException {
        startExchanges(2, HOUR_NANOS, () -> {});
        exchanges.getFirst().peer.close();
        assertThat(exchanges
                        .getFirst()
                        .channel
                        .closeFuture()
                        .syncUninterruptibly()
                        .isSuccess())
                .isTrue();
    }

    /** Runs {@code work} in the task that starts the exchanges, and returns once the loop has planned its pass. */
    private void startExchanges(int count, long delayNanos, Runnable work) throws IOException {
        for (int index = 0; index < count; index++) {
            exchanges.add(new Exchange());
        }
        pool.submit(() -> {
                    work.run();
                    exchanges.forEach(exchange -> exchange.reader.expectDeferrableResponse(delayNanos));
                })
                .syncUninterruptibly();
        awaitLoop(Duration.ofMillis(20));
    }

    private void sendResponses() throws IOException {
        for (Exchange exchange : exchanges) {
            exchange.sendResponse();
        }
    }

    private void awaitResponses() {
        exchanges.forEach(exchange -> exchange.unreadNanos.join());
    }

    private void awaitLoop(Duration delay) {
        pool.schedule(() -> {}, delay.toNanos(), TimeUnit.NANOSECONDS).syncUninterruptibly();
    }

    /** A connection whose response is one byte. */
    private final class Exchange extends ChannelInboundHandlerAdapter {
        final CompletableFuture<Long> unreadNanos = new CompletableFuture<>();
        final Channel channel;
        final Socket peer;
        final ResponseReader reader;

        Exchange() throws IOException {
            try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                channel = new Bootstrap()
                        .group(pool)
                        .channelFactory((ChannelFactory<Channel>) EventLoopPool::createSocketChannel)
                        .handler(this)
                        .connect(listener.getLocalSocketAddress())
                        .syncUninterruptibly()
                        .channel();
                peer = listener.accept();
            }
            reader = requireNonNull(ResponseReader.attachTo(channel));
        }

        void sendResponse() throws IOException {
            peer.getOutputStream().write(1);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ReferenceCountUtil.release(message);
            unreadNanos.complete(reader.finishResponse());
        }
    }
}
