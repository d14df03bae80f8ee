package io.epochstore.cli.client;

import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.AdminClient;
import io.epochstore.client.ClusterStatus;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.protocol.v1.Route;
import java.time.Duration;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code container} subcommands. */
@Command(name = "container", description = "Move containers, and run their background tasks now.")
public final class ContainerCommands {
    private static final Duration AUDIT_TIMEOUT = Duration.ofDays(7);

    @Spec
    private CommandSpec spec;

    @Command(name = "move", description = "Move a container by a planned handoff, and exit when the node serves it.")
    void moveContainer(
            @Parameters(index = "0", paramLabel = "CONTAINER", description = "The container id.") int containerId,
            @Parameters(index = "1", paramLabel = "NODE", description = "The id of the target node.") String nodeId,
            @Mixin ConnectionOptions connection,
            @Mixin ResultPrinter printer) {
        try (EpochstoreClient client = connection.connectClient()) {
            Route route = client.getAdmin().moveContainer(containerId, nodeId).join();
            printer.printResult(
                    ResultPrinter.toFieldMap(route),
                    "Container %s is on %s at epoch %s".formatted(containerId, route.getNodeId(), route.getEpoch()));
        }
    }

    @Command(name = "compact", description = "Move every retained byte from the log and packs into segment chunks.")
    void compactContainers(
            @Mixin ContainerSelection selection, @Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        runMaintenance(selection, connection, printer, "Compacted", AdminClient::compactContainer);
    }

    @Command(name = "collect", description = "Delete all garbage chunks.")
    void collectContainers(
            @Mixin ContainerSelection selection, @Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        runMaintenance(selection, connection, printer, "Collected", AdminClient::collectContainer);
    }

    @Command(name = "audit", description = "List a container's objects and mark the unreferenced ones as garbage.")
    void auditContainers(
            @Mixin ContainerSelection selection,
            @Option(
                            names = "--minimum-epoch",
                            paramLabel = "EPOCH",
                            defaultValue = "0",
                            description = "Skip the objects of lower epochs.")
                    long minimumEpoch,
            @Mixin ConnectionOptions connection,
            @Mixin ResultPrinter printer) {
        selection.validateSelection();
        try (EpochstoreClient client = connection.connectClient(config -> config.setMaintenanceTimeout(AUDIT_TIMEOUT));
                var _ = new ProgressReporter(spec, () -> formatAuditProgress(client.getAdmin()))) {
            selection.runTask(
                    client,
                    printer,
                    "Audited",
                    (admin, containerId) -> admin.auditContainer(containerId, minimumEpoch));
        }
    }

    private void runMaintenance(
            ContainerSelection selection,
            ConnectionOptions connection,
            ResultPrinter printer,
            String resultVerb,
            ContainerSelection.Task task) {
        selection.validateSelection();
        try (EpochstoreClient client = connection.connectClient();
                var _ = new ProgressReporter(spec, () -> {
                    String unreachableBuckets = formatUnreachableBuckets(client.getAdmin());
                    if (!unreachableBuckets.isEmpty()) {
                        selection.admitFurtherTasks();
                    }
                    return unreachableBuckets;
                })) {
            selection.runTask(client, printer, resultVerb, task);
        }
    }

    /** Returns an empty string if every node that responds reaches all buckets. */
    private static String formatUnreachableBuckets(AdminClient admin) {
        Map<Integer, SortedSet<String>> nodeIdsByBucket = new TreeMap<>();
        admin.getClusterStatus()
                .thenApply(ClusterStatus::nodeReports)
                .exceptionally(_ -> Map.of())
                .join()
                .forEach((nodeId, report) -> report.getUnreachableBucketsList()
                        .forEach(bucket -> nodeIdsByBucket
                                .computeIfAbsent(bucket, _ -> new TreeSet<>())
                                .add(nodeId)));
        return nodeIdsByBucket.entrySet().stream()
                .map(entry ->
                        "Waiting for bucket %s, which is unreachable from %s. Restore it, or retire it ('epochstore bucket list')"
                                .formatted(entry.getKey(), String.join(", ", entry.getValue())))
                .collect(Collectors.joining(System.lineSeparator()));
    }

    private static String formatAuditProgress(AdminClient admin) {
        return admin.getClusterStatus()
                .thenApply(status -> status.topology().getRoutesList().stream()
                        .flatMap(route -> status.findContainerReport(route).stream())
                        .filter(report -> report.getAuditRequestCount() > 0)
                        .map(report -> "container %s: %s keys listed (estimated total: %s)"
                                .formatted(
                                        report.getContainerId(),
                                        report.getAuditRequestKeyCount(),
                                        report.getAuditEstimatedKeyCount()))
                        .reduce((first, second) -> first + "; " + second)
                        .orElse("no serving container reports an audit in progress"))
                .exceptionally(failure -> "the audit's progress is unknown: " + failure.getMessage())
                .join();
    }
}
