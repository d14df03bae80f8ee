package io.epochstore.server.rpc;

import com.google.common.collect.Streams;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.SerialExecutor;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The few threads that run a node's sockets and its containers' state. Thread-safe. */
public final class EventLoops implements AutoCloseable {
    private final EventLoopGroup group;

    public EventLoops(int threadCount) {
        this.group = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory("event-loop", true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Returns an executor on the next event loop in rotation. */
    public SerialExecutor newSerialExecutor() {
        return new EventLoopExecutor(group.next());
    }

    /** Completes when every event loop has run a task. */
    public CompletableFuture<Void> whenResponsive() {
        return CompletableFuture.allOf(Streams.stream(group)
                .map(loop -> CompletableFuture.runAsync(() -> {}, loop))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Runs {@code action} after the caller's current task, on the same thread if that is an event loop. */
    void executeAfterCurrentTask(Runnable action) {
        for (EventExecutor loop : group) {
            if (loop.inEventLoop()) {
                loop.execute(action);
                return;
            }
        }
        group.execute(action);
    }

    void configureServer(NettyServerBuilder builder, int maxConnections) {
        builder.bossEventLoopGroup(group).workerEventLoopGroup(group).channelFactory(() -> {
            ServerChannel listener =
                    Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
            listener.pipeline().addLast(new ConnectionLimiter(maxConnections));
            return listener;
        });
    }

    void configureChannel(NettyChannelBuilder builder) {
        builder.eventLoopGroup(group)
                .channelType(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class);
    }

    @Override
    public void close() {
        group.shutdownGracefully(100, 2_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    }

    private record EventLoopExecutor(EventLoop loop) implements SerialExecutor {
        @Override
        public void execute(Runnable action) {
            loop.execute(action);
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable action) {
            Future<?> timer = loop.schedule(action, TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
            return () -> timer.cancel(false);
        }
    }
}
