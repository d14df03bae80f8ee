package io.epochstore.server.monitoring;

import static io.epochstore.server.monitoring.HtmlTable.renderElement;

import io.epochstore.protocol.ReplicaLags;
import io.epochstore.protocol.v1.ContainerReport;
import io.epochstore.protocol.v1.ContainerUsage;
import io.epochstore.protocol.v1.DamageReport;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.TakeoverReport;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.health.MemberHealth;
import io.epochstore.server.monitoring.ClusterSnapshot.MemberReport;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Renders a snapshot as one HTML document without scripts or external resources. */
final class StatusPage {
    private static final int MAX_TAKEOVER_ROWS = 20;
    private static final String DOCUMENT_HEAD = """
            <!doctype html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <meta http-equiv="refresh" content="10">
            <title>Epochstore status</title>
            <style>
              :root { color-scheme: light dark; font: 14px/1.5 system-ui, sans-serif; }
              body { max-width: 84rem; margin: 1.5rem auto; padding: 0 1.5rem; }
              h1 { margin: 0; font-size: 1.6rem; }
              section { margin-top: 1.5rem; overflow-x: auto; }
              table { width: 100%; border-collapse: collapse; }
              caption { padding: .3rem .6rem; font-size: 1.15rem; font-weight: 600; }
              th, td { padding: .25rem .6rem; border-bottom: 1px solid #8884; }
              th { background: #8882; font-size: .85rem; vertical-align: bottom; }
              td { white-space: nowrap; }
              .text { text-align: left; }
              .number { text-align: right; font-variant-numeric: tabular-nums; }
              .source { margin: 0; opacity: .75; }
              p.healthy, p.unhealthy { padding: .6rem .9rem; border-radius: .3rem; font-weight: 600; }
              p.healthy { background: #2a53; }
              .unhealthy { background: #e433; }
            </style>
            <h1>Epochstore</h1>
            """;

    /** An element of the report of the node {@code nodeId}. */
    private record Reported<T>(String nodeId, T report) {}

    private StatusPage() {}

    static String renderPage(ClusterSnapshot snapshot) {
        // A fenced owner reports its container until it detects the seal, so the highest epoch decides.
        Map<Integer, Reported<ContainerReport>> containers = flattenReports(snapshot, NodeReport::getContainersList)
                .collect(Collectors.toMap(
                        container -> container.report().getContainerId(),
                        Function.identity(),
                        BinaryOperator.maxBy(Comparator.comparingLong(
                                container -> container.report().getEpoch()))));
        Set<Integer> damagedIds = flattenReports(snapshot, NodeReport::getDamageList)
                .map(Reported::report)
                .filter(DamageReport::getContainerDamaged)
                .map(DamageReport::getContainerId)
                .collect(Collectors.toSet());
        containers.keySet().removeAll(damagedIds);
        return DOCUMENT_HEAD
                + renderSummary(
                        snapshot,
                        containers.values().stream().map(Reported::report).toList())
                + renderDamage(snapshot)
                + renderNodes(snapshot)
                + renderContainers(snapshot.view(), containers, damagedIds)
                + renderTakeovers(snapshot);
    }

    private static String renderSummary(ClusterSnapshot snapshot, List<ContainerReport> containers) {
        int containerCount = snapshot.view().assignment().getContainersCount();
        var html = new StringBuilder(renderElement(
                "p",
                "source",
                "Cluster %s, reported by %s at %s"
                        .formatted(snapshot.clusterId(), snapshot.nodeId(), formatTime(snapshot.time()))));
        html.append(renderElement(
                "p",
                containers.size() == containerCount ? "healthy" : "unhealthy",
                "%s of %s containers serving, %s MB/s appended"
                        .formatted(containers.size(), containerCount, formatAppendRate(containers))));
        html.append(renderElement("p", "source", formatUsage(containers, containerCount)));
        ReplicaLags.findLag(snapshot.getReports())
                .ifPresent(lag -> html.append(renderElement("p", "source", "Replica lag: " + lag.toSeconds() + " s")));
        if (snapshot.viewStale()) {
            html.append(renderElement("p", "unhealthy", "ZooKeeper is unreachable: the list of nodes may be outdated"));
        }
        if (snapshot.getReports().stream().anyMatch(NodeReport::getStoreUnreachable)) {
            html.append(renderElement("p", "unhealthy", "The object store is unreachable from at least one node"));
        }
        if (containers.stream().anyMatch(ContainerReport::getRetentionPaused)) {
            String cause = snapshot.view().assignment().getRetentionPaused()
                    ? "an operator"
                    : "a repair that is not released, a clock disagreement or a damaged pause record, or by an outage of the log buckets";
            html.append(renderElement("p", "unhealthy", "Retention is paused by " + cause));
        }
        return html.toString();
    }

