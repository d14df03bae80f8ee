package io.epochstore.server.rpc;

import com.google.common.base.Throwables;
import io.epochstore.protocol.ClusterIdInterceptor;
import io.epochstore.protocol.ProtocolLimits;
import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.grpc.util.MutableHandlerRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A node's gRPC listener. Services run on the event loops, so they must not block. Not thread-safe. */
public final class RpcServer implements AutoCloseable {
    /** Bounds what a client can have buffered here, per stream, while the node does not read. */
    private static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

    private static final int MAX_CALLS_PER_CONNECTION = 4096;
    private static final int MAX_SOCKET_READ_BYTES = 1 << 20;
    private static final Duration SHUTDOWN_GRACE_PERIOD = Duration.ofMillis(100);

    private final MutableHandlerRegistry registry = new MutableHandlerRegistry();
    private final HealthStatusManager health = new HealthStatusManager();
    private final InetSocketAddress address;
    private final Server server;
    private boolean listening;

    public RpcServer(InetSocketAddress address, String clusterId, EventLoops eventLoops, ByteBufAllocator allocator) {
        NettyServerBuilder builder = NettyServerBuilder.forAddress(address)
                .directExecutor()
                .withChildOption(ChannelOption.ALLOCATOR, allocator)
                .withChildOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(1024, 16 << 10, MAX_SOCKET_READ_BYTES).maxMessagesPerRead(16))
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(ProtocolLimits.MAX_MESSAGE_BYTES)
                .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                .keepAliveTime(30, TimeUnit.SECONDS)
                .permitKeepAliveTime(5, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .intercept(new ClusterIdInterceptor(clusterId))
                .addService(health.getHealthService())
                .addService(ProtoReflectionServiceV1.newInstance())
                .fallbackHandlerRegistry(registry);
        eventLoops.configureServer(builder);
        this.address = address;
        this.server = builder.build();
        setServing(false);
    }

    /** Returns the port. An ephemeral port is bound now; no client can know it before the services start. */
    public int resolvePort() {
        if (address.getPort() != 0) {
            return address.getPort();
        }
        startListening();
        return server.getPort();
    }

    public void startServices(List<BindableService> services) {
        services.forEach(registry::addService);
        startListening();
    }

    /** Sets the status that the standard health service reports. */
    public void setServing(boolean serving) {
        health.setStatus(
                HealthStatusManager.SERVICE_NAME_ALL_SERVICES,
                serving ? HealthCheckResponse.ServingStatus.SERVING : HealthCheckResponse.ServingStatus.NOT_SERVING);
    }

    /** Lets queued responses reach their clients, then cancels all calls. */
    @Override
    public void close() {
        try {
            server.shutdown().awaitTermination(SHUTDOWN_GRACE_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        server.shutdownNow();
    }

    private void startListening() {
        if (listening) {
            return;
        }
        try {
            server.start();
            listening = true;
        } catch (IOException failure) {
            throw new UncheckedIOException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": "
                            + Throwables.getRootCause(failure).getMessage(),
                    failure);
        }
    }
}
