package io.epochstore.kafka.topic;

import io.epochstore.core.api.Container;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.rpc.call.RequestRouter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The containers of this node. Thread-safe. */
public record LocalContainers(RequestRouter router, ClusterMap cluster) {
    /** Throws {@link RequestException} if another node owns the segment. */
    public Container getContainerOfName(String segmentName) {
        return router.getContainer(router.getContainerOfName(segmentName));
    }

    /** Returns all containers that are assigned to this node, or throws {@link RequestException} if one has no instance. */
    public List<Container> listAssignedContainers() {
        return cluster.listLocalContainerIds().stream()
                .map(router::getContainer)
                .toList();
    }

    /** Returns those assigned containers that have an instance. */
    public List<Container> listRunningContainers() {
        return List.copyOf(getRunningContainers().values());
    }

    /** Returns {@link #listRunningContainers} by their ids. */
    public Map<Integer, Container> getRunningContainers() {
        Map<Integer, Container> containers = new TreeMap<>();
        for (int containerId : cluster.listLocalContainerIds()) {
            try {
                containers.put(containerId, router.getContainer(containerId));
            } catch (RequestException _) {
                // It has no instance yet.
            }
        }
        return containers;
    }
}