    private static String formatUsage(List<ContainerReport> containers, int containerCount) {
        List<ContainerUsage> usages = containers.stream()
                .filter(ContainerReport::hasUsage)
                .map(ContainerReport::getUsage)
                .toList();
        if (usages.isEmpty()) {
            return "Segments and stored bytes are being measured";
        }
        return String.format(
                Locale.ROOT,
                "%,d segments retain %s MB, stored in %s MB (%s of %s containers, measured up to %s s ago)",
                usages.stream().mapToLong(ContainerUsage::getSegmentCount).sum(),
                formatMegabytes(usages.stream()
                        .mapToLong(ContainerUsage::getRetainedBytes)
                        .sum()),
                formatMegabytes(usages.stream()
                        .mapToLong(ContainerUsage::getStoredBytes)
                        .sum()),
                usages.size(),
                containerCount,
                usages.stream().mapToLong(ContainerUsage::getAgeMillis).max().orElseThrow() / 1000);
    }

    private static String renderDamage(ClusterSnapshot snapshot) {
        List<DamageReport> reports = flattenReports(snapshot, NodeReport::getDamageList)
                .map(Reported::report)
                .toList();
        var objects = new HtmlTable("Damaged objects", 2, "Container", "Cause");
        var ranges = new HtmlTable("Unreadable ranges", 1, "Object", "Segment", "Start offset", "End offset");
        for (DamageReport report : reports) {
            report.getObjectsList()
                    .forEach(object -> objects.addRow(false, List.of(report.getContainerId(), object.getCause())));
            report.getRangesList()
                    .forEach(range -> ranges.addRow(
                            false,
                            List.of(
                                    range.getKey(),
                                    range.getSegmentId(),
                                    range.getStartOffset(),
                                    range.getEndOffset())));
        }
        return (reports.isEmpty() ? "" : objects.toHtml())
                + (reports.stream().anyMatch(report -> report.getRangeCount() > 0) ? ranges.toHtml() : "");
    }

    private static String renderNodes(ClusterSnapshot snapshot) {
        var table = new HtmlTable(
                "Nodes",
                6,
                "Node",
                "Address",
                "Zone",
                "Version",
                "Role",
                "State",
                "Containers",
                "Append MB/s",
                "Append memory MB");
        long controller = snapshot.view().assignment().getController();
        snapshot.members().stream()
                .sorted(Comparator.comparing(MemberReport::getNodeId))
                .forEach(node -> {
                    Member member = node.entry().getMember();
                    Optional<String> problem = findProblem(node);
                    List<Object> cells = new ArrayList<>(List.of(
                            member.getNodeId(),
                            member.getClientAddress(),
                            member.getZone(),
                            node.report()
                                            .map(NodeReport::getVersion)
                                            .filter(version -> !version.isEmpty())
                                            .map(version -> version + ", ")
                                            .orElse("")
                                    + "format " + Math.max(1, member.getFormatVersion()),
                            member.getIncarnation() == controller ? "controller" : "member",
                            problem.orElse("live")));
                    node.report()
                            .ifPresent(report -> cells.addAll(List.of(
                                    report.getContainersCount(),
                                    formatAppendRate(report.getContainersList()),
                                    formatMegabytes(report.getMemoryUsedBytes()) + " of "
                                            + formatMegabytes(report.getMemoryBudgetBytes()))));
                    table.addRow(problem.isEmpty(), cells);
                });
        return table.toHtml();
    }

