package io.epochstore.server.rpc;

import io.epochstore.protocol.v1.ReportUnusableNodeRequest;
import io.epochstore.protocol.v1.ReportUnusableNodeResponse;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.RoutingUpdate;
import io.epochstore.protocol.v1.WatchRoutesRequest;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.Coordinator;
import io.epochstore.server.heartbeat.ClientActivity;
import io.epochstore.server.host.RoutingTable;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.stub.StreamObserver;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Streams the routing table to clients. A slow client skips intermediate states. Thread-safe. */
public final class RoutingService extends RoutingServiceGrpc.RoutingServiceImplBase {
    private final String clusterId;
    private final Coordinator coordinator;
    private final RoutingTable routingTable;
    private final ClientActivity clientActivity;

    /** What each client has received. Guarded by this. */
    private final Map<ResponseStream<RoutingUpdate>, Progress> watches = new LinkedHashMap<>();

    /** Guarded by this. Replaced only by a different list, so that most comparisons end at its identity. */
    private List<String> nodeAddresses = List.of();

    private record Progress(long tableVersion, List<String> nodeAddresses) {}

    public RoutingService(
            String clusterId, Coordinator coordinator, RoutingTable routingTable, ClientActivity clientActivity) {
        this.clientActivity = clientActivity;
        this.clusterId = clusterId;
        this.coordinator = coordinator;
        this.routingTable = routingTable;
        coordinator.addListener(this::updateNodeAddresses);
    }

    @Override
    public synchronized void watchRoutes(WatchRoutesRequest request, StreamObserver<RoutingUpdate> observer) {
        var stream = new ResponseStream<>(CallContext.capture(), observer, Calls.CONTROL_BUFFER_BYTES);
        RoutingUpdate.Builder first = RoutingUpdate.newBuilder()
                .setClusterId(clusterId)
                .setContainerCount(coordinator.getView().assignment().getContainersCount());
        watches.put(stream, sendUpdate(stream, new Progress(0, List.of()), first));
        stream.addTerminationListener(() -> removeWatch(stream));
    }

    @Override
    public void reportUnusableNode(
            ReportUnusableNodeRequest request, StreamObserver<ReportUnusableNodeResponse> responses) {
        for (MemberEntry entry : coordinator.getView().assignment().getMembersList()) {
            if (entry.getMember().getNodeId().equals(request.getNodeId())) {
                clientActivity.recordReport(entry.getMember());
            }
        }
        Calls.completeCall(responses, ReportUnusableNodeResponse.getDefaultInstance());
    }

    /** Sends each client what has changed, which may be nothing. */
    public synchronized void publishUpdate() {
        watches.replaceAll(
                (stream, sent) -> stream.isReady() ? sendUpdate(stream, sent, RoutingUpdate.newBuilder()) : sent);
    }

    private synchronized void removeWatch(ResponseStream<RoutingUpdate> stream) {
        watches.remove(stream);
    }

    private synchronized void updateNodeAddresses(ClusterView view) {
        List<String> addresses = view.getLiveMembers().stream()
                .map(entry -> entry.getMember().getClientAddress())
                .toList();
        if (!addresses.equals(nodeAddresses)) {
            nodeAddresses = addresses;
            publishUpdate();
        }
    }

    private Progress sendUpdate(ResponseStream<RoutingUpdate> stream, Progress sent, RoutingUpdate.Builder update) {
        RoutingTable.Changes changes = routingTable.getChangesAfter(sent.tableVersion());
        if (!nodeAddresses.equals(sent.nodeAddresses())) {
            update.addAllNodeAddresses(nodeAddresses);
        }
        stream.sendResponse(update.setStale(coordinator.isStale())
                .addAllRoutes(changes.routes())
                .build());
        return new Progress(changes.version(), nodeAddresses);
    }
}
