package io.epochstore.server.listener;

import io.epochstore.server.memory.ConnectionMemory;
import io.epochstore.server.memory.ListenerBudgets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelHandlerContext;
import java.net.InetSocketAddress;
import java.util.concurrent.RejectedExecutionException;

/** The first handler of an accepted connection, which holds its charges. Thread-safe. */
final class ClientConnection extends ChannelHandlerAdapter {
    private final Channel channel;
    private final ConnectionMemory memory;

    ClientConnection(Channel channel, ListenerBudgets budgets) {
        this.channel = channel;
        this.memory = new ConnectionMemory(
                budgets,
                channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : null,
                () -> executeTask(this::closeSocket));
        channel.closeFuture().addListener(_ -> memory.close());
    }

    ConnectionMemory getMemory() {
        return memory;
    }

    /** Runs {@code task} on the connection's event loop, after the current task. */
    void executeTask(Runnable task) {
        try {
            channel.eventLoop().execute(task);
        } catch (RejectedExecutionException _) {
            // The node has stopped, which closed the connection.
        }
    }

    /** Bypasses the shutdown of TLS and HTTP/2, both of which wait for the client. */
    void closeSocket() {
        ChannelHandlerContext context = channel.pipeline().context(this);
        if (context != null) {
            var _ = context.close();
        }
    }
}
