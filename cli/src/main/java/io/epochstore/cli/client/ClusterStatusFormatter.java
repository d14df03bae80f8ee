package io.epochstore.cli.client;

import static io.epochstore.cli.output.TextTable.formatMegabytes;
import static io.epochstore.cli.output.TextTable.formatTable;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.epochstore.client.ClusterStatus;
import io.epochstore.protocol.ReplicaLags;
import io.epochstore.protocol.v1.ContainerReport;
import io.epochstore.protocol.v1.DamageReport;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.TakeoverReport;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats a cluster's status as text tables. */
final class ClusterStatusFormatter {
    private static final int MAX_TAKEOVER_ROWS = 10;

    private ClusterStatusFormatter() {}

    static String formatStatus(ClusterStatus status) {
        GetClusterStatusResponse topology = status.topology();
        int damagedObjectCount =
                streamDamage(status).mapToInt(DamageReport::getObjectCount).sum();
        String summary = "Cluster %s: %s nodes%s, %s of %s containers serving%s%s%s"
                .formatted(
                        topology.getClusterId(),
                        topology.getNodesCount(),
                        summarizeImpairedNodes(topology),
                        status.getServingContainerCount(),
                        topology.getContainerCount(),
                        damagedObjectCount == 0 ? "" : ", %s damaged objects".formatted(damagedObjectCount),
                        topology.getRetentionPaused() ? ", retention paused" : "",
                        ReplicaLags.findLag(status.nodeReports().values())
                                .map(lag -> ", replica lag " + lag.toSeconds() + " s")
                                .orElse(""));
        return String.join(
                        "\n\n",
                        topology.getStoreConflict().isEmpty()
                                ? summary
                                : summary + "\nStore conflict: " + topology.getStoreConflict(),
                        formatTable(
                                        "NODE ADDRESS ZONE STATE WEIGHT CONTAINERS MB/S MEMORY_MB VERSION FORMAT",
                                        Stream.concat(
                                                topology.getNodesList().stream()
                                                        .map(node -> createNodeRow(status, node)),
                                                topology.getFailedNodesList().stream()
                                                        .map(node -> createStateRow(node, "failed"))))
                                + formatZones(status),
                        formatTable(
                                "CONTAINER NODE EPOCH STATE MB/S LOG_CHUNKS PACKS GARBAGE_CHUNKS",
                                topology.getRoutesList().stream().map(route -> createContainerRow(status, route))),
                        formatTable(
                                "TAKEOVER CONTAINER EPOCH NODE PLANNED MILLIS REQUESTS LISTS",
                                createTakeoverRows(status)))
                + formatDamage(status);
    }

    private static String formatZones(ClusterStatus status) {
        var headroom = new CpuHeadroom(status);
        if (headroom.listZones().isEmpty()) {
            return "";
        }
        String table = formatTable(
                "ZONE NODES CONTAINERS MB/S CPU_OF_OTHERS_IF_LOST",
                headroom.listZones().stream().map(zone -> createZoneRow(status, zone)));
        return headroom.findZoneProblems(100).stream()
                .map(problem -> "\nNo room: " + problem)
                .collect(Collectors.joining("", "\n\n" + table, ""));
    }

    private static List<Object> createZoneRow(ClusterStatus status, String zone) {
        List<NodeDescription> nodes = status.topology().getNodesList().stream()
                .filter(node -> node.getZone().equals(zone))
                .toList();
        List<ContainerReport> containers = nodes.stream()
                .flatMap(node -> Stream.ofNullable(status.nodeReports().get(node.getNodeId())))
                .flatMap(report -> report.getContainersList().stream())
                .toList();
        OptionalLong percent = new CpuHeadroom(status).projectCpuPercent(nodes::contains);
        return List.of(
                zone.isEmpty() ? "-" : zone,
                nodes.size(),
                containers.size(),
                formatMegabytes(containers.stream()
                        .mapToLong(ContainerReport::getAppendBytesPerSecond)
                        .sum()),
                percent.isPresent() ? percent.getAsLong() + "%" : "-");
    }

    private static String formatDamage(ClusterStatus status) {
        List<List<Object>> objects = new ArrayList<>();
        List<List<Object>> ranges = new ArrayList<>();
        streamDamage(status).forEach(report -> {
            report.getObjectsList()
                    .forEach(object ->
                            objects.add(List.of(object.getKey(), report.getContainerId(), object.getCause())));
            report.getRangesList()
                    .forEach(range -> ranges.add(List.of(
                            range.getSegmentId(), range.getStartOffset(), range.getEndOffset(), range.getKey())));
        });
        return (objects.isEmpty() ? "" : "\n\n" + formatTable("DAMAGED_OBJECT CONTAINER CAUSE", objects.stream()))
                + (ranges.isEmpty()
                        ? ""
                        : "\n\n" + formatTable("DAMAGED_SEGMENT START_OFFSET END_OFFSET OBJECT", ranges.stream()));
    }

