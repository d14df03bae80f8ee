package io.epochstore.server.host;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.HostedContainer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The routes that this node has published from assignments that ZooKeeper later lost. Clients keep the route with the highest
 * epoch, so the controller must make the real owner exceed that epoch. Thread-safe, except that one thread applies the changes.
 */
final class DiscardedRoutes {
    private final Map<Integer, EpochPosition> positionsByContainer = new ConcurrentSkipListMap<>();

    void applyChange(Assignment previous, Assignment current, int[] changedIds) {
        if (current.getRestoreCount() != previous.getRestoreCount()) {
            positionsByContainer.clear();
            return;
        }
        for (int containerId : changedIds) {
            long publishedEpoch = Math.max(
                    previous.getContainers(containerId).getEpoch(),
                    positionsByContainer
                            .getOrDefault(containerId, EpochPosition.getDefaultInstance())
                            .getEpoch());
            if (current.getContainers(containerId).getEpoch() >= publishedEpoch) {
                positionsByContainer.remove(containerId);
            } else {
                positionsByContainer.put(
                        containerId,
                        EpochPosition.newBuilder()
                                .setEpoch(publishedEpoch)
                                .setRestoreCount(current.getRestoreCount())
                                .build());
            }
        }
    }

    /** Returns a report for each container whose epoch in the assignment is still below that of a published route. */
    List<HostedContainer> listReports() {
        return positionsByContainer.entrySet().stream()
                .map(entry -> HostedContainer.newBuilder()
                        .setContainerId(entry.getKey())
                        .setState(HostedContainer.State.STOPPED)
                        .setPosition(entry.getValue())
                        .build())
                .toList();
    }
}
