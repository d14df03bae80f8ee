package io.epochstore.server;

import com.google.common.util.concurrent.MoreExecutors;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.RetentionPause;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.witness.NodeWitness;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.assignment.ClusterOperations;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.CoordinationException;
import io.epochstore.server.assignment.Coordinator;
import io.epochstore.server.assignment.NodeDrains;
import io.epochstore.server.assignment.RetentionPauseReplicator;
import io.epochstore.server.controller.ClusterAgent;
import io.epochstore.server.health.HealthProbes;
import io.epochstore.server.heartbeat.ClientActivity;
import io.epochstore.server.host.ContainerHost;
import io.epochstore.server.host.HostContext;
import io.epochstore.server.host.RoutingTable;
import io.epochstore.server.identity.IdentityGuard;
import io.epochstore.server.listener.AuditInterceptor;
import io.epochstore.server.listener.FrameMethod;
import io.epochstore.server.metrics.NodeMetrics;
import io.epochstore.server.metrics.WitnessMetrics;
import io.epochstore.server.monitoring.MonitoredNode;
import io.epochstore.server.rpc.AdminService;
import io.epochstore.server.rpc.ClockHistoryExchange;
import io.epochstore.server.rpc.PeerClient;
import io.epochstore.server.rpc.PeerService;
import io.epochstore.server.rpc.PinService;
import io.epochstore.server.rpc.ProtectionService;
import io.epochstore.server.rpc.ReadComparison;
import io.epochstore.server.rpc.RetentionBarrier;
import io.epochstore.server.rpc.RoutingService;
import io.epochstore.server.rpc.SegmentService;
import io.epochstore.server.rpc.WitnessPeerClient;
import io.epochstore.server.rpc.append.AppendMethod;
import io.epochstore.server.rpc.call.CallReceipts;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.forward.CallForwarder;
import io.epochstore.server.storehealth.StoreMonitor;
import io.grpc.BindableService;
import io.grpc.ServerInterceptors;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The components of one node, wired together on a {@link NodePlatform}. It opens no socket and no thread. Thread-safe. */
public final class NodeAssembly {
    private static final Logger LOG = LoggerFactory.getLogger(NodeAssembly.class);
    private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(2);

    private final String clusterId;
    private final StoreMonitor storeMonitor;
    private final BlockCache blockCache;
    private final NodeWitness witness;
    private final WitnessPeerClient witnessPeers;
    private final PeerClient peerClient;
    private final AdminService adminService;
    private final HostContext context;
    private final ContainerHost host;
    private final HealthProbes probes;
    private final ClusterAgent agent;
    private final RetentionPauseReplicator retentionPause;
    private final ClockHistoryKeeper clockKeeper;
    private final IdentityGuard identity;
    private final RoutingService routingService;
    private final List<BindableService> services;
    private final List<FrameMethod> frameMethods;
    private final AppendMethod appendMethod;
    private final ClientActivity clientActivity = new ClientActivity();

