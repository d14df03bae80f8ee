package io.epochstore.client;

import io.epochstore.client.call.UnaryMethod;
import io.epochstore.client.call.VersionCheck;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.Destination;
import io.epochstore.client.route.RoutingTable;
import io.epochstore.client.route.UnaryOperation;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.AcceptRestoreRequest;
import io.epochstore.protocol.v1.AdminResponse;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.BeginImportRequest;
import io.epochstore.protocol.v1.BeginImportResponse;
import io.epochstore.protocol.v1.DrainNodeRequest;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.GetClusterStatusRequest;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.GetNodeStatusRequest;
import io.epochstore.protocol.v1.ImportMetadataRequest;
import io.epochstore.protocol.v1.MoveContainerRequest;
import io.epochstore.protocol.v1.MoveContainerResponse;
import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.ReportReplicaLagRequest;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.RunMaintenanceRequest;
import io.epochstore.protocol.v1.SetRetentionPausedRequest;
import io.epochstore.protocol.v1.UndrainNodeRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Inspects and operates a cluster. Thread-safe. Its futures behave like those of {@link EpochstoreClient}. */
public final class AdminClient {
    private static final Duration NODE_STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final UnaryMethod<GetClusterStatusRequest, GetClusterStatusResponse> GET_TOPOLOGY =
            UnaryMethod.ofQuery(
                    AdminServiceGrpc.getGetClusterStatusMethod(), response -> ErrorDetail.getDefaultInstance());
    private static final UnaryMethod<GetNodeStatusRequest, NodeReport> GET_NODE_STATUS = UnaryMethod.ofQuery(
            AdminServiceGrpc.getGetNodeStatusMethod(), response -> ErrorDetail.getDefaultInstance());
    private static final UnaryMethod<MoveContainerRequest, MoveContainerResponse> MOVE = UnaryMethod.ofMutation(
                    AdminServiceGrpc.getMoveContainerMethod(), MoveContainerResponse::getError)
            .withVersionCheck(VersionCheck.ofRepeatable((request, version) ->
                    request.toBuilder().setExpectedVersion(version).build()));
    private static final UnaryMethod<DrainNodeRequest, AdminResponse> DRAIN = UnaryMethod.ofMutation(
                    AdminServiceGrpc.getDrainNodeMethod(), AdminResponse::getError)
            .withVersionCheck(VersionCheck.ofOverwrite((request, version) ->
                    request.toBuilder().setExpectedVersion(version).build()));
    private static final UnaryMethod<UndrainNodeRequest, AdminResponse> UNDRAIN = UnaryMethod.ofMutation(
                    AdminServiceGrpc.getUndrainNodeMethod(), AdminResponse::getError)
            .withVersionCheck(VersionCheck.ofOverwrite((request, version) ->
                    request.toBuilder().setExpectedVersion(version).build()));
    private static final UnaryMethod<SetRetentionPausedRequest, AdminResponse> SET_RETENTION_PAUSED =
            UnaryMethod.ofMutation(AdminServiceGrpc.getSetRetentionPausedMethod(), AdminResponse::getError)
                    .withVersionCheck(VersionCheck.ofOverwrite((request, version) ->
                            request.toBuilder().setExpectedVersion(version).build()));
    private static final UnaryMethod<AcceptRestoreRequest, AdminResponse> ACCEPT_RESTORE = UnaryMethod.ofMutation(
                    AdminServiceGrpc.getAcceptRestoreMethod(), AdminResponse::getError)
            .withVersionCheck(VersionCheck.ofOverwrite((request, version) ->
                    request.toBuilder().setExpectedVersion(version).build()));
    private static final UnaryMethod<RunMaintenanceRequest, AdminResponse> RUN_MAINTENANCE =
            UnaryMethod.ofMutation(AdminServiceGrpc.getRunMaintenanceMethod(), AdminResponse::getError);

    private static final UnaryMethod<BeginImportRequest, BeginImportResponse> BEGIN_IMPORT = UnaryMethod.ofMutation(
                    AdminServiceGrpc.getBeginImportMethod(), BeginImportResponse::getError)
            .withVersionCheck(VersionCheck.ofOverwrite((request, version) ->
                    request.toBuilder().setExpectedVersion(version).build()));

    private static final UnaryMethod<ImportMetadataRequest, AdminResponse> IMPORT_METADATA =
            UnaryMethod.ofMutation(AdminServiceGrpc.getImportMetadataMethod(), AdminResponse::getError);

    private static final UnaryMethod<ReportReplicaLagRequest, AdminResponse> REPORT_REPLICA_LAG =
            UnaryMethod.ofQuery(AdminServiceGrpc.getReportReplicaLagMethod(), AdminResponse::getError);

    private final CallDispatcher dispatcher;
    private final RoutingTable routes;
    private final Destination anyNode;
    private final Duration requestTimeout;
    private final Duration maintenanceTimeout;

