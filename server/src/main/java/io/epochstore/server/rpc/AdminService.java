package io.epochstore.server.rpc;

import static io.epochstore.server.rpc.call.Calls.completeCall;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Release;
import io.epochstore.protocol.v1.AcceptRestoreRequest;
import io.epochstore.protocol.v1.AdminResponse;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.BeginImportRequest;
import io.epochstore.protocol.v1.BeginImportResponse;
import io.epochstore.protocol.v1.ContainerReport;
import io.epochstore.protocol.v1.DrainNodeRequest;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.GetClusterStatusRequest;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.GetNodeStatusRequest;
import io.epochstore.protocol.v1.ImportMetadataRequest;
import io.epochstore.protocol.v1.MoveContainerRequest;
import io.epochstore.protocol.v1.MoveContainerResponse;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.ReportReplicaLagRequest;
import io.epochstore.protocol.v1.RunMaintenanceRequest;
import io.epochstore.protocol.v1.SetRetentionPausedRequest;
import io.epochstore.protocol.v1.UndrainNodeRequest;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.runtime.Futures;
import io.epochstore.server.assignment.ClusterOperations;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.CoordinationException;
import io.epochstore.server.assignment.NodeDrains;
import io.epochstore.server.assignment.RetentionPauseReplicator;
import io.epochstore.server.host.ContainerHost;
import io.epochstore.server.host.HostContext;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.identity.IdentityGuard;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.Errors;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.storehealth.StoreMonitor;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The operator API. Status calls answer from memory. Thread-safe. */
public final class AdminService extends AdminServiceGrpc.AdminServiceImplBase {
    private final String clusterId;
    private final String statusUrl;
    private final HostContext context;
    private final ContainerHost host;
    private final StoreMonitor store;
    private final RequestRouter router;
    private final ClusterOperations operations;
    private final NodeDrains drains;
    private final RetentionPauseReplicator retentionPause;
    private final RetentionBarrier retentionBarrier;
    private final IdentityGuard identity;
    private final ReplicaLag replicaLag;
    private final UsageCache usage;

    public AdminService(
            String clusterId,
            String statusUrl,
            HostContext context,
            ContainerHost host,
            StoreMonitor store,
            RequestRouter router,
            RetentionPauseReplicator retentionPause,
            RetentionBarrier retentionBarrier,
            IdentityGuard identity) {
        this.clusterId = clusterId;
        this.statusUrl = statusUrl;
        this.context = context;
        this.host = host;
        this.store = store;
        this.router = router;
        this.retentionPause = retentionPause;
        this.retentionBarrier = retentionBarrier;
        this.identity = identity;
        this.replicaLag = new ReplicaLag(context.clock());
        this.usage = new UsageCache(
                context.clock(),
                context.scheduler(),
                containerId -> host.getContainer(containerId).getRemovals());
        this.operations = new ClusterOperations(context.coordinator());
        this.drains = new NodeDrains(context.coordinator());
    }

    @Override
    public void getClusterStatus(GetClusterStatusRequest request, StreamObserver<GetClusterStatusResponse> responses) {
        if (context.coordinator().isStale()) {
            responses.onError(Status.UNAVAILABLE
                    .withDescription("ZooKeeper is unreachable")
                    .asRuntimeException());
            return;
        }
        ClusterView view = context.coordinator().getView();
        GetClusterStatusResponse.Builder status = GetClusterStatusResponse.newBuilder()
                .setClusterId(clusterId)
                .setContainerCount(host.getContainerCount())
                .addAllRoutes(context.routingTable().getRoutes())
                .setRestoreCount(view.assignment().getRestoreCount())
                .setRetentionPaused(view.assignment().getRetentionPaused());
        identity.getConflict().ifPresent(status::setStoreConflict);
        view.findMember(view.assignment().getController())
                .map(Member::getNodeId)
                .ifPresent(status::setControllerNodeId);
        status.addAllNodes(NodeDescriptions.describeLiveNodes(view))
                .addAllFailedNodes(NodeDescriptions.describeFailedNodes(
                        view, context.clock().currentTimeMillis()));
        completeCall(responses, status.build());
    }

    @Override
    public void getNodeStatus(GetNodeStatusRequest request, StreamObserver<NodeReport> responses) {
        completeCall(responses, createNodeReport());
    }

