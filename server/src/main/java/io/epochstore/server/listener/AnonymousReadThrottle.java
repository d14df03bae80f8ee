package io.epochstore.server.listener;

import io.epochstore.server.memory.ConnectionMemory;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which a connection is read until its first authorized call. Megabytes of empty frames would otherwise
 * occupy an event loop for seconds, and delay its heartbeats. Confined to the connection's event loop.
 */
final class AnonymousReadThrottle extends ChannelDuplexHandler {
    private static final int BYTES_PER_MILLISECOND = 4 << 10;

    /** More than a handshake and the headers of a call. */
    private static final int BYTES_BETWEEN_PAUSES = 64 << 10;

    private final ConnectionMemory connection;
    private long bytesSincePause;

    AnonymousReadThrottle(ConnectionMemory connection) {
        this.connection = connection;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        bytesSincePause += message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
        context.fireChannelRead(message);
        if (connection.isAuthorized()) {
            context.pipeline().remove(this);
        } else if (bytesSincePause >= BYTES_BETWEEN_PAUSES) {
            context.channel().config().setAutoRead(false);
            var _ = context.executor()
                    .schedule(
                            () -> context.channel().config().setAutoRead(true),
                            bytesSincePause / BYTES_PER_MILLISECOND,
                            TimeUnit.MILLISECONDS);
            bytesSincePause = 0;
        }
    }

    /** A decoder requests another read whenever it has an incomplete frame. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (context.channel().config().isAutoRead()) {
            context.read();
        }
    }
}
