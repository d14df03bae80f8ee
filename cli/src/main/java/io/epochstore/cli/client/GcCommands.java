package io.epochstore.cli.client;

import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.cli.output.TextTable;
import io.epochstore.client.ClusterStatus;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.protocol.v1.ContainerReport;
import io.epochstore.protocol.v1.Route;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code gc} subcommands. */
@Command(name = "gc", description = "Inspect garbage collection.")
public final class GcCommands {
    /** The garbage-related fields of a {@link ContainerReport}. */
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
            long unreferencedPackBytes) {
        static Backlog of(Route route, ContainerReport report) {
            return new Backlog(
                    route.getContainerId(),
                    route.getNodeId(),
                    report.getGarbageChunkCount(),
                    report.getGarbageBytes(),
                    report.getOldestGarbageAgeMillis(),
                    report.getCollectedChunkCount(),
                    report.getMarkingPending(),
                    report.getRetentionPaused(),
                    report.getAuditRotationKeyCount(),
                    report.getAuditEstimatedKeyCount(),
                    report.getAuditRotationEndTimeMillis(),
                    report.getAuditRequestCount(),
                    report.getAuditRequestKeyCount(),
                    report.getUnreferencedPackBytes());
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
                    unreferencedPackBytes);
        }
    }

    record Summary(
            long garbageChunkCount,
            long garbageBytes,
            long unreferencedPackBytes,
            int unavailableContainerCount,
            List<Backlog> containers) {}

    @Command(
            name = "status",
            description =
                    "Print each container's chunks that await deletion. Exits with 5 if a container does not report.")
    void printStatus(@Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        try (EpochstoreClient client = connection.connectClient()) {
            Summary summary =
                    summarizeBacklogs(client.getAdmin().getClusterStatus().join());
            printer.printResult(summary, formatSummary(summary));
            if (summary.unavailableContainerCount() > 0) {
                throw new CommandFailedException(
                        ExitCodes.UNAVAILABLE,
                        "the totals omit %s unavailable containers".formatted(summary.unavailableContainerCount()));
            }
        }
    }

    private static Summary summarizeBacklogs(ClusterStatus status) {
        List<Backlog> backlogs = status.topology().getRoutesList().stream()
                .flatMap(route -> status.findContainerReport(route).map(report -> Backlog.of(route, report)).stream())
                .sorted(Comparator.comparingInt(Backlog::containerId))
                .toList();
        return new Summary(
                backlogs.stream().mapToLong(Backlog::garbageChunkCount).sum(),
                backlogs.stream().mapToLong(Backlog::garbageBytes).sum(),
                backlogs.stream().mapToLong(Backlog::unreferencedPackBytes).sum(),
                status.topology().getContainerCount() - backlogs.size(),
                backlogs);
    }

    private static String formatSummary(Summary summary) {
        String table = TextTable.formatTable(
                "CONTAINER NODE CHUNKS MB OLDEST_SECONDS COLLECTED MARKING RETENTION ROTATION_KEYS AUDIT_KEYS UNREFERENCED_PACK_BYTES",
                summary.containers().stream().map(Backlog::toRow));
        return "%s chunks (%s MB) await deletion\n%s unreferenced bytes await the compaction of their packs\n\n%s"
                .formatted(
                        summary.garbageChunkCount(),
                        TextTable.formatMegabytes(summary.garbageBytes()),
                        summary.unreferencedPackBytes(),
                        table);
    }
}
