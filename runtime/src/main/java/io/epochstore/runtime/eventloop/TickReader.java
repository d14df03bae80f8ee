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
 * Keeps a socket from waking its loop between ticks, for as long as every tick finds input. Confined to that loop.
 *
 * <p>epoll reports a socket only above its {@code SO_RCVLOWAT}, or when the peer has closed it, but a non-blocking read
 * ignores that threshold.
 */
final class TickReader extends ChannelInboundHandlerAdapter {
    private static final int SOL_SOCKET = 1;
    private static final ChannelOption<Integer> SO_RCVLOWAT =
            new IntegerUnixChannelOption("SO_RCVLOWAT", SOL_SOCKET, 18);

    /** Input of this size is worth a wake-up. The kernel grows the receive buffer to hold it. */
    private static final int WAKE_UP_BYTES = 2 << 20;

    /** A peer that keeps the socket full must not occupy the loop. Its remaining input causes a wake-up. */
    private static final int MAX_READS_PER_TICK = 16;

    private static final EpollIoEvent READABLE = () -> EpollIoOps.EPOLLIN;

    private final EpollSocketChannel channel;
    private boolean deferred;
    private long readCount;
    private long readCountAtLastTick;

    TickReader(EpollSocketChannel channel) {
        this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        readCount++;
        context.fireChannelRead(message);
    }

    void readOnTick() {
        if (deferred) {
            readAvailableInput();
        }
        setDeferred(readCount != readCountAtLastTick);
        readCountAtLastTick = readCount;
    }

    /** Lowering the threshold makes epoll report the input that is already waiting. */
    void setDeferred(boolean newDeferred) {
        if (deferred != newDeferred && channel.isOpen()) {
            deferred = newDeferred;
            channel.config().setOption(SO_RCVLOWAT, deferred ? WAKE_UP_BYTES : 1);
        }
    }

    @SuppressWarnings("deprecation") // No other API runs a channel's own read loop, which handles errors and EOF.
    private void readAvailableInput() {
        long maxReadCount = readCount + MAX_READS_PER_TICK;
        boolean limitReached = true;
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
