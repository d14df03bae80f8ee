package io.epochstore.runtime.eventloop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Iterables;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MovableConnectionTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final EventLoopPool pool = new EventLoopPool("test", 2, nowNanos::get);

    @AfterEach
    void closePool() {
        pool.close();
    }

    @Test
    void inputWaitsForTheTickOnlyWhileTicksFindInput() throws IOException {
        assumeTrue(Epoll.isAvailable());
        try (var echo = new EchoConnection()) {
            echo.deferInput();
            echo.peer.getOutputStream().write(2);
            assertThat(echo.getReceivedBytes()).isOne();
            runTick();
            assertThat(echo.receivedBytes).hasValue(2);
            assertThat(echo.peer.getInputStream().read()).isEqualTo(2);

            runTick();
            echo.assertEchoed(3);
        }
    }

    @Test
    void waitingInputIsReadWhenTheTicksEnd() throws IOException {
        try (var echo = new EchoConnection()) {
            echo.deferInput();
            echo.peer.getOutputStream().write(2);
            pool.resumeReadingOnArrival();
            assertThat(echo.peer.getInputStream().read()).isEqualTo(2);
        }
    }

    @Test
    void tickRespectsBackpressure() throws IOException {
        try (var echo = new EchoConnection()) {
            echo.deferInput();
            CompletableFuture.runAsync(() -> echo.channel.config().setAutoRead(false), echo.connection)
                    .join();
            echo.peer.getOutputStream().write(2);
            runTick();
            assertThat(echo.getReceivedBytes()).isOne();

            echo.connection.execute(() -> echo.channel.config().setAutoRead(true));
            assertThat(echo.peer.getInputStream().read()).isEqualTo(2);
        }
    }

    @Test
    void tickEndsAlthoughTheSocketIsNotEmpty() throws IOException {
        assumeTrue(Epoll.isAvailable());
        try (var echo = new EchoConnection(new FixedRecvByteBufAllocator(1).maxMessagesPerRead(2))) {
            echo.deferInput();
            echo.peer.getOutputStream().write(new byte[1000]);
            runTick();
            assertThat(echo.getReceivedBytes()).isBetween(2L, 100L);

            pool.resumeReadingOnArrival();
            assertThat(echo.peer.getInputStream().readNBytes(1000)).hasSize(1000);
        }
    }

    @Test
    void closeByThePeerNeedsNoTick() throws IOException {
        var echo = new EchoConnection();
        echo.deferInput();
        echo.close();
        assertThat(echo.channel.closeFuture().syncUninterruptibly().isSuccess()).isTrue();
    }

    @Test
    void movesKeepInputAndUnsentOutputInOrder() throws IOException {
        int pieceBytes = 128 << 10;
        byte[] expected = new byte[200 * pieceBytes];
        new Random(1).nextBytes(expected);
        try (var echo = new EchoConnection()) {
            echo.connection.readOnTick();
            for (int index = 0; index < 200; index++) {
                echo.peer.getOutputStream().write(expected, index * pieceBytes, pieceBytes);
                echo.connection.assignLoop((MeteredEventLoop) Iterables.get(pool, index % 2));
                runTick();
            }
            pool.resumeReadingOnArrival();
            assertThat(echo.peer.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
        }
    }

    @Test
    void connectionsShareOneLoopUnlessItIsBusy() throws IOException {
        try (var first = new EchoConnection();
                var second = new EchoConnection()) {
            assertThat(first.getThread()).isSameAs(second.getThread());

            runBusySample(first);
            assertThat(first.getThread()).isSameAs(second.getThread());
            IntStream.range(0, 4).forEach(_ -> runBusySample(first));
            assertThat(first.getThread()).isNotSameAs(second.getThread());

            // A loop that has not yet gone back to sleep counts as busy, so the number of samples varies.
            int sampleCount = 0;
            while (!first.connection.getAssignedLoop().equals(second.connection.getAssignedLoop())) {
                advanceClock();
                runTick();
                sampleCount++;
            }
            assertThat(sampleCount).isGreaterThanOrEqualTo(ConnectionBalancer.SAMPLES_BEFORE_SHRINKING);
            assertThat(first.getThread()).isSameAs(second.getThread());
            for (EchoConnection echo : List.of(first, second)) {
                echo.assertEchoed(1);
            }
        }
    }

    @Test
    void tickThatMovesAConnectionReadsItFirst() throws IOException {
        assumeTrue(Epoll.isAvailable());
        try (var first = new EchoConnection();
                var second = new EchoConnection()) {
            second.deferInput();
            while (first.getThread().equals(second.getThread())) {
                long expectedBytes = second.receivedBytes.get() + 1;
                second.peer.getOutputStream().write(1);
                var receivedAtTick = new CompletableFuture<Long>();
                first.connection.execute(() -> {
                    advanceClock();
                    pool.readSockets(() -> receivedAtTick.complete(second.receivedBytes.get()));
                });
                assertThat(receivedAtTick.join()).isEqualTo(expectedBytes);
            }
        }
    }

    private void runBusySample(EchoConnection echo) {
        CompletableFuture.runAsync(this::advanceClock, echo.connection).join();
        runTick();
    }

    private void advanceClock() {
        nowNanos.addAndGet(ConnectionBalancer.SAMPLE_PERIOD.toNanos());
    }

    private void runTick() {
        var read = new CompletableFuture<Boolean>();
        pool.readSockets(() -> read.complete(true));
        read.join();
    }

    /** An adopted channel that returns its input, and the blocking socket at its other end. */
    private final class EchoConnection implements AutoCloseable {
        final AtomicLong receivedBytes = new AtomicLong();
        final Channel channel;
        final Socket peer;
        final MovableConnection connection;

        EchoConnection() throws IOException {
            this(new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(16));
        }

        EchoConnection(RecvByteBufAllocator inputAllocator) throws IOException {
            try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                channel = new Bootstrap()
                        .group(pool)
                        .option(ChannelOption.RECVBUF_ALLOCATOR, inputAllocator)
                        .channelFactory((ChannelFactory<Channel>) EventLoopPool::createSocketChannel)
                        .handler(new ChannelInboundHandlerAdapter() {
                            @Override
                            public void channelRead(ChannelHandlerContext context, Object message) {
                                receivedBytes.addAndGet(((ByteBuf) message).readableBytes());
                                var _ = context.writeAndFlush(message);
                            }
                        })
                        .connect(listener.getLocalSocketAddress())
                        .syncUninterruptibly()
                        .channel();
                peer = listener.accept();
            }
            peer.setTcpNoDelay(true);
            connection = pool.adoptConnection(channel);
        }

        void deferInput() throws IOException {
            connection.readOnTick();
            getThread();
            assertEchoed(1);
            runTick();
        }

        void assertEchoed(int value) throws IOException {
            peer.getOutputStream().write(value);
            assertThat(peer.getInputStream().read()).isEqualTo(value);
        }

        /** Returns the count after the loop has polled its sockets. */
        long getReceivedBytes() {
            return channel.eventLoop()
                    .schedule(receivedBytes::get, 20, TimeUnit.MILLISECONDS)
                    .syncUninterruptibly()
                    .getNow();
        }

        /** The second task follows any move that is pending. */
        Thread getThread() {
            return CompletableFuture.runAsync(() -> {}, connection)
                    .thenApplyAsync(_ -> Thread.currentThread(), connection)
                    .join();
        }

        @Override
        public void close() throws IOException {
            peer.close();
        }
    }
}
