package io.epochstore.server.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstore.core.bucket.BucketConnector;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.server.NodeAssembly;
import io.epochstore.server.NodePlatform;
import io.epochstore.server.RequestRouters;
import io.epochstore.server.listener.AccessInterceptor;
import io.epochstore.server.listener.FrameConnection;
import io.epochstore.server.listener.FrameMethod;
import io.epochstore.server.listener.FrameSocket;
import io.epochstore.server.listener.SegmentGateway;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.ConnectionMemory;
import io.epochstore.server.memory.ListenerBudgets;
import io.epochstore.server.rpc.PeerChannelFactory;
import io.epochstore.server.rpc.read.SubscriptionSink;
import io.epochstore.server.rpc.read.SubscriptionStream;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.TrackingAllocator;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.ServerInterceptors;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.util.MutableHandlerRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process of a node: the production {@link NodeAssembly} on a simulated platform. */
final class SimulatedNode {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedNode.class);

    /** Netty's default connect timeout, and the listener's keepalive time plus timeout. */
    private static final Connection.Timeouts PEER_TIMEOUTS =
            new Connection.Timeouts(Duration.ofSeconds(30), Duration.ofSeconds(50));

    private final SimulatedCluster cluster;
    private final Endpoint endpoint;
    private final Member member;
    private final NodeAssembly assembly;
    private final SegmentGateway gateway;
    private final MutableHandlerRegistry methods = new MutableHandlerRegistry();
    private List<String> refusedHosts = List.of();

    SimulatedNode(
            SimulatedCluster cluster,
            Endpoint endpoint,
            String nodeId,
            SimulatedObjectStore store,
            SimulatedZooKeeper zooKeeper) {
        this.cluster = cluster;
        this.endpoint = endpoint;
        Environment environment = endpoint.getEnvironment();
        String address = SimulatedCluster.getAddress(endpoint.host());
        this.member = Member.newBuilder()
                .setIncarnation(environment.random().nextLong(1, Long.MAX_VALUE))
                .setNodeId(nodeId)
                .setZone(cluster.getZone(endpoint.host()))
                .setClientAddress(address)
                .setPeerAddress(address)
                .setFormatVersion(cluster.getFormatVersion())
                .setMaxContainerCount(cluster.getMaxContainerCount())
                .build();
        var allocator = new TrackingAllocator();
        var platform = new NodePlatform(
                environment,
                environment,
                environment.scheduler().newSerialExecutor(),
                allocator,
                new CompositeMeterRegistry(new MeterClock(environment.clock())),
                List.of(store.connect(endpoint.host(), environment, allocator)),
                BucketConnector.NONE,
                new SimulatedZooKeeperSession(cluster.getNetwork(), zooKeeper, endpoint),
                new PeerChannels());
        ClusterRecord record = cluster.getRecord();
        this.assembly = new NodeAssembly(member, "", record, ContainerConfig.DEFAULT, platform);
        this.gateway = new SegmentGateway(
                ListenerSecurity.NONE,
                record.clusterId().toString(),
                ListenerBudgets.create(environment.clock()::nanoTime));
        assembly.getServices()
                .forEach(service ->
                        methods.addService(ServerInterceptors.intercept(service, new AccessInterceptor(gateway))));
    }

    Endpoint getEndpoint() {
        return endpoint;
    }

    Member getMember() {
        return member;
    }

    CompletableFuture<RuntimeException> getFailure() {
        return assembly.getFailure();
    }

    boolean isReady() {
        return assembly.isReady();
    }

    boolean isRunning() {
        return !endpoint.process().isKilled();
    }

    /** Makes this node refuse the calls from {@code hosts}, as if it distrusted their certificates. */
    void setRefusedHosts(List<String> hosts) {
        refusedHosts = hosts;
    }

    ServerMethodDefinition<?, ?> getMethod(Endpoint caller, String fullMethodName) {
        ServerMethodDefinition<?, ?> method = requireNonNull(methods.lookupMethod(fullMethodName), fullMethodName);
        return refusedHosts.contains(caller.host()) ? createRefusingMethod(method) : method;
    }

    FrameConnection acceptFrames(Endpoint caller, FrameSocket socket) {
        List<FrameMethod> frameMethods = assembly.getFrameMethods().stream()
                .map(method -> refusedHosts.contains(caller.host())
                        ? new FrameMethod(method.descriptor(), _ -> {
                            throw Status.UNAUTHENTICATED.asRuntimeException();
                        })
                        : method)
                .toList();
        return new FrameConnection(
                socket, new ConnectionMemory(gateway.getBudgets(), socket::close), gateway, frameMethods);
    }

    /** Opens a stream that sends its events to {@code sink} instead of a transport. */
    SubscriptionStream openSubscriptionStream(SubscriptionSink sink) {
        CallMemory memory = new ConnectionMemory(gateway.getBudgets(), () -> {})
                .tryOpenCall(0, reason -> sink.abort(new IllegalStateException(reason)))
                .orElseThrow();
        checkState(memory.tryAuthorize(), "the budget refused the call");
        return new SubscriptionStream(
                RequestRouters.createRouter(assembly),
                endpoint.getScheduler().newSerialExecutor(),
                memory,
                memory.openDeliveryAccount(),
                sink);
    }

    /** Joins the cluster in the background, and exits if the store is unavailable. */
    void start() {
        Futures.addListener(getFailure(), this::kill);
        endpoint.getScheduler().start("main", () -> {
            try {
                assembly.joinCluster(CompletableFuture.allOf());
            } catch (ObjectStoreException failure) {
                LOG.warn("The node exits: {}", failure.getMessage());
                kill();
            }
        });
    }

    /** Drains and exits in the background, as after SIGTERM. */
    void terminate() {
        endpoint.getScheduler().start("shutdown", () -> {
            assembly.drainContainers();
            assembly.stopServing();
            assembly.getCoordinator().close();
            kill();
        });
    }

    void kill() {
        cluster.getNetwork().killProcess(endpoint);
    }

    /** Real authentication needs a TLS session. */
    private <Q, R> ServerMethodDefinition<Q, R> createRefusingMethod(ServerMethodDefinition<Q, R> method) {
        return method.withServerCallHandler((call, _) -> AccessInterceptor.refuseCall(call, Status.UNAUTHENTICATED));
    }

    private final class PeerChannels extends Deadline.Ticker implements PeerChannelFactory {
        @Override
        public ManagedChannel openChannel(String address) {
            return cluster.openChannel(endpoint, address, PEER_TIMEOUTS);
        }

        @Override
        public Deadline.Ticker getTicker() {
            return this;
        }

        @Override
        public long nanoTime() {
            return endpoint.getEnvironment().clock().nanoTime();
        }
    }

    private record MeterClock(Clock clock) implements io.micrometer.core.instrument.Clock {
        @Override
        public long wallTime() {
            return clock.currentTimeMillis();
        }

        @Override
        public long monotonicTime() {
            return clock.nanoTime();
        }
    }
}
