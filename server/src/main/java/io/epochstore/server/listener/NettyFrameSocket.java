package io.epochstore.server.listener;

import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.runtime.eventloop.MovableConnection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link FrameConnection} to a channel, which its pool may move between event loops. */
final class NettyFrameSocket implements FrameSocket {
    private static final Logger LOG = LoggerFactory.getLogger(NettyFrameSocket.class);

    /** A request retains its read buffer until its commit, so one that is emptier than this ratio is copied. */
    private static final int MAX_CAPACITY_PER_BYTE = 8;

    private final Channel channel;
    private final ClientConnection client;
    private final MovableConnection executor;

    NettyFrameSocket(Channel channel, EventLoopPool eventLoops) {
        this.channel = channel;
        this.client = channel.pipeline().get(ClientConnection.class);
        this.executor = eventLoops.adoptConnection(channel);
    }

    static ChannelHandler createHandler(
            Channel channel, EventLoopPool eventLoops, SegmentGateway gateway, List<FrameMethod> methods) {
        var socket = new NettyFrameSocket(channel, eventLoops);
        var connection = new FrameConnection(socket, socket.client.getMemory(), gateway, methods);
        channel.closeFuture().addListener(_ -> socket.execute(connection::onSocketClosed));
        return socket.new InputHandler(connection);
    }

    @Override
    public void execute(Runnable task) {
        try {
            executor.execute(task);
        } catch (RejectedExecutionException _) {
            // The node has stopped, which closed the connection.
        }
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        var timer = channel.eventLoop().schedule(() -> execute(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public ByteBufAllocator getAllocator() {
        return channel.alloc();
    }

    @Override
    public @Nullable SSLSession getTlsSession() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        return tls == null ? null : tls.engine().getSession();
    }

    @Override
    public SocketAddress getRemoteAddress() {
        return channel.remoteAddress();
    }

    @Override
    public void write(ByteBuf bytes, Runnable onWritten) {
        ChannelFuture write = channel.writeAndFlush(bytes);
        if (write.isSuccess()) {
            onWritten.run();
            return;
        }
        write.addListener(result -> {
            if (result.isSuccess()) {
                // A listener runs on the loop that started the write, which the channel may have left.
                execute(onWritten);
            } else {
                close();
            }
        });
    }

    @Override
    public void setReading(boolean reading) {
        channel.config().setAutoRead(reading);
    }

    @Override
    public void readOnTick() {
        executor.readOnTick();
    }

    @Override
    public void close() {
        client.closeSocket();
    }

    private final class InputHandler extends ChannelInboundHandlerAdapter {
        private final FrameConnection connection;

        InputHandler(FrameConnection connection) {
            this.connection = connection;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf input = (ByteBuf) message;
            if (input.capacity() / MAX_CAPACITY_PER_BYTE > input.readableBytes()) {
                input = ReadBufferCompactor.copyAndRelease(context.alloc(), input);
            }
            try {
                connection.onInput(input);
            } finally {
                input.release();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("The connection from {} failed", channel.remoteAddress(), cause);
            close();
        }
    }
}
