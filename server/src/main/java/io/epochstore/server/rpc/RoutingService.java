package io.epochstore.server.rpc;

import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.RoutingUpdate;
import io.epochstore.protocol.v1.WatchRoutesRequest;
import io.epochstore.server.cluster.Coordinator;
import io.epochstore.server.host.RoutingTable;
import io.grpc.stub.StreamObserver;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Streams the routing table to clients. A slow client skips intermediate states. Thread-safe. */
public final class RoutingService extends RoutingServiceGrpc.RoutingServiceImplBase {
    private final String clusterId;
    private final Coordinator coordinator;
    private final RoutingTable routingTable;

    /** What each client has received. Guarded by this. */
    private final Map<ResponseStream<RoutingUpdate>, Snapshot> watches = new HashMap<>();

    private record Snapshot(Map<Integer, Route> routes, List<String> nodeAddresses) {}

    public RoutingService(String clusterId, Coordinator coordinator, RoutingTable routingTable) {
        this.clusterId = clusterId;
        this.coordinator = coordinator;
        this.routingTable = routingTable;
    }

    @Override
    public synchronized void watchRoutes(WatchRoutesRequest request, StreamObserver<RoutingUpdate> observer) {
        var stream = new ResponseStream<>(observer, Calls.CONTROL_BUFFER_BYTES);
        Snapshot current = takeSnapshot();
        stream.sendResponse(computeUpdate(new Snapshot(Map.of(), List.of()), current)
                .setClusterId(clusterId)
                .setContainerCount(coordinator.getView().assignment().getContainersCount())
                .build());
        watches.put(stream, current);
        stream.addTerminationListener(() -> removeWatch(stream));
    }

    /** Sends each client what has changed, which may be nothing. */
    public synchronized void publishUpdate() {
        Snapshot current = takeSnapshot();
        IdentityHashMap<Snapshot, RoutingUpdate> updates = new IdentityHashMap<>();
        watches.replaceAll((stream, sent) -> {
            if (!stream.isReady()) {
                return sent;
            }
            stream.sendResponse(updates.computeIfAbsent(
                    sent, _ -> computeUpdate(sent, current).build()));
            return current;
        });
    }

    private synchronized void removeWatch(ResponseStream<RoutingUpdate> stream) {
        watches.remove(stream);
    }

    private Snapshot takeSnapshot() {
        List<String> addresses = coordinator.getView().getLiveMembers().stream()
                .map(entry -> entry.getMember().getClientAddress())
                .toList();
        return new Snapshot(routingTable.getRoutes(), addresses);
    }

    private RoutingUpdate.Builder computeUpdate(Snapshot sent, Snapshot current) {
        RoutingUpdate.Builder update = RoutingUpdate.newBuilder().setStale(coordinator.isStale());
        current.routes().forEach((containerId, route) -> {
            if (!route.equals(sent.routes().get(containerId))) {
                update.addRoutes(route);
            }
        });
        return current.nodeAddresses().equals(sent.nodeAddresses())
                ? update
                : update.addAllNodeAddresses(current.nodeAddresses());
    }
}
