package io.epochstore.cli.client;

import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.TextTable;
import io.epochstore.client.ClusterStatus;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.EpochstoreException;
import io.epochstore.protocol.v1.ContainerReport;
import io.epochstore.protocol.v1.MeasureRemovedBytesResponse;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.Route;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code gc} subcommands. */
@Command(name = "gc", description = "Inspect garbage collection.")
public final class GcCommands {
    /** The garbage-related fields of a {@link ContainerReport}, with the current sizes. */
    record Backlog(
            int containerId,
            String nodeId,
            long garbageChunkCount,
            long garbageBytes,
            long oldestGarbageAgeMillis,
            long collectedChunkCount,
            boolean markingPending,
            boolean retentionPaused,
            long auditRotationKeyCount,
            long auditEstimatedKeyCount,
            long auditRotationEndTimeMillis,
            int auditRequestCount,
            long auditRequestKeyCount,
            long unreferencedPackBytes,
            long recoverableBytes,
            long unmarkedBytes,
            long pinnedBytes) {
        static Backlog of(Route route, ContainerReport report, MeasureRemovedBytesResponse removed) {
            return new Backlog(
                    route.getContainerId(),
                    route.getNodeId(),
                    report.getGarbageChunkCount(),
                    removed.getGarbageBytes(),
                    report.getOldestGarbageAgeMillis(),
                    report.getCollectedChunkCount(),
                    report.getMarkingPending(),
                    report.getRetentionPaused(),
                    report.getAuditRotationKeyCount(),
                    report.getAuditEstimatedKeyCount(),
                    report.getAuditRotationEndTimeMillis(),
                    report.getAuditRequestCount(),
                    report.getAuditRequestKeyCount(),
                    removed.getUnreferencedPackBytes(),
                    removed.getRecoverableBytes(),
                    removed.getUnmarkedBytes(),
                    removed.getPinnedBytes());
        }

        List<Object> toRow() {
            return List.of(
                    containerId,
                    nodeId,
                    garbageChunkCount,
                    TextTable.formatMegabytes(garbageBytes),
                    oldestGarbageAgeMillis / 1000,
                    collectedChunkCount,
                    markingPending ? "pending" : "done",
                    retentionPaused ? "paused" : "active",
                    auditRotationKeyCount + "/" + auditEstimatedKeyCount,
                    auditRequestCount == 0 ? "-" : Long.toString(auditRequestKeyCount),
                    unreferencedPackBytes,
                    recoverableBytes,
                    unmarkedBytes,
                    pinnedBytes);
        }

        long sumRemovedBytes() {
            return recoverableBytes + unmarkedBytes + unreferencedPackBytes + garbageBytes + pinnedBytes;
        }
    }

    record Summary(
            long garbageChunkCount,
            long garbageBytes,
            long unreferencedPackBytes,
            long recoverableBytes,
            long unmarkedBytes,
            long pinnedBytes,
            long removedBytes,
            int unavailableContainerCount,
            List<Integer> unmeasuredContainerIds,
            List<Backlog> containers) {}

    @Command(
            name = "status",
            description =
                    "Print the removed bytes that each container still stores. Exits with 5 if a container does not report.")
    void printStatus(@Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        try (EpochstoreClient client = connection.connectClient()) {
            NavigableMap<Integer, EpochstoreException> failures = new TreeMap<>();
            ClusterStatus status = client.getAdmin().getClusterStatus().join();
            // The measurement reads the tables, and so can take the whole timeout.
            printer.printProgress(formatRetentionState(status));
            Summary summary = summarizeBacklogs(client, status, failures);
            printer.printResult(summary, formatSummary(summary));
            if (!failures.isEmpty()) {
                throw new CommandFailedException(
                        ExitCodes.UNAVAILABLE,
                        "the totals omit %s unavailable containers, and the recoverable, unmarked and pinned bytes of containers %s: %s"
                                .formatted(
                                        summary.unavailableContainerCount(),
                                        failures.keySet(),
                                        failures.firstEntry().getValue().getMessage()));
            }
            if (summary.unavailableContainerCount() > 0) {
                throw new CommandFailedException(
                        ExitCodes.UNAVAILABLE,
                        "the totals omit %s unavailable containers".formatted(summary.unavailableContainerCount()));
            }
        }
    }