    private static Optional<String> findProblem(MemberReport node) {
        if (node.report().filter(NodeReport::getStoreUnreachable).isPresent()) {
            return Optional.of("store unreachable");
        }
        if (!node.entry().getLive()) {
            return Optional.of("failed");
        }
        if (node.report().isEmpty()) {
            return Optional.of("no response");
        }
        if (node.entry().getDraining()) {
            return Optional.of("draining");
        }
        MemberHealth health = MemberHealth.readFrom(node.entry());
        if (health.isExcluded()) {
            return Optional.of("excluded: " + health.describeExclusion());
        }
        return Optional.of("weight " + health.weightPercent() + "%").filter(_ -> !health.equals(MemberHealth.HEALTHY));
    }

    private static String renderContainers(
            ClusterView view, Map<Integer, Reported<ContainerReport>> containers, Set<Integer> damagedIds) {
        var table = new HtmlTable(
                "Containers",
                3,
                "Id",
                "Node",
                "State",
                "Epoch",
                "Segments",
                "Stored MB",
                "Append MB/s",
                "Live log MB",
                "Log age s",
                "Packs MB",
                "Pack age s",
                "Garbage MB",
                "Garbage age s");
        for (int containerId = 0; containerId < view.assignment().getContainersCount(); containerId++) {
            Reported<ContainerReport> container = containers.get(containerId);
            if (container == null) {
                Optional<String> owner = view.findMember(
                                view.getContainer(containerId).getOwner())
                        .map(Member::getNodeId);
                String ownedState = damagedIds.contains(containerId) ? "DAMAGED" : "unavailable";
                table.addRow(
                        false, List.of(containerId, owner.orElse(""), owner.isPresent() ? ownedState : "unassigned"));
                continue;
            }
            ContainerReport report = container.report();
            table.addRow(
                    true,
                    List.of(
                            containerId,
                            container.nodeId(),
                            "serving",
                            report.getEpoch(),
                            report.hasUsage() ? report.getUsage().getSegmentCount() : "",
                            report.hasUsage()
                                    ? formatMegabytes(report.getUsage().getStoredBytes())
                                    : "",
                            formatMegabytes(report.getAppendBytesPerSecond()),
                            formatMegabytes(report.getLiveLogBytes()),
                            report.getLiveLogAgeMillis() / 1000,
                            formatMegabytes(report.getPackBytes()),
                            report.getOldestPackAgeMillis() / 1000,
                            formatMegabytes(report.getGarbageBytes()),
                            report.getOldestGarbageAgeMillis() / 1000));
        }
        return table.toHtml();
    }

    private static String renderTakeovers(ClusterSnapshot snapshot) {
        var table = new HtmlTable(
                "Recent takeovers",
                3,
                "Completed",
                "Node",
                "Type",
                "Container",
                "Epoch",
                "Duration ms",
                "Store requests");
        flattenReports(snapshot, NodeReport::getTakeoversList)
                .sorted(Comparator.comparingLong(takeover -> -takeover.report().getCompletionTimeMillis()))
                .limit(MAX_TAKEOVER_ROWS)
                .forEach(takeover -> {
                    TakeoverReport report = takeover.report();
                    table.addRow(
                            true,
                            List.of(
                                    formatTime(Instant.ofEpochMilli(report.getCompletionTimeMillis())),
                                    takeover.nodeId(),
                                    report.getPlanned() ? "handoff" : "unplanned",
                                    report.getContainerId(),
                                    report.getEpoch(),
                                    report.getDurationMillis(),
                                    report.getRequestCount()));
                });
        return table.toHtml();
    }

    private static <T> Stream<Reported<T>> flattenReports(
            ClusterSnapshot snapshot, Function<NodeReport, List<T>> getElements) {
        return snapshot.getReports().stream()
                .flatMap(node ->
                        getElements.apply(node).stream().map(element -> new Reported<>(node.getNodeId(), element)));
    }

    private static String formatAppendRate(List<ContainerReport> containers) {
        return formatMegabytes(containers.stream()
                .mapToLong(ContainerReport::getAppendBytesPerSecond)
                .sum());
    }

    private static String formatMegabytes(long sizeBytes) {
        return String.format(Locale.ROOT, "%,.1f", sizeBytes / 1e6);
    }

    private static String formatTime(Instant time) {
        return time.truncatedTo(ChronoUnit.SECONDS).toString();
    }
}
