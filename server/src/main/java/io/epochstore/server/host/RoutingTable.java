package io.epochstore.server.host;

import com.google.common.collect.Maps;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The newest route of each container that this node knows, from the assignment and from its own events. Thread-safe. */
public final class RoutingTable {
    private final Map<Integer, Route> routes = new ConcurrentSkipListMap<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    /** Runs {@code listener}, which must not block, after each change. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public Optional<Route> findRoute(int containerId) {
        return Optional.ofNullable(routes.get(containerId));
    }

    /** Returns a copy of the known routes, by ascending container id. */
    public Map<Integer, Route> getRoutes() {
        return new LinkedHashMap<>(routes);
    }

    void mergeAssignment(Assignment assignment) {
        Map<Long, MemberEntry> members = Maps.uniqueIndex(
                assignment.getMembersList(), entry -> entry.getMember().getIncarnation());
        for (int containerId = 0; containerId < assignment.getContainersCount(); containerId++) {
            ContainerEntry entry = assignment.getContainers(containerId);
            MemberEntry owner = members.get(entry.getOwner());
            if (owner != null) {
                putIfNewer(containerId, owner.getMember(), entry.getEpoch(), entry.getServing());
            }
        }
        listeners.forEach(Runnable::run);
    }

    void mergeRoute(int containerId, Member owner, long epoch, boolean serving) {
        putIfNewer(containerId, owner, epoch, serving);
        listeners.forEach(Runnable::run);
    }

    private void putIfNewer(int containerId, Member owner, long epoch, boolean serving) {
        Route route = Route.newBuilder()
                .setContainerId(containerId)
                .setEpoch(epoch)
                .setServing(serving)
                .setNodeId(owner.getNodeId())
                .setAddress(owner.getClientAddress())
                .build();
        routes.merge(
                containerId,
                route,
                (known, offered) -> Routing.VERSION_ORDER.compare(offered, known) >= 0 ? offered : known);
    }
}