    /** Creates a stopped node, which reports {@code statusUrl} as the address of its status page. */
    public NodeAssembly(
            Member self, String statusUrl, ClusterRecord cluster, ContainerConfig config, NodePlatform platform) {
        this.clusterId = cluster.clusterId().toString();
        Environment environment = platform.environment();
        Scheduler scheduler = environment.scheduler();
        ByteBufAllocator allocator = platform.allocator();
        MeterRegistry registry = platform.registry();
        this.storeMonitor =
                new StoreMonitor(cluster, platform.buckets(), platform.bucketConnector(), environment, registry);
        var coordinator = new Coordinator(platform.zooKeeper(), environment, clusterId, cluster.containerCount(), self);
        this.peerClient = new PeerClient(platform.peerChannels(), clusterId);
        this.witnessPeers = new WitnessPeerClient(self, coordinator::getView, platform.peerChannels(), peerClient);
        this.witness = NodeWitness.start(
                coordinator.getWitnessStore(),
                witnessPeers,
                environment,
                () -> storeMonitor.getBuckets().estimateTimesMillis().getMax());
        new WitnessMetrics(witness).bindTo(registry);
        var containers = new ContainerRuntime(
                environment, storeMonitor.getBuckets(), witness, allocator, cluster, self.getNodeId(), config);
        this.blockCache = containers.getBlockCache();
        this.retentionPause =
                new RetentionPauseReplicator(coordinator, storeMonitor.getStore(), cluster.clusterId(), environment);
        this.clockKeeper = new ClockHistoryKeeper(containers, storeMonitor.getBuckets(), cluster, environment);
        var clockHistory = new ClockHistoryExchange(containers, peerClient);
        this.identity = new IdentityGuard(
                self,
                cluster.clusterId(),
                platform.buckets(),
                storeMonitor.getBuckets(),
                coordinator,
                clockHistory,
                environment);
        identity.bindTo(registry);
        var routingTable = new RoutingTable();
        this.context = new HostContext(
                self,
                containers,
                coordinator,
                peerClient,
                routingTable,
                new NodeMetrics(registry, environment.clock()),
                scheduler,
                environment.clock());
        this.host = new ContainerHost(context);

        var router = new RequestRouter(host, routingTable);
        var retentionBarrier = new RetentionBarrier(context, host, peerClient);
        this.adminService = new AdminService(
                clusterId, statusUrl, context, host, storeMonitor, router, retentionPause, retentionBarrier, identity);
        var readComparison = new ReadComparison(context, host, storeMonitor, peerClient, environment.random());
        var peerService = new PeerService(
                host,
                adminService,
                coordinator,
                identity,
                clockHistory,
                retentionBarrier,
                readComparison,
                witness,
                scheduler);
        this.routingService = new RoutingService(clusterId, coordinator, routingTable, clientActivity);
        var forwarder = new CallForwarder(
                clusterId,
                self.getNodeId(),
                () -> coordinator.getView().assignment(),
                platform.peerChannels()::openRelayChannel);
        var segmentService = new SegmentService(
                router,
                containers.getAppendBudget(),
                containers.getIngestPacer(),
                allocator,
                platform.flushExecutor(),
                scheduler,
                clientActivity::recordDirectAppend);
        this.frameMethods = segmentService.getFrameMethods();
        this.appendMethod = segmentService.getAppendMethod();
        UnaryOperator<BindableService> exposeService = service -> forwarder.enableForwarding(
                () -> ServerInterceptors.intercept(service, new CallReceipts.Interceptor(), new AuditInterceptor()));
        this.services = List.of(
                exposeService.apply(segmentService),
                exposeService.apply(adminService),
                exposeService.apply(new PinService(router)),
                exposeService.apply(new ProtectionService(router)),
                routingService,
                peerService);
        this.probes = new HealthProbes(
                () -> coordinator.getView().listLivePeers(self),
                peerClient,
                storeMonitor.getBuckets(),
                platform.agentEnvironment());
        this.agent = new ClusterAgent(
                self,
                coordinator,
                peerClient,
                new HeartbeatPublisher(
                        storeMonitor, probes, readComparison, host, clientActivity, peerService, routingService),
                platform.agentEnvironment());
        routingTable.addListener(routingService::publishUpdate);
        host.addStateListener(agent::requestHeartbeat);
        identity.setVerifiedJoinListener(agent::recordVerifiedJoin);
    }

    BlockCache getBlockCache() {
        return blockCache;
    }

    public List<BindableService> getServices() {
        return services;
    }

    public List<FrameMethod> getFrameMethods() {
        return frameMethods;
    }

    public ClientActivity getClientActivity() {
        return clientActivity;
    }

    public Coordinator getCoordinator() {
        return context.coordinator();
    }

    /** Blocks until {@code warmUp} has completed, and then joins the cluster in the background. */
    public void joinCluster(CompletableFuture<?> warmUp) {
        identity.loadBucketRecord();
        storeMonitor.getBuckets().startRestoreTimeouts();
        RetentionPause storedPause = retentionPause.readStoredSetting();
        context.scheduler().await(warmUp);
        Futures.addListener(identity.getFailure(), host::close);
        identity.start(routingService::publishUpdate, () -> {
            context.coordinator().start(storedPause);
            retentionPause.start();
            clockKeeper.start();
            agent.start();
            probes.start(agent::requestHeartbeat);
        });
    }

    /** Completes with the reason for which this node has stopped serving and must be closed. */
    public CompletableFuture<RuntimeException> getFailure() {
        return identity.getFailure();
    }

    /** Blocks until the controller has admitted this node, and returns false if {@code timeout} elapses first. */
    public boolean awaitAdmission(Duration timeout) {
        return context.coordinator().awaitView(this::isAccepting, timeout).isPresent();
    }

