package io.epochstore.server;

import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.layout.ClusterRecord;
import io.epochstore.core.layout.RetentionPause;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.assignment.ClusterOperations;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.CoordinationException;
import io.epochstore.server.assignment.Coordinator;
import io.epochstore.server.assignment.RetentionPauseReplicator;
import io.epochstore.server.controller.ClusterAgent;
import io.epochstore.server.host.ContainerHost;
import io.epochstore.server.host.HostContext;
import io.epochstore.server.host.RoutingTable;
import io.epochstore.server.listener.RpcServer;
import io.epochstore.server.metrics.NodeMetrics;
import io.epochstore.server.monitoring.HttpListener;
import io.epochstore.server.monitoring.MonitoredNode;
import io.epochstore.server.monitoring.MonitoringEndpoints;
import io.epochstore.server.rpc.AdminService;
import io.epochstore.server.rpc.PeerClient;
import io.epochstore.server.rpc.PeerService;
import io.epochstore.server.rpc.RoutingService;
import io.epochstore.server.rpc.SegmentService;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.storehealth.StoreMonitor;
import io.grpc.BindableService;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of a cluster. It has no durable local state. Thread-safe. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(2);

    private final EventLoopPool eventLoops;
    private final RpcServer server;
    private final HttpListener httpListener;
    private final MonitoringEndpoints monitoring;
    private final HostContext context;
    private final ContainerHost host;
    private final ClusterAgent agent;
    private final RetentionPauseReplicator retentionPause;
    private final CompletableFuture<Void> warmUp;
    private final List<BindableService> services;

    /** Guarded by this. */
    private boolean closed;

    private Node(
            NodeConfig config,
            ClusterRecord cluster,
            List<ObjectStore> buckets,
            EventLoopPool eventLoops,
            ByteBufAllocator allocator) {
        String clusterId = cluster.clusterId().toString();
        this.httpListener = new HttpListener(
                config.httpAddress(), config.security(), config.limits().maxConnections());
        this.eventLoops = eventLoops;
        this.server = new RpcServer(
                config.bindAddress(), config.security(), config.limits(), clusterId, eventLoops, allocator);
        Environment environment = SystemEnvironment.create(eventLoops);
        Scheduler scheduler = environment.scheduler();
        this.warmUp = WarmUp.startWarmUp(environment, buckets, allocator);
        Member self = config.createMember(server.resolvePort(), environment.random());

        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        var storeMonitor = new StoreMonitor(buckets, scheduler, registry);
        var containers = new ContainerRuntime(
                environment, storeMonitor.getStore(), allocator, cluster, config.nodeId(), config.containerConfig());
        var coordinator = new Coordinator(
                config.zookeeper(), config.zookeeperSecurity(), clusterId, cluster.containerCount(), self);
        this.retentionPause =
                new RetentionPauseReplicator(coordinator, storeMonitor.getStore(), cluster.clusterId(), environment);
        var peerClient = new PeerClient(eventLoops, config.bindAddress().getAddress(), clusterId, config.security());
        var routingTable = new RoutingTable();
        this.context = new HostContext(
                self, containers, coordinator, peerClient, routingTable, new NodeMetrics(registry), scheduler);
        this.host = new ContainerHost(context);

        var router = new RequestRouter(host, routingTable);
        var adminService = new AdminService(
                clusterId,
                httpListener.getUrl(self.getClientAddress()),
                context,
                host,
                storeMonitor,
                router,
                retentionPause);
        var peerService = new PeerService(host, adminService, coordinator, scheduler);
        var routingService = new RoutingService(clusterId, coordinator, routingTable);
        this.services = List.of(
                new SegmentService(
                        router,
                        containers.getMemoryPool(),
                        containers.getAppendBudget(),
                        allocator,
                        eventLoops,
                        scheduler),
                adminService,
                routingService,
                peerService);
        this.agent = new ClusterAgent(
                self,
                coordinator,
                peerClient,
                new HeartbeatPublisher(self, storeMonitor, host, peerService, routingService));
        this.monitoring = new MonitoringEndpoints(
                new MonitoredNode(
                        clusterId,
                        context,
                        host,
                        storeMonitor,
                        eventLoops,
                        () -> isAccepting(coordinator.getView()),
                        member -> member.equals(self)
                                ? CompletableFuture.completedFuture(adminService.createNodeReport())
                                : peerClient.requestReport(member)),
                registry);
        routingTable.addListener(routingService::publishUpdate);
        host.addStateListener(agent::requestHeartbeat);
        coordinator.addListener(view -> server.setServing(isAccepting(view)));
    }

    /**
     * Starts a node, which joins its cluster in the background.
     *
     * @param buckets in the cluster's order; each makes a single attempt for a call, and outlives the node
     * @param eventLoops closed with the node; {@code buckets} should share them, so that a commit stays on one thread
     */
    public static Node start(
            NodeConfig config,
            ClusterRecord cluster,
            List<ObjectStore> buckets,
            EventLoopPool eventLoops,
            ByteBufAllocator allocator) {
        var node = new Node(config, cluster, buckets, eventLoops, allocator);
        try {
            node.server.startServices(node.services);
            node.monitoring.startServing(node.httpListener);
            LOG.info("The status page is at {}", node.getStatusUrl());
            RetentionPause storedPause = node.retentionPause.readStoredSetting();
            node.context.scheduler().await(node.warmUp);
            node.agent.start();
            node.context.coordinator().start(storedPause);
            return node;
        } catch (RuntimeException failure) {
            node.close();
            throw failure;
        }
    }

    /** Returns the {@code host:port} that clients connect to. */
    public String getAddress() {
        return context.self().getClientAddress();
    }

    /** Returns the root URL of the HTTP listener. */
    public String getStatusUrl() {
        return httpListener.getUrl(getAddress());
    }

    /** Blocks until the controller has admitted this node, and returns false if {@code timeout} elapses first. */
    public boolean awaitAdmission(Duration timeout) {
        return context.coordinator().awaitView(this::isAccepting, timeout).isPresent();
    }

    /** Hands off this node's containers, seals those that no other node can take, and closes the node. */
    public synchronized void drainAndClose() {
        if (closed) {
            return;
        }
        try {
            new ClusterOperations(context.coordinator())
                    .drainMember(context.self().getIncarnation());
        } catch (CoordinationException failure) {
            LOG.warn("Stopping without a complete drain: {}", failure.getMessage());
        }
        context.scheduler().awaitCompletion(host.sealContainers(), SEAL_TIMEOUT);
        close();
    }

    /** Stops without a handoff. The other nodes treat this as a crash. Idempotent. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        agent.close();
        retentionPause.close();
        host.close();
        server.close();
        httpListener.close();
        context.coordinator().close();
        eventLoops.close();
    }

    private boolean isAccepting(ClusterView view) {
        return view.getLiveMembers().stream()
                .anyMatch(entry -> entry.getMember().equals(context.self()) && !entry.getDraining());
    }

    /** Sends the node's heartbeats to its monitors and to its clients. */
    private record HeartbeatPublisher(
            Member self, StoreMonitor store, ContainerHost host, PeerService peers, RoutingService routing)
            implements ClusterAgent.LocalMember {
        @Override
        public boolean onTick(boolean peerSuspectsStore) {
            StoreHealth previous = store.getHealth();
            store.onTick(peerSuspectsStore);
            return store.getHealth() != previous;
        }

        @Override
        public Heartbeat publishHeartbeat() {
            Heartbeat heartbeat = Heartbeat.newBuilder()
                    .setIncarnation(self.getIncarnation())
                    .setStoreHealth(store.getHealth())
                    .setMaxAppendLatencyMillis(host.getMetrics().getRecentMaxAppendMillis())
                    .addAllContainers(host.sampleContainers())
                    .build();
            peers.publishHeartbeat(heartbeat);
            routing.publishUpdate();
            return heartbeat;
        }
    }
}
