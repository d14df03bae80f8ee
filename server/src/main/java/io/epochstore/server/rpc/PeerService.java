package io.epochstore.server.rpc;

import static io.epochstore.server.rpc.call.Calls.completeCall;

import io.epochstore.core.witness.NodeWitness;
import io.epochstore.protocol.v1.GetNodeStatusRequest;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.AwaitTruncationsRequest;
import io.epochstore.protocol.v1.peer.AwaitTruncationsResponse;
import io.epochstore.protocol.v1.peer.EchoPayload;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.GetAssignmentRequest;
import io.epochstore.protocol.v1.peer.GetPositionRequest;
import io.epochstore.protocol.v1.peer.HandOffRequest;
import io.epochstore.protocol.v1.peer.HandOffResponse;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.protocol.v1.peer.VerifyJoinRequest;
import io.epochstore.protocol.v1.peer.VerifyJoinResponse;
import io.epochstore.protocol.v1.peer.VerifyObjectRequest;
import io.epochstore.protocol.v1.peer.VerifyObjectResponse;
import io.epochstore.protocol.v1.peer.WatchHeartbeatsRequest;
import io.epochstore.protocol.v1.peer.WitnessRecords;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.assignment.Coordinator;
import io.epochstore.server.host.ContainerHost;
import io.epochstore.server.identity.IdentityGuard;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/** Serves other nodes: heartbeats for those that monitor this one, and planned handoffs. Thread-safe. */
public final class PeerService extends PeerServiceGrpc.PeerServiceImplBase {
    /** How long the owner's copy of the assignment may lag behind the target's. */
    private static final Duration ASSIGNMENT_LAG_TIMEOUT = Duration.ofMillis(500);

    private final ContainerHost host;
    private final AdminService admin;
    private final Coordinator coordinator;
    private final IdentityGuard identity;
    private final ClockHistoryExchange clockHistory;
    private final RetentionBarrier retentionBarrier;
    private final ReadComparison readComparison;
    private final NodeWitness witness;
    private final Scheduler scheduler;
    private final Set<ResponseStream<Heartbeat>> monitors = new CopyOnWriteArraySet<>();

    /** Guarded by this. */
    private @Nullable Heartbeat latestHeartbeat;

    public PeerService(
            ContainerHost host,
            AdminService admin,
            Coordinator coordinator,
            IdentityGuard identity,
            ClockHistoryExchange clockHistory,
            RetentionBarrier retentionBarrier,
            ReadComparison readComparison,
            NodeWitness witness,
            Scheduler scheduler) {
        this.host = host;
        this.admin = admin;
        this.coordinator = coordinator;
        this.identity = identity;
        this.clockHistory = clockHistory;
        this.retentionBarrier = retentionBarrier;
        this.readComparison = readComparison;
        this.witness = witness;
        this.scheduler = scheduler;
    }

    /** Sends {@code heartbeat} to every monitor that is ready for it. */
    public synchronized void publishHeartbeat(Heartbeat heartbeat) {
        latestHeartbeat = heartbeat;
        monitors.stream().filter(ResponseStream::isReady).forEach(monitor -> monitor.sendResponse(heartbeat));
    }

    @Override
    public synchronized void watchHeartbeats(WatchHeartbeatsRequest request, StreamObserver<Heartbeat> observer) {
        var stream = new ResponseStream<>(CallContext.capture(), observer, Calls.CONTROL_BUFFER_BYTES);
        monitors.add(stream);
        stream.addTerminationListener(() -> monitors.remove(stream));
        if (latestHeartbeat != null) {
            stream.sendResponse(latestHeartbeat);
        }
    }

    @Override
    public void echo(EchoPayload request, StreamObserver<EchoPayload> responses) {
        completeCall(responses, request);
    }

    @Override
    public void getNodeStatus(GetNodeStatusRequest request, StreamObserver<NodeReport> responses) {
        completeCall(responses, admin.createStatusPageReport());
    }

    @Override
    public void getAssignment(GetAssignmentRequest request, StreamObserver<Assignment> responses) {
        if (coordinator.isStale()) {
            responses.onError(Status.UNAVAILABLE
                    .withDescription("ZooKeeper is unreachable")
                    .asRuntimeException());
        } else {
            completeCall(responses, coordinator.getView().assignment());
        }
    }

    @Override
    public void exchangeWitnessRecords(WitnessRecords request, StreamObserver<WitnessRecords> responses) {
        request.getRecordsMap().keySet().forEach(host::validateContainerId);
        long restoreCount = request.getRestoreCount();
        witness.exchangeRecords(restoreCount, WitnessPeerClient.toRecords(request))
                .ifPresentOrElse(
                        records -> completeCall(responses, WitnessPeerClient.toMessage(restoreCount, records)),
                        () -> responses.onError(Status.FAILED_PRECONDITION
                                .withDescription("the node's restore count is not " + restoreCount)
                                .asRuntimeException()));
    }

    @Override
    public void getPosition(GetPositionRequest request, StreamObserver<EpochPosition> responses) {
        completeCall(responses, host.getPosition(request.getContainerId()));
    }

    @Override
    public void handOff(HandOffRequest request, StreamObserver<HandOffResponse> responses) {
        Futures.addCallback(
                scheduler.fork(
                        "handoff",
                        () -> handOffIfAssigned(request.getContainerId(), request.getTarget(), request.getOffer())),
                response -> completeCall(responses, response),
                failure -> responses.onError(Status.FAILED_PRECONDITION
                        .withDescription(failure.getMessage())
                        .asRuntimeException()));
    }

    @Override
    public void verifyJoin(VerifyJoinRequest request, StreamObserver<VerifyJoinResponse> responses) {
        Futures.addCallback(
                identity.verifyJoin(request),
                response -> completeCall(responses, clockHistory.addClockPeriods(response)),
                failure -> responses.onError(
                        Status.UNAVAILABLE.withDescription(failure.getMessage()).asRuntimeException()));
    }

    @Override
    public void verifyObject(VerifyObjectRequest request, StreamObserver<VerifyObjectResponse> responses) {
        Futures.addCallback(
                readComparison.verifyForPeer(request.getKey()),
                intact -> completeCall(
                        responses,
                        VerifyObjectResponse.newBuilder().setIntact(intact).build()),
                failure -> responses.onError(
                        Status.UNAVAILABLE.withDescription(failure.getMessage()).asRuntimeException()));
    }

    @Override
    public void awaitTruncations(AwaitTruncationsRequest request, StreamObserver<AwaitTruncationsResponse> responses) {
        Futures.addCallback(
                retentionBarrier.awaitLocalContainers(request.getContainerIdsList()),
                ids -> completeCall(
                        responses,
                        AwaitTruncationsResponse.newBuilder()
                                .addAllConfirmedContainerIds(ids)
                                .build()),
                failure -> responses.onError(
                        Status.UNAVAILABLE.withDescription(failure.getMessage()).asRuntimeException()));
    }

    private HandOffResponse handOffIfAssigned(int containerId, long targetIncarnation, EpochPosition offer) {
        host.validateContainerId(containerId);
        Member target = coordinator
                .awaitView(
                        view -> view.getContainer(containerId).getTarget() == targetIncarnation, ASSIGNMENT_LAG_TIMEOUT)
                .flatMap(view -> view.findMember(targetIncarnation))
                .orElseThrow(() ->
                        new IllegalStateException("the caller is not the handoff target of container " + containerId));
        return scheduler.await(host.handOff(containerId, target, offer));
    }
}