    private static Stream<DamageReport> streamDamage(ClusterStatus status) {
        return status.nodeReports().values().stream()
                .flatMap(node -> node.getDamageList().stream())
                .sorted(Comparator.comparingInt(DamageReport::getContainerId));
    }

    private static String summarizeImpairedNodes(GetClusterStatusResponse topology) {
        Multiset<String> states = TreeMultiset.create();
        states.add("failed", topology.getFailedNodesCount());
        for (NodeDescription node : topology.getNodesList()) {
            if (!node.getExclusion().isEmpty()) {
                states.add("excluded");
            } else if (isSlow(node)) {
                states.add("slow");
            }
        }
        return states.entrySet().stream()
                .map(state -> ", " + state.getCount() + " " + state.getElement())
                .collect(Collectors.joining());
    }

    /** An earlier version of the server sends no weight. */
    private static boolean isSlow(NodeDescription node) {
        return node.getWeightPercent() > 0 && node.getWeightPercent() < 100;
    }

    private static String describeState(NodeDescription node) {
        if (node.getDraining()) {
            return "draining";
        }
        if (!node.getExclusion().isEmpty()) {
            return "excluded:" + node.getExclusion();
        }
        return isSlow(node) ? "slow" : "up";
    }

    private static List<Object> createNodeRow(ClusterStatus status, NodeDescription node) {
        NodeReport report = status.nodeReports().get(node.getNodeId());
        if (report == null) {
            return createStateRow(node, node.getExclusion().isEmpty() ? "unreachable" : describeState(node));
        }
        boolean isController = node.getNodeId().equals(status.topology().getControllerNodeId());
        long bytesPerSecond = report.getContainersList().stream()
                .mapToLong(ContainerReport::getAppendBytesPerSecond)
                .sum();
        List<Object> row = new ArrayList<>(createStateRow(
                node,
                describeState(node)
                        + (report.getZookeeperUnreachable() ? ",no-zookeeper" : "")
                        + (isController ? ",controller" : "")));
        Collections.addAll(
                row,
                report.getContainersCount(),
                formatMegabytes(bytesPerSecond),
                formatMegabytes(report.getMemoryUsedBytes()) + "/" + formatMegabytes(report.getMemoryBudgetBytes()),
                report.getVersion().isEmpty() ? "-" : report.getVersion(),
                report.getVersion().isEmpty() ? "-" : report.getFormatVersion());
        return row;
    }

    private static List<Object> createStateRow(NodeDescription node, String state) {
        // Version 0.2.0 sends no weight, and only an excluded or failed node has one of 0.
        String weight = node.getWeightPercent() == 0 && node.getExclusion().isEmpty() && !state.equals("failed")
                ? "-"
                : node.getWeightPercent() + "%";
        return List.of(
                node.getNodeId(), node.getAddress(), node.getZone().isEmpty() ? "-" : node.getZone(), state, weight);
    }

    private static List<Object> createContainerRow(ClusterStatus status, Route route) {
        ContainerReport report = status.findContainerReport(route).orElse(null);
        if (report == null) {
            return List.of(
                    route.getContainerId(),
                    route.getNodeId(),
                    route.getEpoch(),
                    status.isDamaged(route) ? "DAMAGED" : "unavailable");
        }
        String state = status.isDamaged(route) ? "DAMAGED" : "serving";
        return List.of(
                route.getContainerId(),
                route.getNodeId(),
                report.getEpoch(),
                state + (report.getRetentionPaused() ? ",retention-paused" : ""),
                formatMegabytes(report.getAppendBytesPerSecond()),
                report.getLiveLogChunkCount(),
                report.getPackChunkCount(),
                report.getGarbageChunkCount());
    }

    private static Stream<List<Object>> createTakeoverRows(ClusterStatus status) {
        return status.nodeReports().values().stream()
                .flatMap(
                        node -> node.getTakeoversList().stream().map(takeover -> Map.entry(node.getNodeId(), takeover)))
                .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(TakeoverReport::getCompletionTimeMillis)
                        .reversed()))
                .limit(MAX_TAKEOVER_ROWS)
                .map(entry -> createTakeoverRow(entry.getKey(), entry.getValue()));
    }

    private static List<Object> createTakeoverRow(String nodeId, TakeoverReport takeover) {
        return List.of(
                Instant.ofEpochMilli(takeover.getCompletionTimeMillis()),
                takeover.getContainerId(),
                takeover.getEpoch(),
                nodeId,
                takeover.getPlanned(),
                takeover.getDurationMillis(),
                takeover.getRequestCount(),
                takeover.getListRequestCount());
    }
}
