package io.epochstore.cli.client;

import io.epochstore.client.ClusterStatus;
import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.protocol.v1.NodeReport;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Projects the recent CPU usage of all nodes onto those that would remain. */
record CpuHeadroom(ClusterStatus status) {
    /** Returns the zones of the live nodes, or none if all have the same. */
    List<String> listZones() {
        List<String> zones = status.topology().getNodesList().stream()
                .map(NodeDescription::getZone)
                .distinct()
                .sorted()
                .toList();
        return zones.size() > 1 ? zones : List.of();
    }

    /** Returns a sentence for each zone without which the others would exceed {@code maxPercent} of their processors. */
    List<String> findZoneProblems(int maxPercent) {
        return listZones().stream()
                .flatMap(zone ->
                        findProblem("zone " + zone, node -> node.getZone().equals(zone), maxPercent).stream())
                .toList();
    }

    /** Returns a sentence if the nodes that are not {@code removed} would exceed {@code maxPercent}. */
    Optional<String> findProblem(String description, Predicate<NodeDescription> removed, int maxPercent) {
        long percent = projectCpuPercent(removed).orElse(0);
        return Optional.of("without %s, the other nodes would need %s%% of their processors"
                        .formatted(description, percent))
                .filter(_ -> percent > maxPercent);
    }

    /** Returns the share of their weighted processors that the nodes which are not {@code removed} would need, if any reports them. */
    OptionalLong projectCpuPercent(Predicate<NodeDescription> removed) {
        double usedProcessors = 0;
        double remainingProcessors = 0;
        for (NodeDescription node : status.topology().getNodesList()) {
            NodeReport report = status.nodeReports().getOrDefault(node.getNodeId(), NodeReport.getDefaultInstance());
            usedProcessors += report.getCpuMillisPerSecond() / 1000.0;
            // An excluded node returns when a zone is lost, but its capacity is unknown.
            if (!removed.test(node)
                    && !node.getDraining()
                    && node.getExclusion().isEmpty()) {
                remainingProcessors += report.getProcessorCount() * node.getWeightPercent() / 100.0;
            }
        }
        return remainingProcessors == 0
                ? OptionalLong.empty()
                : OptionalLong.of(Math.round(100 * usedProcessors / remainingProcessors));
    }
}
