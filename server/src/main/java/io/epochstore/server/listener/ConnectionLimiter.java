package io.epochstore.server.listener;

import io.epochstore.server.memory.ListenerBudgets;
import io.epochstore.server.metrics.LogRateLimiter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A handler of a listening channel that charges accepted connections and limits their number. At the limit, a new connection
 * replaces the oldest one that has made no authorized call within {@link #AUTHORIZATION_TIMEOUT}. Thread-safe.
 */
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);
    private static final Duration AUTHORIZATION_TIMEOUT = Duration.ofSeconds(3);

    private final int maxConnections;
    private final ListenerBudgets budgets;
    private final Consumer<Channel> initializer;
    private final LogRateLimiter logLimiter = new LogRateLimiter(System::nanoTime);

    /** Oldest first. Authorized connections are removed lazily. Guarded by this. */
    private final SequencedMap<ClientConnection, Long> acceptNanos = new LinkedHashMap<>();

    // Guarded by this.
    private int openCount;
    private long refusedCount;

    /** Creates the limiter of a listener that has its own budgets. */
    public ConnectionLimiter(int maxConnections) {
        this(maxConnections, ListenerBudgets.create(System::nanoTime), _ -> {});
    }

    /** {@code initializer} runs for each accepted connection, before the listener's child handler. */
    ConnectionLimiter(int maxConnections, ListenerBudgets budgets, Consumer<Channel> initializer) {
        this.initializer = initializer;
        this.maxConnections = maxConnections;
        this.budgets = budgets;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Channel accepted = (Channel) message;
        if (!tryCountConnection()) {
            accepted.unsafe().closeForcibly();
            return;
        }
        // Only a registered channel can notify listeners, and its handlers are added when it registers.
        accepted.pipeline().addFirst(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                var connection = new ClientConnection(channel, budgets);
                channel.pipeline()
                        .addFirst(
                                connection,
                                new AnonymousReadThrottle(connection.getMemory()),
                                new ReadBufferCompactor());
                initializer.accept(channel);
                addConnection(connection);
                channel.closeFuture().addListener(_ -> removeConnection(connection));
                if (!connection.getMemory().tryOpen()) {
                    connection.executeTask(connection::closeSocket);
                }
            }
        });
        context.fireChannelRead(accepted);
    }

    private synchronized boolean tryCountConnection() {
        if (openCount < maxConnections || tryEvictAnonymousConnection()) {
            openCount++;
            return true;
        }
        refusedCount++;
        if (logLimiter.tryAcquire()) {
            LOG.warn(
                    "Refused {} connections so far at the limit of {} (max-connections)", refusedCount, maxConnections);
        }
        return false;
    }

    private boolean tryEvictAnonymousConnection() {
        while (!acceptNanos.isEmpty()
                && acceptNanos.firstEntry().getKey().getMemory().isAuthorized()) {
            acceptNanos.pollFirstEntry();
        }
        Map.Entry<ClientConnection, Long> oldest = acceptNanos.firstEntry();
        if (oldest == null || System.nanoTime() - oldest.getValue() < AUTHORIZATION_TIMEOUT.toNanos()) {
            return false;
        }
        ClientConnection connection = acceptNanos.pollFirstEntry().getKey();
        connection.executeTask(connection::closeSocket);
        return true;
    }

    private synchronized void addConnection(ClientConnection connection) {
        acceptNanos.put(connection, System.nanoTime());
    }

    private synchronized void removeConnection(ClientConnection connection) {
        acceptNanos.remove(connection);
        openCount--;
    }
}