    private static String formatRetentionState(ClusterStatus status) {
        List<ContainerReport> reports = status.topology().getRoutesList().stream()
                .flatMap(route -> status.findContainerReport(route).stream())
                .toList();
        return "Retention is paused in %s of %s containers, and %s do not report"
                .formatted(
                        reports.stream()
                                .filter(ContainerReport::getRetentionPaused)
                                .count(),
                        status.topology().getContainerCount(),
                        status.topology().getContainerCount() - reports.size());
    }

    /** Adds the containers whose measurement fails to {@code failures}. */
    private static Summary summarizeBacklogs(
            EpochstoreClient client, ClusterStatus status, Map<Integer, EpochstoreException> failures) {
        List<Route> routes = status.topology().getRoutesList().stream()
                .filter(route -> status.findContainerReport(route).isPresent())
                .sorted(Comparator.comparingInt(Route::getContainerId))
                .toList();
        Map<Integer, MeasureRemovedBytesResponse> measured = client.getRemovals()
                .measureRemovedBytes(
                        routes.stream()
                                .filter(route -> status.nodeReports()
                                                .getOrDefault(route.getNodeId(), NodeReport.getDefaultInstance())
                                                .getFormatVersion()
                                        > 0)
                                .map(Route::getContainerId)
                                .toList(),
                        failures::put);
        List<Backlog> backlogs = routes.stream()
                .map(route -> {
                    ContainerReport report = status.findContainerReport(route).orElseThrow();
                    return Backlog.of(
                            route, report, measured.getOrDefault(route.getContainerId(), toRemovedBytes(report)));
                })
                .toList();
        return new Summary(
                backlogs.stream().mapToLong(Backlog::garbageChunkCount).sum(),
                backlogs.stream().mapToLong(Backlog::garbageBytes).sum(),
                backlogs.stream().mapToLong(Backlog::unreferencedPackBytes).sum(),
                backlogs.stream().mapToLong(Backlog::recoverableBytes).sum(),
                backlogs.stream().mapToLong(Backlog::unmarkedBytes).sum(),
                backlogs.stream().mapToLong(Backlog::pinnedBytes).sum(),
                backlogs.stream().mapToLong(Backlog::sumRemovedBytes).sum(),
                status.topology().getContainerCount() - backlogs.size(),
                List.copyOf(failures.keySet()),
                backlogs);
    }

    /** A container whose measurement fails, or whose node has format 6 or earlier, has only the figures of its report. */
    private static MeasureRemovedBytesResponse toRemovedBytes(ContainerReport report) {
        return MeasureRemovedBytesResponse.newBuilder()
                .setGarbageBytes(report.getGarbageBytes())
                .setUnreferencedPackBytes(report.getUnreferencedPackBytes())
                .build();
    }

    private static String formatSummary(Summary summary) {
        String table = TextTable.formatTable(
                "CONTAINER NODE CHUNKS MB OLDEST_SECONDS COLLECTED MARKING RETENTION ROTATION_KEYS AUDIT_KEYS UNREFERENCED_PACK_BYTES RECOVERABLE_BYTES UNMARKED_BYTES PINNED_BYTES",
                summary.containers().stream().map(Backlog::toRow));
        return """
                %s chunks (%s MB) await deletion
                %s unreferenced bytes await the compaction of their packs
                %s bytes are recoverable, %s await marking or share an extent with retained bytes, and %s are pinned
                %s removed bytes are still stored in all

                %s""".formatted(
                        summary.garbageChunkCount(),
                        TextTable.formatMegabytes(summary.garbageBytes()),
                        summary.unreferencedPackBytes(),
                        summary.recoverableBytes(),
                        summary.unmarkedBytes(),
                        summary.pinnedBytes(),
                        summary.removedBytes(),
                        table);
    }
}
