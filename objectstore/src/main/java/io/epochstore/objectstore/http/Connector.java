package io.epochstore.objectstore.http;

import io.epochstore.runtime.eventloop.EventLoopPool;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens channels to one HTTP origin. TLS uses the JVM's trust store and verifies the host name. Thread-safe. */
final class Connector {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    /** TLS writes at most the high mark in one system call, which by default is 64 KiB. */
    private static final WriteBufferWaterMark SOCKET_WRITE_BYTES = new WriteBufferWaterMark(0, 512 << 10);

    /** A TLS connection cannot read in place, and by default reads at most 64 KiB in one system call. */
    private static final int MAX_TLS_READ_BYTES = 512 << 10;

    private final String host;
    private final int port;
    private final @Nullable HttpProxy proxy;
    private final @Nullable SslContext sslContext;
    private final RandomGenerator random;
    private final Bootstrap bootstrap;

    Connector(URI origin, @Nullable HttpProxy proxy, RandomGenerator random, ByteBufAllocator allocator) {
        this.host = origin.getHost();
        this.port = Origins.getPort(origin);
        this.proxy = proxy;
        this.sslContext = Origins.isSecure(origin) ? createSslContext() : null;
        this.random = random;
        this.bootstrap = new Bootstrap()
                .disableResolver()
                .channelFactory(EventLoopPool::createSocketChannel)
                .option(ChannelOption.ALLOCATOR, allocator)
                // A server may answer and close before it has read the body. That answer must still be read.
                .option(ChannelOption.AUTO_CLOSE, false)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis());
    }

    /**
     * Blocks until one of the host's addresses accepts a connection. A random order spreads the load. A name such as
     * localhost may also have addresses of an IP version on which the server does not listen.
     */
    Channel openChannel(EventLoop eventLoop) throws IOException {
        List<InetAddress> addresses = Arrays.asList(InetAddress.getAllByName(proxy == null ? host : proxy.host()));
        Collections.shuffle(addresses, random);
        var failures = new StringJoiner("; ");
        for (InetAddress address : addresses) {
            Future<Channel> connected = connectAddress(eventLoop, address);
            if (connected.isSuccess()) {
                return connected.getNow();
            }
            failures.add(connected.cause().getMessage());
            if (connected.cause() instanceof ConnectTimeoutException) {
                // One request waits for at most one timeout. Its retry chooses an address again.
                break;
            }
        }
        throw new IOException("cannot connect to " + host + ":" + port
                + (proxy == null ? "" : " through the proxy " + proxy) + ": " + failures);
    }

    /** Addresses {@code head} to the proxy, if it is sent without a tunnel. */
    RequestHead addressRequest(RequestHead head) {
        if (proxy == null || sslContext != null) {
            return head;
        }
        var headerLines = new StringBuilder(head.headerLines());
        proxy.headers().forEach(header -> headerLines.append(header.getKey() + ": " + header.getValue() + "\r\n"));
        return new RequestHead(
                head.method(),
                "http://" + host + (port == 80 ? "" : ":" + port) + head.target(),
                headerLines.toString());
    }

    /** Returns a completed future. {@code address} is that of the proxy, if there is one. */
    private Future<Channel> connectAddress(EventLoop eventLoop, InetAddress address) {
        var nextHop = new InetSocketAddress(address, proxy == null ? port : proxy.port());
        HttpProxyHandler tunnel =
                proxy == null || sslContext == null ? null : new HttpProxyHandler(nextHop, proxy.headers());
        ChannelFuture connected = bootstrap
                .clone(eventLoop)
                .handler(new PipelineInitializer(tunnel))
                .connect(tunnel == null ? nextHop : InetSocketAddress.createUnresolved(host, port))
                .awaitUninterruptibly();
        if (!connected.isSuccess()) {
            return eventLoop.newFailedFuture(connected.cause());
        }
        return tunnel == null
                ? eventLoop.newSucceededFuture(connected.channel())
                : tunnel.connectFuture().awaitUninterruptibly();
    }

    private static SslContext createSslContext() {
        try {
            return SslContextBuilder.forClient()
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException failure) {
            throw new UncheckedIOException("cannot initialize TLS", failure);
        }
    }

    private final class PipelineInitializer extends ChannelInitializer<Channel> {
        private final @Nullable HttpProxyHandler tunnel;

        PipelineInitializer(@Nullable HttpProxyHandler tunnel) {
            this.tunnel = tunnel;
        }

        @Override
        protected void initChannel(Channel channel) {
            if (tunnel != null) {
                channel.pipeline().addLast(tunnel);
            }
            if (sslContext != null) {
                SslHandler tls = sslContext.newHandler(channel.alloc(), host, port);
                // Encrypts each written buffer as it is, instead of first copying it into buffers of 16 KiB.
                tls.setWrapDataSize(0);
                channel.pipeline().addLast(tls);
                channel.config()
                        .setWriteBufferWaterMark(SOCKET_WRITE_BYTES)
                        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4 << 10, 16 << 10, MAX_TLS_READ_BYTES)
                                .maxMessagesPerRead(4));
            } else {
                channel.config().setRecvByteBufAllocator(new InPlaceReceiveAllocator(channel.pipeline()));
            }
            channel.pipeline()
                    .addLast(new HttpResponseDecoder(new HttpDecoderConfig().setMaxChunkSize(Integer.MAX_VALUE)));
        }
    }
}
