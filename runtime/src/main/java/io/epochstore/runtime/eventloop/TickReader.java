package io.epochstore.runtime.eventloop;

import io.netty.channel.epoll.EpollSocketChannel;

/** Keeps a socket from waking its loop between ticks, for as long as every tick finds input. Confined to that loop. */
final class TickReader {
    private final PolledSocket socket;
    private long readCountAtLastTick;

    TickReader(EpollSocketChannel channel) {
        this.socket = PolledSocket.attachTo(channel);
    }

    void readOnTick() {
        socket.readAvailableInput();
        socket.setDeferred(socket.getReadCount() != readCountAtLastTick);
        readCountAtLastTick = socket.getReadCount();
    }

    void resumeReadingOnArrival() {
        socket.setDeferred(false);
    }
}
