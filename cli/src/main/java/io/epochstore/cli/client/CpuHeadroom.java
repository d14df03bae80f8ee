package io.epochstore.cli.client;

import io.epochstore.client.ClusterStatus;
import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.protocol.v1.NodeReport;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Projects the CPU time that nodes have used between two statuses onto the nodes that remain. */
record CpuHeadroom(ClusterStatus earlier, ClusterStatus later) {
    /** Returns a sentence for each zone without which the others would exceed {@code maxPercent} of their processors. */
    List<String> findZoneProblems(int maxPercent) {
        return later.topology().getNodesList().stream()
                .map(NodeDescription::getZone)
                .distinct()
                .sorted()
                .flatMap(zone ->
                        findProblem("zone " + zone, node -> node.getZone().equals(zone), maxPercent).stream())
                .toList();
    }

    /** Returns a sentence if the nodes that are not {@code removed} would exceed {@code maxPercent}, and empty if none remains. */
    Optional<String> findProblem(String description, Predicate<NodeDescription> removed, int maxPercent) {
        double usedProcessors = 0;
        double remainingProcessors = 0;
        for (NodeDescription node : later.topology().getNodesList()) {
            NodeReport first = earlier.nodeReports().get(node.getNodeId());
            NodeReport last = later.nodeReports().get(node.getNodeId());
            if (first == null || last == null || last.getClockMillis() <= first.getClockMillis()) {
                continue;
            }
            usedProcessors += (double) Math.max(0, last.getCpuTimeMillis() - first.getCpuTimeMillis())
                    / (double) (last.getClockMillis() - first.getClockMillis());
            if (!removed.test(node) && !node.getDraining()) {
                remainingProcessors += last.getProcessorCount() * node.getWeightPercent() / 100.0;
            }
        }
        long percent = remainingProcessors == 0 ? 0 : Math.round(100 * usedProcessors / remainingProcessors);
        return Optional.of("without %s, the other nodes would need %s%% of their processors"
                        .formatted(description, percent))
                .filter(_ -> percent > maxPercent);
    }
}
