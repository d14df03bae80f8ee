package io.epochstore.server.listener;

import com.google.common.base.Throwables;
import io.epochstore.core.api.MemoryPool;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.memory.ListenerBudgets;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.grpc.util.MutableHandlerRegistry;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node's listener for gRPC and for frames. Services run on the event loops, so they must not block. Not thread-safe. */
public final class RpcServer implements AutoCloseable {
    private static final int MAX_HEADER_BYTES = 8 << 10;
    static final long IDLE_CONNECTION_TIMEOUT_MINUTES = 5;

    /** HTTP/2 writes at most the high mark in one system call, which by default is 64 KiB. */
    private static final WriteBufferWaterMark SOCKET_WRITE_BYTES = new WriteBufferWaterMark(512 << 10, 1 << 20);

    private static final Duration SHUTDOWN_GRACE_PERIOD = Duration.ofMillis(100);

    private final MutableHandlerRegistry registry = new MutableHandlerRegistry();
    private final HealthStatusManager health = new HealthStatusManager();
    private final List<FrameMethod> frameMethods = new CopyOnWriteArrayList<>();
    private final SegmentGateway gateway;
    private final ListenerProtocols protocols;
    private final InetSocketAddress address;
    private final Server server;
    private final StallClock stallClock;
    private boolean listening;

    public RpcServer(
            InetSocketAddress address,
            ListenerSecurity security,
            ListenerLimits limits,
            String clusterId,
            EventLoopPool eventLoops,
            ByteBufAllocator allocator) {
        this(address, security, limits, clusterId, eventLoops, allocator, /* stallNanoClock= */ null);
    }

    /** {@code stallNanoClock} measures how long a client has transferred nothing. It replaces the {@link StallClock}. */
    public RpcServer(
            InetSocketAddress address,
            ListenerSecurity security,
            ListenerLimits limits,
            String clusterId,
            EventLoopPool eventLoops,
            ByteBufAllocator allocator,
            @Nullable LongSupplier stallNanoClock) {
        TransportLogFilter.installFilters();
        this.stallClock = new StallClock(eventLoops);
        this.gateway = new SegmentGateway(
                security,
                clusterId,
                ListenerBudgets.create(
                        MemoryPool.ofAllocator(limits.poolBytes(), allocator),
                        limits.heapBytes(),
                        stallNanoClock == null ? stallClock : stallNanoClock));
        this.protocols = new ListenerProtocols(security, gateway, frameMethods, eventLoops);
        NettyServerBuilder builder = NettyServerBuilder.forAddress(address, MeteringNegotiator.createCredentials())
                .bossEventLoopGroup(eventLoops)
                .workerEventLoopGroup(eventLoops)
                .channelFactory(() -> createListener(new ConnectionLimiter(
                        limits.maxConnections(), gateway.getBudgets(), protocols::installSelector)))
                .directExecutor()
                .withChildOption(ChannelOption.ALLOCATOR, allocator)
                .withChildOption(ChannelOption.WRITE_BUFFER_WATER_MARK, SOCKET_WRITE_BYTES)
                .flowControlWindow(RequestMeter.INITIAL_WINDOW_BYTES)
                .maxInboundMessageSize(ProtocolLimits.MAX_MESSAGE_BYTES)
                .addStreamTracerFactory(MeteredStream.TRACER_FACTORY)
                .maxConcurrentCallsPerConnection(limits.maxStreamsPerConnection())
                .maxInboundMetadataSize(MAX_HEADER_BYTES)
                .maxConnectionIdle(IDLE_CONNECTION_TIMEOUT_MINUTES, TimeUnit.MINUTES)
                .keepAliveTime(30, TimeUnit.SECONDS)
                .permitKeepAliveTime(5, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .intercept(new AccessInterceptor(gateway))
                .addService(guardCalls(health.getHealthService()))
                .addService(guardCalls(ProtoReflectionServiceV1.newInstance()))
                .fallbackHandlerRegistry(registry);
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

    /** Call it before {@link #startServices}. */
    public void setExtension(ExtensionProtocol extension) {
        protocols.setExtension(extension);
    }

    public void startServices(List<BindableService> services, List<FrameMethod> methods) {
        frameMethods.addAll(methods);
        services.forEach(service -> registry.addService(guardCalls(service)));
        startListening();
    }

    /** Logs and counts a request that another listener of the node has refused for its credentials. */
    public void recordRefusal(
            boolean isAuthenticated, String requestName, @Nullable SocketAddress remoteAddress, String reason) {
        (isAuthenticated ? gateway.getDeniedCalls() : gateway.getUnauthenticatedCalls())
                .recordRefusal(requestName, remoteAddress, reason);
    }

    public void registerMetrics(MeterRegistry meters) {
        gateway.registerMetrics(meters);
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
        stallClock.close();
        try {
            server.shutdown().awaitTermination(SHUTDOWN_GRACE_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        server.shutdownNow();
    }

    private static ServerServiceDefinition guardCalls(BindableService service) {
        return ServiceDefinitions.interceptSerialized(service.bindService(), GuardedCall::startCall);
    }

    private static ServerChannel createListener(ConnectionLimiter limiter) {
        ServerChannel listener = EventLoopPool.createServerChannel();
        listener.pipeline().addLast(limiter);
        return listener;
    }

    private void startListening() {
        if (listening) {
            return;
        }
        try {
            server.start();
            stallClock.start();
            listening = true;
        } catch (IOException failure) {
            throw new UncheckedIOException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": "
                            + Throwables.getRootCause(failure).getMessage(),
                    failure);
        }
    }
}
