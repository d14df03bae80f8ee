package io.epochstore.emulator.http;

import io.epochstore.emulator.storage.Storage;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The listening socket, its event loops, and the virtual threads of the requests in progress. */
public final class HttpServer implements AutoCloseable {
    private static final int MAX_CONCURRENT_REQUESTS = 200_000;
    private static final int MAX_EVENT_LOOP_COUNT = 16;
    private static final int MAX_READ_BYTES = 256 << 10;
    private static final int MAX_REQUEST_LINE_LENGTH = 16 << 10;

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS);
    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
            Math.min(MAX_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors()),
            new DefaultThreadFactory("emulator"),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    private final InetSocketAddress boundAddress;

    /** Starts to serve on {@code address}. */
    public HttpServer(
            InetSocketAddress address, ConnectionSecurity security, Storage storage, RequestProcessor processor)
            throws IOException {
        HttpDecoderConfig decoderConfig = new HttpDecoderConfig()
                .setMaxChunkSize(MAX_READ_BYTES)
                .setMaxInitialLineLength(MAX_REQUEST_LINE_LENGTH);
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(4 << 10, 64 << 10, MAX_READ_BYTES))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        security.addEncryption(channel.pipeline());
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(decoderConfig),
                                        new HttpServerKeepAliveHandler(),
                                        new HttpServerExpectContinueHandler(),
                                        new ConnectionHandler(security, storage, processor, executor, requestPermits));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + NetUtil.toSocketAddressString(address) + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        boundAddress = new InetSocketAddress(
                address.getAddress(), ((InetSocketAddress) binding.channel().localAddress()).getPort());
    }

    public InetSocketAddress getAddress() {
        return boundAddress;
    }

    /** Closes all connections and abandons the requests in progress. */
    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        executor.shutdownNow();
        executor.close();
    }
}