    /** Hands off this node's containers, and seals those that no other node can take. Blocks. */
    public void drainContainers() {
        var operations = new ClusterOperations(context.coordinator());
        try {
            new NodeDrains(context.coordinator()).drainBeforeExit(context.self().getIncarnation());
        } catch (CoordinationException failure) {
            LOG.warn("Stopping without a complete drain: {}", failure.getMessage());
        }
        context.scheduler().awaitCompletion(host.sealContainers(), SEAL_TIMEOUT);
        try {
            operations.recordStop(context.self().getIncarnation(), host.closeAndGetFinalPositions());
        } catch (CoordinationException failure) {
            LOG.warn("Stopping without recording the final positions: {}", failure.getMessage());
        }
    }

    /** Stops without a handoff. The caller then closes the listeners, and last the coordinator. Blocks. */
    public void stopServing() {
        identity.close();
        agent.close();
        probes.close();
        retentionPause.close();
        clockKeeper.close();
        host.close();
        witness.close();
        witnessPeers.close();
    }

    ExtensionProvider.NodeServices getExtensionServices(NodePlatform platform, long heapBytes) {
        return new ExtensionProvider.NodeServices(clusterId, context, platform, appendMethod, heapBytes);
    }

    MonitoredNode createMonitoredNode(EventLoopPool eventLoops) {
        return new MonitoredNode(
                clusterId,
                context,
                host,
                storeMonitor,
                () -> CompletableFuture.allOf(eventLoops.whenResponsive(), agent.whenResponsive()),
                this::isReady,
                member -> member.equals(context.self())
                        ? CompletableFuture.completedFuture(adminService.createStatusPageReport())
                        : peerClient.requestReport(member));
    }

    /** Calls {@code listener}, which must not block, with the readiness whenever it may have changed. */
    void addReadinessListener(Consumer<Boolean> listener) {
        Executor executor = MoreExecutors.newSequentialExecutor(Runnable::run);
        Runnable notification = () -> executor.execute(() -> listener.accept(isReady()));
        context.coordinator().addListener(_ -> notification.run());
        host.addStateListener(notification);
    }

    /** Returns whether the node is admitted, and neither draining, excluded nor stalled. */
    public boolean isReady() {
        ClusterView view = context.coordinator().getView();
        return isAccepting(view)
                && view.getExclusion(context.self()) == Exclusion.NOT_EXCLUDED
                && host.countStalledContainers() == 0;
    }

    private boolean isAccepting(ClusterView view) {
        return view.getLiveMembers().stream()
                .anyMatch(entry -> entry.getMember().equals(context.self()) && !entry.getDraining());
    }

    /** Sends the node's heartbeats to its monitors and to its clients. */
    private record HeartbeatPublisher(
            StoreMonitor store,
            HealthProbes probes,
            ReadComparison reads,
            ContainerHost host,
            ClientActivity clients,
            PeerService peers,
            RoutingService routing)
            implements ClusterAgent.LocalMember {
        @Override
        public boolean onTick(Duration delay, boolean peerSuspectsStore) {
            boolean becameSlow = probes.recordSchedulingDelay(delay);
            host.onTick(ClusterAgent.TICK_INTERVAL, delay);
            clients.onTick();
            reads.onTick();
            StoreHealth previous = store.getHealth();
            StoreHealth previousLog = store.getLogHealth();
            store.onTick(peerSuspectsStore);
            return becameSlow || store.getHealth() != previous || store.getLogHealth() != previousLog;
        }

        @Override
        public Heartbeat.Builder sampleState() {
            Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                    .setStoreHealth(store.getHealth())
                    .setLogHealth(store.getLogHealth())
                    .addAllProbes(probes.getResults())
                    .setWrongReads(reads.hasWrongReads())
                    .setMaxAppendLatencyMillis(host.getMetrics().getRecentMaxAppendMillis())
                    .setCommits(host.summarizeCommits())
                    .addAllContainers(host.sampleContainers());
            clients.fillHeartbeat(heartbeat);
            return heartbeat;
        }

        @Override
        public void publishHeartbeat(Heartbeat heartbeat) {
            peers.publishHeartbeat(heartbeat);
            routing.publishUpdate();
        }
    }
}
