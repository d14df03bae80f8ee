package io.epochstore.server;

import io.epochstore.core.bucket.BucketConnector;
import io.epochstore.core.bucket.StoreOutages;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.assignment.CuratorSession;
import io.epochstore.server.assignment.OutageCheck;
import io.epochstore.server.listener.ExtensionProtocol;
import io.epochstore.server.listener.RpcServer;
import io.epochstore.server.memory.HeapMonitor;
import io.epochstore.server.monitoring.HttpListener;
import io.epochstore.server.monitoring.MonitoringEndpoints;
import io.epochstore.server.rpc.NettyPeerChannelFactory;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of a cluster: a {@link NodeAssembly} with its sockets and threads. It has no durable local state. Thread-safe. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final ScheduledThreadPoolExecutor agentThread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("cluster-agent").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final EventLoopPool eventLoops;
    private final Environment environment;
    private final RpcServer server;
    private final HttpListener httpListener;
    private final MonitoringEndpoints monitoring;
    private final Member self;
    private final NodeAssembly assembly;
    private final HeapMonitor heapMonitor;
    private final Optional<ExtensionProtocol> extension;
    private final CompletableFuture<Void> classLoading;

    /** Guarded by this. */
    private boolean closed;

    private Node(
            NodeConfig config,
            ClusterRecord cluster,
            List<ObjectStore> buckets,
            BucketConnector bucketConnector,
            EventLoopPool eventLoops,
            ByteBufAllocator allocator) {
        String clusterId = cluster.clusterId().toString();
        this.httpListener = new HttpListener(
                config.httpAddress(), config.security(), config.limits().maxConnections());
        this.eventLoops = eventLoops;
        this.server = new RpcServer(
                config.bindAddress(), config.security(), config.limits(), clusterId, eventLoops, allocator);
        this.environment = SystemEnvironment.createWithCarrierPool(eventLoops);
        this.classLoading = WarmUp.startClassLoading(environment, allocator);
        this.self = config.createMember(server.resolvePort(), environment.random());

        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        server.registerMetrics(registry);
        httpListener.setRefusalRecorder(server::recordRefusal);
        var platform = new NodePlatform(
                environment,
                SystemEnvironment.create(agentThread),
                eventLoops::executeAfterCurrentTask,
                allocator,
                registry,
                buckets,
                bucketConnector,
                new CuratorSession(config.zookeeper(), config.zookeeperSecurity(), eventLoops),
                new NettyPeerChannelFactory(eventLoops, config.bindAddress().getAddress(), config.security()));
        this.assembly = new NodeAssembly(
                self, httpListener.getUrl(self.getClientAddress()), cluster, config.containerConfig(), platform);
        assembly.getClientActivity().setCredentials(config.security().summarizeCredentials());
        this.heapMonitor = new HeapMonitor(assembly.getBlockCache()::resizeBlocks);
        this.monitoring = new MonitoringEndpoints(assembly.createMonitoredNode(eventLoops), registry);
        this.extension = ServiceLoader.load(ExtensionProvider.class)
                .findFirst()
                .map(provider -> provider.startProtocol(
                        assembly.getExtensionServices(platform, config.limits().heapBytes())));
        extension.ifPresent(server::setExtension);
        assembly.addReadinessListener(server::setServing);
    }

    /**
     * Starts a node, which joins its cluster in the background. Blocks while the store has a temporary fault.
     *
     * @param buckets the format buckets in order; each makes a single attempt for a call, and outlives the node
     * @param preJoinCheck runs after the warm-up, may block, and throws to refuse the start
     * @param eventLoops closed with the node; {@code buckets} should share them, so that a commit stays on one thread
     */
    public static Node start(
            NodeConfig config,
            ClusterRecord cluster,
            List<ObjectStore> buckets,
            BucketConnector bucketConnector,
            Runnable preJoinCheck,
            EventLoopPool eventLoops,
            ByteBufAllocator allocator) {
        var node = new Node(config, cluster, buckets, bucketConnector, eventLoops, allocator);
        try {
            CompletableFuture<Void> prepared = node.environment.scheduler().forkAction("pre-join-check", () -> {
                node.warmUpUnlessClusterIsDown(buckets, allocator);
                preJoinCheck.run();
            });
            node.server.startServices(node.assembly.getServices(), node.assembly.getFrameMethods());
            node.monitoring.startServing(node.httpListener);
            LOG.info("The status page is at {}", node.getStatusUrl());
            return StoreOutages.awaitResult(node.environment, () -> {
                node.assembly.joinCluster(prepared);
                return node;
            });
        } catch (RuntimeException failure) {
            node.close();
            throw failure;
        }
    }

    /** Returns the {@code host:port} that clients connect to. */
    public String getAddress() {
        return self.getClientAddress();
    }

    /** Returns the root URL of the HTTP listener. */
    public String getStatusUrl() {
        return httpListener.getUrl(getAddress());
    }

    /** Blocks until the controller has admitted this node, and returns false if {@code timeout} elapses first. */
    public boolean awaitAdmission(Duration timeout) {
        return assembly.awaitAdmission(timeout);
    }

    /** Completes with the reason for which this node has stopped serving and must be closed. */
    public CompletableFuture<RuntimeException> getFailure() {
        return assembly.getFailure();
    }

    /** Hands off this node's containers, seals those that no other node can take, and closes the node. */
    public synchronized void drainAndClose() {
        if (closed) {
            return;
        }
        assembly.drainContainers();
        close();
    }

    /** Stops without a handoff. The other nodes treat this as a crash. Idempotent. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        assembly.stopServing();
        agentThread.shutdownNow();
        heapMonitor.close();
        server.close();
        extension.ifPresent(ExtensionProtocol::close);
        httpListener.close();
        assembly.getCoordinator().close();
        eventLoops.close();
    }

    /** The warm-up shortens the stalls of handoffs, and would only lengthen an outage. */
    private void warmUpUnlessClusterIsDown(List<ObjectStore> buckets, ByteBufAllocator allocator) {
        if (OutageCheck.isClusterDown(assembly.getCoordinator(), environment.scheduler())) {
            LOG.info("Skipping the warm-up, because containers have no running owner");
        } else {
            environment.scheduler().await(classLoading);
            environment.scheduler().await(WarmUp.startWarmUp(environment, buckets, allocator));
        }
    }
}
