package io.epochstore.server;

import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.listener.FrameMethod;
import io.epochstore.server.listener.ListenerLimits;
import io.epochstore.server.listener.RpcServer;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.BindableService;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A gRPC listener on a loopback port, with one service and no node. */
final class TestListener implements AutoCloseable {
    static final String CLUSTER_ID = "cluster";
    static final int EVENT_LOOP_COUNT = 2;
    static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

    private final EventLoopPool eventLoops = new EventLoopPool("listener", EVENT_LOOP_COUNT);
    private final PeakTrackingAllocator allocator = new PeakTrackingAllocator();
    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final RpcServer server;
    private volatile LongSupplier stallNanoClock = System::nanoTime;

    TestListener(
            ListenerSecurity security, ListenerLimits limits, BindableService service, FrameMethod... frameMethods) {
        server = new RpcServer(
                new InetSocketAddress(HOST, 0),
                security,
                limits,
                CLUSTER_ID,
                eventLoops,
                allocator,
                () -> stallNanoClock.getAsLong());
        server.registerMetrics(registry);
        server.startServices(List.of(service), List.of(frameMethods));
    }

    /** Call it before the first connection. */
    void setStallClock(LongSupplier nanoClock) {
        stallNanoClock = nanoClock;
    }

    int getPort() {
        return server.resolvePort();
    }

    String getAddress() {
        return HOST.getHostAddress() + ":" + getPort();
    }

    long getAllocatedBytes() {
        return allocator.metric().usedDirectMemory();
    }

    long getPeakAllocatedBytes() {
        return allocator.getPeakBytes();
    }

    long getChargedBytes(String budgetName) {
        return (long) registry.get("epochstore.client.memory.used")
                .tag("budget", budgetName)
                .gauge()
                .value();
    }

    long getEvictionCount(String budgetName) {
        return (long) registry.get("epochstore.client.memory.evictions")
                .tag("budget", budgetName)
                .functionCounter()
                .count();
    }

    long getRefusalCount(String budgetName) {
        return (long) registry.get("epochstore.client.memory.refusals")
                .tag("budget", budgetName)
                .functionCounter()
                .count();
    }

    long getAccessRefusalCount(String status) {
        return (long) registry.get("epochstore.access.refusals")
                .tag("status", status)
                .functionCounter()
                .count();
    }

    /** Fails if memory stays charged. The clients must have disconnected. */
    @Override
    public void close() {
        try (eventLoops;
                server) {
            TestCluster.waitUntil(
                    "all charges are released",
                    () -> Stream.of("anonymous", "calls", "requests", "responses")
                            .allMatch(name -> getChargedBytes(name) == 0));
        }
    }
}
