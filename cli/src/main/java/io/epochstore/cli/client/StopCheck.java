package io.epochstore.cli.client;

import com.google.common.collect.Sets;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.ClusterStatus;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.protocol.v1.NodeReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Decides from a cluster's status whether the other nodes can take over from {@code stoppingIds}. */
record StopCheck(ClusterStatus status, Set<String> stoppingIds) {
    /** A node with a lower weight lacks the capacity to replace another. */
    private static final int MIN_WEIGHT_PERCENT = 50;

    /** Returns one sentence for each reason not to stop. Throws {@link CommandFailedException} for an unknown node. */
    List<String> findProblems(Optional<Integer> maxUnavailableCount) {
        GetClusterStatusResponse topology = status.topology();
        Set<String> nodeIds = new TreeSet<>();
        Stream.concat(topology.getNodesList().stream(), topology.getFailedNodesList().stream())
                .forEach(node -> nodeIds.add(node.getNodeId()));
        if (!nodeIds.containsAll(stoppingIds)) {
            throw new CommandFailedException(
                    ExitCodes.NOT_FOUND,
                    "no node has the id " + String.join(", ", Sets.difference(stoppingIds, nodeIds)));
        }

        List<String> problems = findClusterProblems();
        List<NodeReport> remaining = topology.getNodesList().stream()
                .filter(node -> !stoppingIds.contains(node.getNodeId()) && isAvailable(node))
                .flatMap(node -> Stream.ofNullable(status.nodeReports().get(node.getNodeId())))
                .toList();
        remaining.forEach(report -> nodeIds.remove(report.getNodeId()));
        int maxCount = maxUnavailableCount.orElse(Math.max(1, (nodeIds.size() + remaining.size()) / 3));
        // Nodes that serve nothing may always stop, or else an impaired cluster could not be repaired.
        if (nodeIds.size() > maxCount && (stoppingIds.isEmpty() || isAnyStoppingNodeInUse())) {
            problems.add("%s nodes would be stopped or impaired, and at most %s may be: %s"
                    .formatted(nodeIds.size(), maxCount, String.join(", ", nodeIds)));
        }
        streamReports()
                .filter(report -> stoppingIds.contains(report.getNodeId()) && report.getContainersCount() > 0)
                .filter(report ->
                        remaining.stream().noneMatch(other -> other.getFormatVersion() >= report.getFormatVersion()))
                .forEach(report -> problems.add("no other available node can %s the containers of node %s"
                        .formatted(remaining.isEmpty() ? "serve" : "read the stored format of", report.getNodeId())));
        return problems;
    }

    private List<String> findClusterProblems() {
        GetClusterStatusResponse topology = status.topology();
        List<String> problems = new ArrayList<>();
        if (status.getServingContainerCount() < topology.getContainerCount()) {
            problems.add("only %s of %s containers are serving"
                    .formatted(status.getServingContainerCount(), topology.getContainerCount()));
        }
        if (!topology.getStoreConflict().isEmpty()) {
            problems.add("there is a store conflict: " + topology.getStoreConflict());
        }
        streamReports()
                .filter(report -> !stoppingIds.contains(report.getNodeId()) && report.getContainersCount() > 0)
                .filter(report -> report.getStoreUnreachable() || report.getUnreachableBucketsCount() > 0)
                .forEach(report -> problems.add(
                        "node " + report.getNodeId() + " cannot reach a bucket, which a takeover may need"));
        return problems;
    }

    /** Version 0.2.0 sends no weight. */
    private boolean isAvailable(NodeDescription node) {
        NodeReport report = status.nodeReports().get(node.getNodeId());
        return report != null
                && !report.getStoreUnreachable()
                && !report.getZookeeperUnreachable()
                && report.getUnreachableBucketsCount() == 0
                && !node.getDraining()
                && node.getExclusion().isEmpty()
                && (node.getWeightPercent() == 0 || node.getWeightPercent() >= MIN_WEIGHT_PERCENT);
    }

    private boolean isAnyStoppingNodeInUse() {
        return status.topology().getRoutesList().stream().anyMatch(route -> stoppingIds.contains(route.getNodeId()))
                || status.topology().getNodesList().stream()
                        .anyMatch(node -> stoppingIds.contains(node.getNodeId()) && isAvailable(node));
    }

    private Stream<NodeReport> streamReports() {
        return status.nodeReports().values().stream().sorted(Comparator.comparing(NodeReport::getNodeId));
    }
}