    AdminClient(CallDispatcher dispatcher, RoutingTable routes, Destination anyNode, ClientConfig config) {
        this.dispatcher = dispatcher;
        this.routes = routes;
        this.anyNode = anyNode;
        this.requestTimeout = config.requestTimeout;
        this.maintenanceTimeout = config.maintenanceTimeout;
    }

    /** Returns the nodes and the owner of each container, as one node knows them. */
    public CompletableFuture<GetClusterStatusResponse> getTopology() {
        return sendRequest(
                () -> anyNode,
                GET_TOPOLOGY,
                GetClusterStatusRequest.getDefaultInstance(),
                requestTimeout,
                Function.identity());
    }

    /** Returns the report of the node at {@code address}, with a timeout of 2 seconds. */
    public CompletableFuture<NodeReport> getNodeStatus(String address) {
        ClientConfig.validateAddress(address);
        Destination node = createFixedDestination(address);
        return sendRequest(
                () -> node,
                GET_NODE_STATUS,
                GetNodeStatusRequest.getDefaultInstance(),
                NODE_STATUS_TIMEOUT,
                Function.identity());
    }

    /** Returns the topology, and the report of every node that responds within 2 seconds. */
    public CompletableFuture<ClusterStatus> getClusterStatus() {
        CompletableFuture<ClusterStatus> status = getTopology().thenCompose(topology -> {
            Map<String, NodeReport> reports = new ConcurrentHashMap<>();
            CompletableFuture<?>[] requests = topology.getNodesList().stream()
                    .map(node -> getNodeStatus(node.getAddress())
                            .thenAccept(report -> reports.put(report.getNodeId(), report)))
                    .toArray(CompletableFuture<?>[]::new);
            return CompletableFuture.allOf(requests)
                    .handle((unused, nodeFailure) -> new ClusterStatus(topology, reports));
        });
        return dispatcher.getLoop().getCallbacks().toCallbackFuture(status);
    }

    /** Moves a container by a planned handoff, and returns its route once the target serves it. */
    public CompletableFuture<Route> moveContainer(int containerId, String targetNodeId) {
        MoveContainerRequest request = MoveContainerRequest.newBuilder()
                .setContainerId(containerId)
                .setTargetNodeId(targetNodeId)
                .build();
        return sendRequest(() -> anyNode, MOVE, request, requestTimeout, MoveContainerResponse::getRoute);
    }

    /** Moves all containers off a node, and excludes it from placement until it restarts. */
    public CompletableFuture<Void> drainNode(String nodeId) {
        return drainNodes(List.of(nodeId));
    }

    /** Drains {@code nodeIds} together, so that no container moves from one of them to another. */
    public CompletableFuture<Void> drainNodes(List<String> nodeIds) {
        return nodeIds.size() <= 1
                ? sendDrains(anyNode, nodeIds)
                : getClusterStatus()
                        .thenCompose(
                                status -> sendDrains(findUpgradedNode(status).orElse(anyNode), nodeIds));
    }

    private CompletableFuture<Void> sendDrains(Destination destination, List<String> nodeIds) {
        DrainNodeRequest.Builder request = DrainNodeRequest.newBuilder().addAllBatchNodeIds(nodeIds);
        CompletableFuture<?>[] drains = nodeIds.stream()
                .map(nodeId -> UnaryOperation.send(
                        dispatcher,
                        () -> destination,
                        DRAIN,
                        request.setNodeId(nodeId).build(),
                        maintenanceTimeout))
                .toArray(CompletableFuture<?>[]::new);
        return dispatcher.getLoop().getCallbacks().toCallbackFuture(CompletableFuture.allOf(drains));
    }

    /** Lets a drained node receive containers again. Fails with {@code NODE_UNSUITABLE} if all nodes have format 6 or lower. */
    public CompletableFuture<Void> undrainNode(String nodeId) {
        UndrainNodeRequest request =
                UndrainNodeRequest.newBuilder().setNodeId(nodeId).build();
        return getClusterStatus().thenCompose(status -> {
            Destination destination = findUpgradedNode(status)
                    .orElseThrow(() -> new RequestRefusedException(
                            ErrorReason.NODE_UNSUITABLE,
                            "an undrain needs a node of format 7 or later; restart node " + nodeId + " instead"));
            return sendCommand(() -> destination, UNDRAIN, request, requestTimeout);
        });
    }

    /**
     * Returns a node that implements batches and undrains, or empty if there is none. Nodes of format 6 or lower do not, and report
     * no format. Without a report of a newer node, {@link #anyNode} may still be one unless all nodes have reported.
     */
    private Optional<Destination> findUpgradedNode(ClusterStatus status) {
        Map<String, NodeReport> reports = status.nodeReports();
        if (reports.values().stream().allMatch(report -> report.getFormatVersion() > 0)) {
            return Optional.of(anyNode);
        }
        for (NodeDescription node : status.topology().getNodesList()) {
            NodeReport report = reports.get(node.getNodeId());
            if (report != null && report.getFormatVersion() > 0) {
                return Optional.of(createFixedDestination(node.getAddress()));
            }
        }
        return reports.size() < status.topology().getNodesCount() ? Optional.of(anyNode) : Optional.empty();
    }

