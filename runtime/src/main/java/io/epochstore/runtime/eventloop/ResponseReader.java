package io.epochstore.runtime.eventloop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a connection's responses wait for a pass of its loop, which reads several in one wake-up. Confined to that loop, which
 * the connection must not leave.
 */
public final class ResponseReader {
    /** Passes happen only at multiples of this interval, so a loop makes at most 50 a second. */
    public static final Duration PASS_INTERVAL = Duration.ofMillis(20);

    private final EpollSocketChannel channel;
    private final PolledSocket socket;
    private final ResponsePoller poller;
    private long dueNanos;

    private ResponseReader(EpollSocketChannel channel, ResponsePoller poller) {
        this.channel = channel;
        this.socket = PolledSocket.attachTo(channel);
        this.poller = poller;
    }

    /** Returns null unless {@code channel} is an epoll socket of an {@link EventLoopPool}. */
    public static @Nullable ResponseReader attachTo(Channel channel) {
        return channel instanceof EpollSocketChannel socket && channel.eventLoop() instanceof MeteredEventLoop loop
                ? new ResponseReader(socket, loop.getResponsePoller())
                : null;
    }

    /** Starts an exchange whose response is read on arrival. */
    public void expectUrgentResponse() {
        socket.setDeferred(false);
    }

    /** Starts an exchange whose response may stay unread for {@code delayNanos}, and then until the next pass. */
    public void expectDeferrableResponse(long delayNanos) {
        dueNanos = System.nanoTime() + delayNanos;
        poller.addReader(this);
    }

    /** Ends the exchange, and returns how long its last input has waited in the socket. */
    public long finishResponse() {
        if (!poller.removeReader(this) || !socket.isDeferred() || !channel.isOpen()) {
            return 0;
        }
        try {
            return TimeUnit.MILLISECONDS.toNanos(channel.tcpInfo().lastDataRecv());
        } catch (ChannelException _) {
            // A sandbox may not implement TCP_INFO.
            return 0;
        }
    }

    long getDueNanos() {
        return dueNanos;
    }

    PolledSocket getSocket() {
        return socket;
    }
}
