package io.epochstore.objectstore.http;

import io.epochstore.runtime.Environment;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one HTTP origin. Thread-safe.
 *
 * <p>Each request has a connection to itself, so callers bound the connection count by their own concurrency. TLS uses
 * the JVM's trust store and verifies the host name.
 */
public final class HttpTransport implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    /** One periodic check of all connections costs less than a timer for each request. */
    private static final int TIMEOUT_CHECKS_PER_STALL_TIMEOUT = 5;

    /** TLS writes at most the high mark in one system call, which by default is 64 KiB. */
    private static final WriteBufferWaterMark SOCKET_WRITE_BYTES = new WriteBufferWaterMark(0, 512 << 10);

    /** A TLS connection cannot read in place, and by default reads at most 64 KiB in one system call. */
    private static final int MAX_TLS_READ_BYTES = 512 << 10;

    private final String host;
    private final int port;
    private final @Nullable SslContext sslContext;
    private final Duration stallTimeout;
    private final Environment environment;
    private final Bootstrap bootstrap;
    private final Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();
    private final EventLoopPool eventLoops;
    private final Map<EventLoop, ConnectionGroup> groups = new ConcurrentHashMap<>();

    private final Future<?> timeoutChecker;
    private volatile boolean closed;

    /**
     * Creates a transport without connecting.
     *
     * @param eventLoops select the thread of each request; the caller closes them
     * @param stallTimeout fails a request that sends and receives nothing for this long
     */
    public HttpTransport(
            URI origin,
            Duration stallTimeout,
            Environment environment,
            EventLoopPool eventLoops,
            ByteBufAllocator allocator) {
        boolean secure = origin.getScheme().equals("https");
        this.host = origin.getHost();
        this.port = origin.getPort() >= 0 ? origin.getPort() : secure ? 443 : 80;
        this.sslContext = secure ? createSslContext() : null;
        this.stallTimeout = stallTimeout;
        this.environment = environment;
        this.eventLoops = eventLoops;
        this.bootstrap = new Bootstrap()
                .channelFactory(EventLoopPool::createSocketChannel)
                .option(ChannelOption.ALLOCATOR, allocator)
                // A server may answer and close before it has read the body. That answer must still be read.
                .option(ChannelOption.AUTO_CLOSE, false)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis());
        long intervalNanos = stallTimeout.toNanos() / TIMEOUT_CHECKS_PER_STALL_TIMEOUT;
        this.timeoutChecker = eventLoops.scheduleWithFixedDelay(
                () -> connections.forEach(HttpConnection::checkTimeouts),
                intervalNanos,
                intervalNanos,
                TimeUnit.NANOSECONDS);
    }

    /**
     * Sends one request without blocking. The result completes when the whole response has arrived, and the caller releases that response.
     *
     * @param body borrowed until the result completes; its indexes are not changed
     */
    public CompletableFuture<FullHttpResponse> send(RequestHead request, ByteBuf body) {
        byte[] head = request.encode(body.readableBytes());
        ConnectionGroup group = groups.computeIfAbsent(
                eventLoops.next(), loop -> new ConnectionGroup(loop, new ConcurrentLinkedDeque<>()));
        return acquireConnection(group).thenCompose(connection -> sendOnConnection(group, connection, head, body));
    }

    /** Blocks until {@code response}, a result of {@link #send}, completes. */
    public static FullHttpResponse awaitResponse(CompletableFuture<FullHttpResponse> response) throws IOException {
        try {
            return response.join();
        } catch (CompletionException failure) {
            Throwable cause = failure.getCause();
            throw cause instanceof UncheckedIOException unchecked
                    ? unchecked.getCause()
                    : new IOException(String.valueOf(cause), failure);
        }
    }

    /** Closes all connections, which fails the requests in flight. */
    @Override
    public void close() {
        closed = true;
        timeoutChecker.cancel(false);
        connections.forEach(HttpConnection::close);
    }

    private CompletableFuture<HttpConnection> acquireConnection(ConnectionGroup group) {
        for (HttpConnection connection; (connection = group.idleConnections().pollFirst()) != null; ) {
            if (connection.tryAcquire()) {
                return CompletableFuture.completedFuture(connection);
            }
        }
        return environment.scheduler().fork("connect", () -> connect(group));
    }

    private CompletableFuture<FullHttpResponse> sendOnConnection(
            ConnectionGroup group, HttpConnection connection, byte[] head, ByteBuf body) {
        return connection.send(head, body).thenApply(response -> {
            if (body.isReadable() && response.status().code() >= 300) {
                // A server that refuses an upload may close the connection without announcing it.
                connection.close();
            } else if (connection.tryMarkIdle()) {
                group.idleConnections().addFirst(connection);
            }
            return response;
        });
    }

    private HttpConnection connect(ConnectionGroup group) {
        try {
            if (closed) {
                throw new IOException("the transport is closed");
            }
            return openConnection(group);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /**
     * Blocks until one of the host's addresses accepts a connection. A random order spreads the load. A name such as
     * localhost may also have addresses of an IP version on which the server does not listen.
     */
    private Channel connectChannel(ConnectionGroup group) throws IOException {
        List<InetAddress> addresses = Arrays.asList(InetAddress.getAllByName(host));
        Collections.shuffle(addresses, environment.random());
        var failures = new StringJoiner("; ");
        for (InetAddress address : addresses) {
            ChannelFuture connected = bootstrap
                    .clone(group.eventLoop())
                    .handler(new PipelineInitializer())
                    .connect(address, port)
                    .awaitUninterruptibly();
            if (connected.isSuccess()) {
                return connected.channel();
            }
            failures.add(connected.cause().getMessage());
            if (connected.cause() instanceof ConnectTimeoutException) {
                // One request waits for at most one timeout. Its retry chooses an address again.
                break;
            }
        }
        throw new IOException("cannot connect to " + host + ":" + port + ": " + failures);
    }

    private HttpConnection openConnection(ConnectionGroup group) throws IOException {
        Channel channel = connectChannel(group);
        var connection = new HttpConnection(channel, environment.clock(), stallTimeout);
        channel.pipeline().addLast(connection);
        connections.add(connection);
        var _ = channel.closeFuture().addListener(_ -> {
            connections.remove(connection);
            group.idleConnections().removeLastOccurrence(connection);
        });
        return connection;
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

    /**
     * The connections on one event loop.
     *
     * @param idleConnections most recently used first, so that surplus connections stay idle and close
     */
    private record ConnectionGroup(EventLoop eventLoop, Deque<HttpConnection> idleConnections) {}

    private final class PipelineInitializer extends ChannelInitializer<Channel> {
        @Override
        protected void initChannel(Channel channel) {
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
