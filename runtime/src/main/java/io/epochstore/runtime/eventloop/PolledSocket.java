package io.epochstore.runtime.eventloop;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * A socket whose input can be deferred: it then does not wake its loop, and waits for {@link #readAvailableInput}. Confined
 * to that loop.
 *
 * <p>epoll reports a socket only above its {@code SO_RCVLOWAT}, or when the peer has closed it, but a non-blocking read
 * ignores that threshold. Output is never delayed.
 */
final class PolledSocket extends ChannelInboundHandlerAdapter {
    private static final int SOL_SOCKET = 1;
    private static final ChannelOption<Integer> SO_RCVLOWAT =
            new IntegerUnixChannelOption("SO_RCVLOWAT", SOL_SOCKET, 18);

    /** A cycle's input at 50 MB/s. The kernel grows the receive buffer to hold it, or lowers it to half of {@code tcp_rmem}. */
    private static final int WAKE_UP_BYTES = 8 << 20;

    /** A peer that keeps the socket full must not occupy the loop. Its remaining input causes a wake-up. */
    private static final int MAX_READS_PER_POLL = 16;

    private static final EpollIoEvent READABLE = () -> EpollIoOps.EPOLLIN;

    private final EpollSocketChannel channel;
    private boolean deferred;
    private long readCount;

    private PolledSocket(EpollSocketChannel channel) {
        this.channel = channel;
    }

    static PolledSocket attachTo(EpollSocketChannel channel) {
        var socket = new PolledSocket(channel);
        channel.pipeline().addFirst(socket);
        return socket;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        readCount++;
        context.fireChannelRead(message);
    }

    /** Returns the number of reads that have found input. */
    long getReadCount() {
        return readCount;
    }

    boolean isDeferred() {
        return deferred;
    }

    /** Lowering the threshold makes epoll report the input that is already waiting. */
    void setDeferred(boolean newDeferred) {
        if (deferred != newDeferred && channel.isOpen()) {
            deferred = newDeferred;
            channel.config().setOption(SO_RCVLOWAT, deferred ? WAKE_UP_BYTES : 1);
        }
    }

    /** Does nothing unless the input is deferred. */
    @SuppressWarnings("deprecation") // No other API runs a channel's own read loop, which handles errors and EOF.
    void readAvailableInput() {
        long maxReadCount = readCount + MAX_READS_PER_POLL;
        boolean limitReached = deferred;
        while (limitReached
                && readCount < maxReadCount
                && channel.isActive()
                && channel.config().isAutoRead()) {
            long previousCount = readCount;
            ((EpollIoHandle) channel.unsafe()).handle(null, READABLE);
            limitReached = readCount - previousCount >= channel.config().getMaxMessagesPerRead();
        }
    }
}
