package io.epochstore.server.listener;

import com.google.common.math.LongMath;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A handler of a listening channel that closes accepted connections above a limit. */
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);

    private final int maxConnections;
    private final Semaphore permits;
    private long refusedCount;

    public ConnectionLimiter(int maxConnections) {
        this.maxConnections = maxConnections;
        this.permits = new Semaphore(maxConnections);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Channel connection = (Channel) message;
        if (permits.tryAcquire()) {
            // Only a registered channel can notify listeners, and its handlers are added when it registers.
            connection.pipeline().addFirst(new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel channel) {
                    channel.closeFuture().addListener(_ -> permits.release());
                }
            });
            context.fireChannelRead(connection);
            return;
        }
        connection.unsafe().closeForcibly();
        if (LongMath.isPowerOfTwo(++refusedCount)) {
            LOG.warn(
                    "Refused {} connections so far at the limit of {} (max-connections)", refusedCount, maxConnections);
        }
    }
}
