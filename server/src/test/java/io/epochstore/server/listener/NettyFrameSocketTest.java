package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class NettyFrameSocketTest {
    /** More than the kernel buffers. */
    private static final int WRITE_BYTES = 16 << 20;

    @Test
    void writeThatSpansAMoveCompletesOnTheNewLoop() throws IOException {
        try (var pool = new EventLoopPool("test", 2);
                var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            // An idle pool moves an adopted connection to its first loop.
            var oldLoop = (EventLoop) Iterables.getLast(pool);
            Channel channel = EventLoopPool.createSocketChannel();
            var _ = oldLoop.register(channel).syncUninterruptibly();
            var _ = channel.connect(listener.getLocalSocketAddress()).syncUninterruptibly();
            var completionThread = new CompletableFuture<Thread>();
            FrameSocket socket = CompletableFuture.supplyAsync(
                            () -> {
                                var adopted = new NettyFrameSocket(channel, pool);
                                adopted.write(
                                        Unpooled.wrappedBuffer(new byte[WRITE_BYTES]),
                                        () -> completionThread.complete(Thread.currentThread()));
                                return adopted;
                            },
                            oldLoop)
                    .join();
            Thread newThread = CompletableFuture.runAsync(() -> {}, socket)
                    .thenApplyAsync(_ -> Thread.currentThread(), socket)
                    .join();
            assertThat(oldLoop.inEventLoop(newThread)).isFalse();

            try (Socket peer = listener.accept()) {
                peer.getInputStream().skipNBytes(WRITE_BYTES);
                assertThat(completionThread.join()).isSameAs(newThread);
            }
        }
    }
}
