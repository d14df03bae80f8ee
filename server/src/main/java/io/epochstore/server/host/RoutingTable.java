package io.epochstore.server.host;

import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.placement.ContainerLimits;
import io.epochstore.server.placement.ContainerPlacement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** The newest route of each container that this node knows, from the assignment and from its own events. Thread-safe. */
public final class RoutingTable {

    private final Map<Integer, Route> handoffRedirects = new ConcurrentHashMap<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    // Guarded by this.
    private final Map<Integer, Long> versionsByContainer = new HashMap<>();
    private final NavigableMap<Long, Route> routesByVersion = new TreeMap<>();
    private long latestVersion;

    /** The routes that changed after some version of the table, up to {@code version}. */
    public record Changes(List<Route> routes, long version) {}

    /** Runs {@code listener}, which must not block, after each change. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public Optional<Route> findRoute(int containerId) {
        return Stream.concat(
                        Stream.ofNullable(handoffRedirects.get(containerId)), findPublishedRoute(containerId).stream())
                .reduce(RoutingTable::selectNewer);
    }

    /** Returns the known routes, by ascending container id. */
    public List<Route> getRoutes() {
        return getChangesAfter(0).routes().stream()
                .sorted(Comparator.comparingInt(Route::getContainerId))
                .toList();
    }

    /** Takes time in proportion to the result. Version 0 is the empty table. */
    public synchronized Changes getChangesAfter(long version) {
        return new Changes(List.copyOf(routesByVersion.tailMap(version, false).values()), latestVersion);
    }

    void mergeAssignment(ClusterView view, int[] changedContainerIds) {
        for (int containerId : changedContainerIds) {
            ContainerEntry entry = view.getContainer(containerId);
            view.findMember(entry.getOwner())
                    .ifPresent(
                            owner -> mergeRoute(createRoute(containerId, owner, entry.getEpoch(), entry.getServing())));
        }
        if (ContainerLimits.describeShortage(view.assignment()).isPresent()) {
            view.findMember(view.assignment().getController())
                    .ifPresent(controller -> routeUnownedContainers(view, controller));
        }
        listeners.forEach(Runnable::run);
    }

    /** Clients would otherwise wait for a route or for a failed owner, and never receive the reason. */
    private void routeUnownedContainers(ClusterView view, Member controller) {
        for (int containerId = 0; containerId < view.assignment().getContainersCount(); containerId++) {
            ContainerEntry entry = view.getContainer(containerId);
            if (entry.getOwner() == ContainerPlacement.NO_MEMBER) {
                mergeRoute(createRoute(containerId, controller, entry.getEpoch(), false));
            }
        }
    }

    /** After a restore, new routes may have lower epochs than the known ones. */
    synchronized void clearRoutes() {
        handoffRedirects.clear();
        versionsByContainer.clear();
        routesByVersion.clear();
    }

    void mergeServingRoute(int containerId, Member owner, long epoch) {
        mergeRoute(createRoute(containerId, owner, epoch, true));
        listeners.forEach(Runnable::run);
    }

    /** Redirects refused requests to {@code target}. Watches omit it: accepted requests must finish on this node. */
    void setHandoffRedirect(int containerId, Member target, long epoch) {
        handoffRedirects.put(containerId, createRoute(containerId, target, epoch, false));
    }

    private synchronized Optional<Route> findPublishedRoute(int containerId) {
        return Optional.ofNullable(versionsByContainer.get(containerId)).map(routesByVersion::get);
    }

    private synchronized void mergeRoute(Route route) {
        if (findPublishedRoute(route.getContainerId())
                .filter(known -> selectNewer(known, route).equals(known))
                .isPresent()) {
            return;
        }
        routesByVersion.put(++latestVersion, route);
        Long replacedVersion = versionsByContainer.put(route.getContainerId(), latestVersion);
        if (replacedVersion != null) {
            routesByVersion.remove(replacedVersion);
        }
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
