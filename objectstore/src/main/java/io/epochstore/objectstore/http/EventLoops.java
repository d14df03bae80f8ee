package io.epochstore.objectstore.http;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Chooses epoll where it is available, and NIO elsewhere. */
public final class EventLoops {
    private EventLoops() {}

    /** Returns {@code threadCount} event loops on daemon threads. */
    public static EventLoopGroup create(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(name, /* daemon= */ true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Returns the type of client channel that the event loops of {@link #create} accept. */
    public static Class<? extends SocketChannel> getSocketChannelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }
}