    private static Destination createFixedDestination(String address) {
        Destination node = new Destination();
        node.setAddress(address);
        return node;
    }

    /** Pauses or resumes truncation by retention policies in the whole cluster. */
    public CompletableFuture<Void> setRetentionPaused(boolean paused) {
        SetRetentionPausedRequest request =
                SetRetentionPausedRequest.newBuilder().setPaused(paused).build();
        return sendCommand(() -> anyNode, SET_RETENTION_PAUSED, request, requestTimeout);
    }

    /** Starts to import the present content of the store. Every segment gets a new id, and the appends that it lacks are lost. */
    public CompletableFuture<Void> acceptRestore() {
        return sendCommand(() -> anyNode, ACCEPT_RESTORE, AcceptRestoreRequest.getDefaultInstance(), requestTimeout);
    }

    /** Moves every retained byte that a container acknowledged before this call into segment chunks. */
    public CompletableFuture<Void> compactContainer(int containerId) {
        return runMaintenance(containerId, RunMaintenanceRequest.Task.COMPACT, 0);
    }

    /** Deletes all garbage of a container. */
    public CompletableFuture<Void> collectContainer(int containerId) {
        return runMaintenance(containerId, RunMaintenanceRequest.Task.COLLECT, 0);
    }

    /** Lists a container's objects of {@code minimumEpoch} and later (0 for all), and marks the unreferenced ones. */
    public CompletableFuture<Void> auditContainer(int containerId, long minimumEpoch) {
        return runMaintenance(containerId, RunMaintenanceRequest.Task.AUDIT, minimumEpoch);
    }

    /** Creates a segment that starts at {@code startOffset}, or finds the one that {@code creationToken} has created. Returns its id. */
    public CompletableFuture<Long> beginImport(String name, long startOffset, long creationToken) {
        BeginImportRequest request = BeginImportRequest.newBuilder()
                .setName(name)
                .setStartOffset(startOffset)
                .setCreationToken(creationToken)
                .build();
        return beginImport(request);
    }

    CompletableFuture<Long> beginImport(BeginImportRequest request) {
        return sendRequest(
                () -> routes.getRouteOfName(request.getName()),
                BEGIN_IMPORT,
                request,
                requestTimeout,
                BeginImportResponse::getSegmentId);
    }

    /** Gives a segment from {@link #beginImport} attributes and commit times, until its retention policy is first set. */
    public CompletableFuture<Void> importMetadata(ImportMetadataRequest request) {
        return sendToOwner(
                Routing.getContainerOfSegment(request.getSegmentId()), IMPORT_METADATA, request, response -> null);
    }

    /** Gives one node the lag of a replica, for the cluster's status. The timeout is 2 seconds, since a late report understates it. */
    public CompletableFuture<Void> reportReplicaLag(Duration lag) {
        ReportReplicaLagRequest request = ReportReplicaLagRequest.newBuilder()
                .setLagMillis(lag.toMillis())
                .build();
        return sendCommand(() -> anyNode, REPORT_REPLICA_LAG, request, NODE_STATUS_TIMEOUT);
    }

    public PinClient getPins() {
        return new PinClient(this);
    }

    <Q, R, T extends @Nullable Object> CompletableFuture<T> sendToOwner(
            int containerId, UnaryMethod<Q, R> method, Q request, Function<R, T> converter) {
        return sendRequest(() -> routes.getRoute(containerId), method, request, requestTimeout, converter);
    }

    private CompletableFuture<Void> runMaintenance(
            int containerId, RunMaintenanceRequest.Task task, long minimumEpoch) {
        RunMaintenanceRequest request = RunMaintenanceRequest.newBuilder()
                .setContainerId(containerId)
                .setTask(task)
                .setMinimumEpoch(minimumEpoch)
                .setAuditToken(dispatcher.getLoop().createToken())
                .build();
        return sendCommand(() -> routes.getRoute(containerId), RUN_MAINTENANCE, request, maintenanceTimeout);
    }

    private <Q> CompletableFuture<Void> sendCommand(
            Supplier<Destination> destination, UnaryMethod<Q, AdminResponse> method, Q request, Duration timeout) {
        return sendRequest(destination, method, request, timeout, response -> null);
    }

    private <Q, R, T extends @Nullable Object> CompletableFuture<T> sendRequest(
            Supplier<Destination> destination,
            UnaryMethod<Q, R> method,
            Q request,
            Duration timeout,
            Function<R, T> converter) {
        return dispatcher
                .getLoop()
                .getCallbacks()
                .toCallbackFuture(UnaryOperation.send(dispatcher, destination, method, request, timeout)
                        .thenApply(converter));
    }
}
