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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The newest route of each container that this node knows, from the assignment and from its own events. Thread-safe. */
public final class RoutingTable {
    private final Map<Integer, Route> routes = new ConcurrentSkipListMap<>();
    private final Map<Integer, Route> handoffRedirects = new ConcurrentHashMap<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    /** Runs {@code listener}, which must not block, after each change. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public Optional<Route> findRoute(int containerId) {
        return Stream.of(handoffRedirects, routes)
                .flatMap(source -> Stream.ofNullable(source.get(containerId)))
                .reduce(RoutingTable::selectNewer);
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
                Route route = createRoute(containerId, owner.getMember(), entry.getEpoch(), entry.getServing());
                routes.merge(containerId, route, RoutingTable::selectNewer);
            }
        }
        listeners.forEach(Runnable::run);
    }

    void mergeServingRoute(int containerId, Member owner, long epoch) {
        routes.merge(containerId, createRoute(containerId, owner, epoch, true), RoutingTable::selectNewer);
        listeners.forEach(Runnable::run);
    }

    /** Redirects refused requests to {@code target}. Watches omit it: accepted requests must finish on this node. */
    void setHandoffRedirect(int containerId, Member target, long epoch) {
        handoffRedirects.put(containerId, createRoute(containerId, target, epoch, false));
    }

    private static Route createRoute(int containerId, Member owner, long epoch, boolean serving) {
        return Route.newBuilder()
                .setContainerId(containerId)
                .setEpoch(epoch)
                .setServing(serving)
                .setNodeId(owner.getNodeId())
                .setAddress(owner.getClientAddress())
                .build();
    }

    private static Route selectNewer(Route known, Route offered) {
        return Routing.VERSION_ORDER.compare(offered, known) >= 0 ? offered : known;
    }
}
