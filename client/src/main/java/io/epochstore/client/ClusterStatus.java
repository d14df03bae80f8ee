package io.epochstore.client;

import io.epochstore.protocol.v1.ContainerReport;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.Route;
import java.util.Map;
import java.util.Optional;

/**
 * The state of a cluster. Its parts are collected separately, so they may disagree during a takeover.
 *
 * @param topology the nodes and the owner of each container
 * @param nodeReports the load, backlogs and recent takeovers by node id; a node that did not respond is absent
 */
public record ClusterStatus(GetClusterStatusResponse topology, Map<String, NodeReport> nodeReports) {
    public ClusterStatus {
        nodeReports = Map.copyOf(nodeReports);
    }

    /** Returns the owner's report on the container of {@code route}, or empty if the owner does not serve it. */
    public Optional<ContainerReport> findContainerReport(Route route) {
        return nodeReports.getOrDefault(route.getNodeId(), NodeReport.getDefaultInstance()).getContainersList().stream()
                .filter(container -> route.getServing() && container.getContainerId() == route.getContainerId())
                .findFirst();
    }

    /** Returns whether the owner of {@code route} reports that the container's metadata is damaged. */
    public boolean isDamaged(Route route) {
        return nodeReports.getOrDefault(route.getNodeId(), NodeReport.getDefaultInstance()).getDamageList().stream()
                .anyMatch(damage -> damage.getContainerId() == route.getContainerId() && damage.getContainerDamaged());
    }

    /** Returns the number of containers whose owner responded and serves them, and that are not damaged. */
    public int getServingContainerCount() {
        return (int) topology.getRoutesList().stream()
                .filter(route -> findContainerReport(route).isPresent() && !isDamaged(route))
                .count();
    }
}
