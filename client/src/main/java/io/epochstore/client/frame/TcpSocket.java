package io.epochstore.client.frame;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.frame.FrameFormat;
import io.grpc.MethodDescriptor;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A TCP connection, with TLS if the credentials have it. It tries each IP address of its host in turn. Thread-safe. */
final class TcpSocket implements NodeSocket {
    /** Allows two retransmissions of the SYN. */
    private static final int CONNECT_TIMEOUT_MILLIS = 4000;

    private static final int MAX_SOCKET_READ_BYTES = 1 << 20;

    /** By default, Netty copies each record's plaintext to a buffer of its own. */
    private static final int TLS_WRAP_BYTES = 128 << 10;

    /** TLS writes at most the high mark in one system call, which by default is 64 KiB. */
    private static final WriteBufferWaterMark SOCKET_WRITE_BYTES = new WriteBufferWaterMark(256 << 10, 512 << 10);

    private final String address;
    private final HostAndPort hostAndPort;
    private final SocketCredentials credentials;
    private final Executor blockingExecutor;
    private final EventLoop ioLoop;
    private volatile @Nullable Channel channel;
    private volatile boolean closed;

    TcpSocket(String address, SocketCredentials credentials, SocketThreads threads) {
        this.address = address;
        this.hostAndPort = HostAndPort.fromString(address);
        this.credentials = credentials;
        this.blockingExecutor = threads.blockingExecutor;
        this.ioLoop = threads.ioLoops.next();
    }

    @Override
    public void connect(MethodDescriptor<?, ?> method, Listener listener) {
        blockingExecutor.execute(() -> {
            try {
                List<InetAddress> hosts = List.of(InetAddress.getAllByName(hostAndPort.getHost()));
                executeTask(() -> connectToNext(hosts.iterator(), method, listener));
            } catch (UnknownHostException failure) {
                listener.onClose(failure, /* reached= */ false);
            }
        });
    }

    /** Encodes on the thread that encrypts and sends, so that the bytes are still in its processor's cache. */
    @Override
    public void write(Function<ByteBufAllocator, ByteBuf> encoder, Runnable onWritten) {
        Channel connected = requireNonNull(channel);
        executeTask(() -> {
            try {
                connected.writeAndFlush(encoder.apply(connected.alloc())).addListener(result -> {
                    if (result.isSuccess()) {
                        onWritten.run();
                    } else {
                        closeChannel();
                    }
                });
            } catch (RuntimeException | Error failure) {
                connected.pipeline().fireExceptionCaught(failure);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        executeTask(this::closeChannel);
    }

    /** Bypasses the shutdown of TLS, which would wait for the unsent bytes. */
    private void closeChannel() {
        Channel current = channel;
        ChannelHandlerContext first =
                current == null ? null : current.pipeline().firstContext();
        if (first != null) {
            var unused = first.close();
        }
    }

    private void executeTask(Runnable task) {
        try {
            ioLoop.execute(task);
        } catch (RejectedExecutionException stopped) {
            // The last client has closed, and with it all sockets.
        }
    }

    private void connectToNext(Iterator<InetAddress> hosts, MethodDescriptor<?, ?> method, Listener listener) {
        if (closed) {
            return;
        }
        ChannelFuture connection = new Bootstrap()
                .group(ioLoop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(1024, 16 << 10, MAX_SOCKET_READ_BYTES).maxMessagesPerRead(16))
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, SOCKET_WRITE_BYTES)
                .handler(new EventHandler(method, listener))
                .connect(hosts.next(), hostAndPort.getPort());
        channel = connection.channel();
        connection.addListener(result -> {
            if (!result.isSuccess() && hosts.hasNext()) {
                executeTask(() -> connectToNext(hosts, method, listener));
            } else if (!result.isSuccess()) {
                listener.onClose(result.cause(), /* reached= */ false);
            }
        });
    }

    private final class EventHandler extends SimpleChannelInboundHandler<ByteBuf> {
        private final MethodDescriptor<?, ?> method;
        private final Listener listener;
        private @Nullable Throwable failure;

        EventHandler(MethodDescriptor<?, ?> method, Listener listener) {
            this.method = method;
            this.listener = listener;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            SslContext tlsContext = credentials.tls();
            if (tlsContext == null) {
                listener.onConnect(null);
                return;
            }
            SslHandler tls = tlsContext.newHandler(context.alloc(), hostAndPort.getHost(), hostAndPort.getPort());
            // The call has its own timeout.
            tls.setHandshakeTimeoutMillis(0);
            tls.setWrapDataSize(TLS_WRAP_BYTES);
            context.pipeline().addFirst(tls);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (!(event instanceof SslHandshakeCompletionEvent handshake) || !handshake.isSuccess()) {
                return;
            }
            String protocol = context.pipeline().get(SslHandler.class).applicationProtocol();
            if (!FrameFormat.APPLICATION_PROTOCOL.equals(protocol)) {
                close();
                return;
            }
            var unused = credentials
                    .requestHeaders(method, address, blockingExecutor)
                    .thenAcceptAsync(headers -> listener.onConnect(headers.get(CallHeaders.AUTHORIZATION)), ioLoop)
                    .whenComplete((result, refusal) -> {
                        if (refusal != null) {
                            close();
                        }
                    });
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            if (failure == null) {
                listener.onInput(bytes);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failure = Objects.requireNonNullElse(failure, cause);
            closeChannel();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            listener.onClose(
                    failure == null ? new IOException("the connection has closed") : failure, /* reached= */ true);
        }
    }
}