    /** Returns a report with the latest usage of each container, and starts to measure that again. */
    public NodeReport createStatusPageReport() {
        NodeReport.Builder report = createNodeReport().toBuilder();
        usage.startRefresh(report.getContainersList().stream()
                .map(ContainerReport::getContainerId)
                .toList());
        report.getContainersBuilderList()
                .forEach(
                        container -> usage.findUsage(container.getContainerId()).ifPresent(container::setUsage));
        return report.build();
    }

    private NodeReport createNodeReport() {
        MemoryBudget budget = context.factory().getAppendBudget();
        NodeReport.Builder report = NodeReport.newBuilder()
                .setNodeId(context.self().getNodeId())
                .setVersion(Release.VERSION)
                .setFormatVersion(context.self().getFormatVersion())
                .setCpuMillisPerSecond(host.getCpuMeter().getMillisPerSecond())
                .setProcessorCount(Runtime.getRuntime().availableProcessors())
                .setStatusUrl(statusUrl)
                .setStoreUnreachable(store.getHealth() == StoreHealth.UNREACHABLE)
                .setZookeeperUnreachable(context.coordinator().isStale())
                .setMemoryUsedBytes(budget.getUsedBytes())
                .setMemoryBudgetBytes(budget.getCapacityBytes())
                .addAllDamage(host.getDamageReports())
                .addAllTakeovers(host.getTakeovers());
        replicaLag.findLagMillis().ifPresent(report::setReplicaLagMillis);
        BucketDirectory buckets = store.getBuckets();
        buckets.getRecord().listInUse().stream()
                .filter(bucket -> !buckets.isReachable(bucket))
                .forEach(report::addUnreachableBuckets);
        host.getServingContainers().forEach(container -> report.addContainers(toReport(container)));
        return report.build();
    }

    @Override
    public void moveContainer(MoveContainerRequest request, StreamObserver<MoveContainerResponse> responses) {
        MoveContainerResponse.Builder response = MoveContainerResponse.newBuilder();
        Supplier<MoveContainerResponse> operation = () -> {
            host.validateContainerId(request.getContainerId());
            operations.moveContainer(
                    request.getContainerId(),
                    validateNodeId("target_node_id", request.getTargetNodeId()),
                    Calls.toOptional(request.hasExpectedVersion(), request.getExpectedVersion()));
            context.routingTable().findRoute(request.getContainerId()).ifPresent(response::setRoute);
            return response.build();
        };
        forkOperation(operation, error -> response.setError(error).build(), responses);
    }

    @Override
    public void drainNode(DrainNodeRequest request, StreamObserver<AdminResponse> responses) {
        forkAction(
                () -> drains.drainNode(
                        validateNodeId("node_id", request.getNodeId()),
                        request.getBatchNodeIdsList().stream()
                                .map(nodeId -> validateNodeId("batch_node_ids", nodeId))
                                .toList(),
                        Calls.toOptional(request.hasExpectedVersion(), request.getExpectedVersion())),
                responses);
    }

    @Override
    public void undrainNode(UndrainNodeRequest request, StreamObserver<AdminResponse> responses) {
        forkAction(
                () -> drains.undrainNode(
                        validateNodeId("node_id", request.getNodeId()),
                        Calls.toOptional(request.hasExpectedVersion(), request.getExpectedVersion())),
                responses);
    }

    @Override
    public void setRetentionPaused(SetRetentionPausedRequest request, StreamObserver<AdminResponse> responses) {
        Runnable action = () -> {
            retentionPause.setPaused(request.getPaused(), request.getExpectedVersion());
            if (request.getPaused()) {
                retentionBarrier.awaitAllContainers();
            }
        };
        forkAction(action, responses);
    }

    @Override
    public void acceptRestore(AcceptRestoreRequest request, StreamObserver<AdminResponse> responses) {
        forkAction(() -> identity.acceptRestore(request.getExpectedVersion()), responses);
    }

    @Override
    public void runMaintenance(RunMaintenanceRequest request, StreamObserver<AdminResponse> responses) {
        router.dispatchRequest(
                CallContext.capture(),
                request.getContainerId(),
                container -> startMaintenance(container, request),
                _ -> completeCall(responses, AdminResponse.getDefaultInstance()),
                error -> completeCall(responses, toResponse(error)));
    }

