package io.epochstore.server.monitoring;

import com.google.common.net.HostAndPort;
import io.epochstore.server.listener.ConnectionLimiter;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.TlsIdentity;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Answers one request on each connection. It has its own thread, so that a scrape delays no append, and runs no timer
 * while it has no connection. Thread-safe.
 */
public final class HttpListener implements AutoCloseable {
    private static final long CONNECTION_TIMEOUT_SECONDS = 30;

    private final ListenerSecurity security;
    private final Optional<SslContext> tlsContext;
    private final EventLoopGroup eventLoop;
    private final Channel serverChannel;

    private volatile Map<String, Endpoint> endpoints = Map.of();

    private volatile RefusalRecorder refusals = (_, _, _, _) -> {};

    /** Records a request that was refused for its credentials. */
    @FunctionalInterface
    public interface RefusalRecorder {
        void recordRefusal(
                boolean isAuthenticated, String requestName, @Nullable SocketAddress remoteAddress, String reason);
    }

    /** Binds {@code address}. Connections stay in the accept queue until the endpoints start. */
    public HttpListener(InetSocketAddress address, ListenerSecurity security, int maxConnections) {
        this.security = security;
        this.tlsContext = security.getIdentity().map(HttpListener::createTlsContext);
        this.eventLoop = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("http", /* daemon= */ true), NioIoHandler.newFactory());
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .handler(new ConnectionLimiter(maxConnections))
                .childHandler(new ConnectionInitializer())
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new UncheckedIOException(
                    "cannot listen on %s:%d (http-port): %s"
                            .formatted(
                                    address.getHostString(),
                                    address.getPort(),
                                    binding.cause().getMessage()),
                    new IOException(binding.cause()));
        }
        this.serverChannel = binding.channel();
    }

    /** Call it before the endpoints start. */
    public void setRefusalRecorder(RefusalRecorder refusals) {
        this.refusals = refusals;
    }

    /** Returns the URL of the status page, on the host of the node's {@code advertisedAddress}. */
    public String getUrl(String advertisedAddress) {
        int port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
        String host = HostAndPort.fromString(advertisedAddress).getHost();
        return (tlsContext.isPresent() ? "https://" : "http://") + HostAndPort.fromParts(host, port) + "/";
    }

    void startEndpoints(Map<String, Endpoint> endpointsByPath) {
        endpoints = endpointsByPath;
        serverChannel.config().setAutoRead(true);
    }

    @Override
    public void close() {
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** A certificate is optional in the handshake, because a request can have a token or need no credentials. */
    private static SslContext createTlsContext(TlsIdentity identity) {
        try {
            return SslContextBuilder.forServer(identity.getKeys())
                    .trustManager(identity.getAuthorities())
                    .clientAuth(ClientAuth.OPTIONAL)
                    .build();
        } catch (SSLException failure) {
            throw new UncheckedIOException("cannot configure TLS for the HTTP listener", failure);
        }
    }

    private final class ConnectionInitializer extends ChannelInitializer<Channel> {
        @Override
        protected void initChannel(Channel channel) {
            Future<?> timeout = channel.eventLoop()
                    .schedule(
                            () -> {
                                var _ = channel.close();
                            },
                            CONNECTION_TIMEOUT_SECONDS,
                            TimeUnit.SECONDS);
            channel.closeFuture().addListener(_ -> timeout.cancel(false));
            tlsContext.ifPresent(context -> channel.pipeline().addLast(context.newHandler(channel.alloc())));
            channel.pipeline().addLast(new HttpServerCodec(), new HttpRequestHandler(endpoints, security, refusals));
        }
    }
}