    @Override
    public void reportReplicaLag(ReportReplicaLagRequest request, StreamObserver<AdminResponse> responses) {
        replicaLag.recordLag(Duration.ofMillis(Math.max(0, request.getLagMillis())));
        completeCall(responses, AdminResponse.getDefaultInstance());
    }

    @Override
    public void beginImport(BeginImportRequest request, StreamObserver<BeginImportResponse> responses) {
        new ImportCalls(router, CallContext.capture()).beginImport(request, responses);
    }

    @Override
    public void importMetadata(ImportMetadataRequest request, StreamObserver<AdminResponse> responses) {
        new ImportCalls(router, CallContext.capture()).importMetadata(request, responses);
    }

    private static String validateNodeId(String fieldName, String nodeId) {
        if (!ProtocolLimits.NODE_ID_PATTERN.matcher(nodeId).matches()) {
            throw new RequestException(
                    ErrorReason.INVALID_ARGUMENT, fieldName + " must match " + ProtocolLimits.NODE_ID_PATTERN);
        }
        return nodeId;
    }

    private static CompletableFuture<Void> startMaintenance(Container container, RunMaintenanceRequest request) {
        return switch (request.getTask()) {
            case COMPACT -> container.compactNow();
            case COLLECT -> container.collectNow();
            case AUDIT -> container.auditNow(request.getMinimumEpoch(), request.getAuditToken());
            case TASK_UNSPECIFIED, UNRECOGNIZED ->
                throw new RequestException(
                        ErrorReason.INVALID_ARGUMENT, "task " + request.getTaskValue() + " is unknown");
        };
    }

    private void forkAction(Runnable action, StreamObserver<AdminResponse> responses) {
        Supplier<AdminResponse> operation = () -> {
            action.run();
            return AdminResponse.getDefaultInstance();
        };
        forkOperation(operation, AdminService::toResponse, responses);
    }

    private <T> void forkOperation(
            Supplier<T> operation, Function<ErrorDetail, T> toResponse, StreamObserver<T> responses) {
        Futures.addCallback(
                context.scheduler().fork("admin", operation),
                response -> completeCall(responses, response),
                failure -> {
                    if (failure instanceof CoordinationException) {
                        responses.onError(Status.UNAVAILABLE
                                .withDescription(failure.getMessage())
                                .asRuntimeException());
                    } else {
                        completeCall(responses, toResponse.apply(Errors.toError(failure)));
                    }
                });
    }

    private static AdminResponse toResponse(ErrorDetail error) {
        return AdminResponse.newBuilder().setError(error).build();
    }

    private static ContainerReport toReport(ContainerHost.ServingContainer container) {
        ContainerStatus.Backlog backlog = container.status().backlog();
        return ContainerReport.newBuilder()
                .setContainerId(container.status().containerId())
                .setEpoch(container.status().epoch())
                .setAppendBytesPerSecond(container.appendBytesPerSecond())
                .setLiveLogChunkCount(backlog.liveLogChunks())
                .setLiveLogBytes(backlog.liveLogBytes())
                .setLiveLogAgeMillis(backlog.liveLogAgeMillis())
                .setPackChunkCount(backlog.packCount())
                .setPackBytes(backlog.packedBytes())
                .setOverduePackBytes(backlog.overdueBytes())
                .setOldestPackAgeMillis(backlog.oldestPackAgeMillis())
                .setGarbageChunkCount(backlog.gc().garbageChunks())
                .setGarbageBytes(backlog.gc().garbageBytes())
                .setOldestGarbageAgeMillis(backlog.gc().oldestGarbageAgeMillis())
                .setCollectedChunkCount(backlog.gc().collectedChunks())
                .setUnreferencedPackBytes(backlog.gc().unreferencedPackBytes())
                .setMarkingPending(backlog.gc().markingPending())
                .setAuditRotationKeyCount(backlog.gc().audit().rotationKeyCount())
                .setAuditEstimatedKeyCount(backlog.gc().audit().estimatedKeyCount())
                .setAuditRotationEndTimeMillis(backlog.gc().audit().rotationEndTimeMillis())
                .setAuditRequestCount(backlog.gc().audit().requestCount())
                .setAuditRequestKeyCount(backlog.gc().audit().requestKeyCount())
                .setTableChunkCount(backlog.tableChunks())
                .setRetentionPaused(backlog.gc().retentionPaused())
                .build();
    }
}
