package io.epochstore.cli.client;

import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.ClusterStatus;
import io.epochstore.client.EpochstoreClient;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code cluster} subcommands. */
@Command(
        name = "cluster",
        description = "Inspect and operate a running cluster.",
        subcommands = {AcceptRestoreCommand.class, CheckCommand.class})
public final class ClusterCommands {
    @Command(
            name = "status",
            description = "Print the nodes, the containers with their load and backlogs, and recent takeovers.")
    void printStatus(@Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        try (EpochstoreClient client = connection.connectClient()) {
            ClusterStatus status = client.getAdmin().getClusterStatus().join();
            Map<String, Object> fields = ResultPrinter.toFieldMap(status.topology());
            fields.put("servingContainerCount", status.getServingContainerCount());
            fields.put(
                    "nodeReports",
                    new TreeMap<>(status.nodeReports())
                            .values().stream().map(ResultPrinter::toFieldMap).toList());
            printer.printResult(fields, ClusterStatusFormatter.formatStatus(status));
        }
    }

    @Command(name = "pause-retention", description = "Stop truncation by retention limits in all containers.")
    void pauseRetention(@Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        setRetentionPaused(connection, printer, true);
    }

    @Command(name = "resume-retention", description = "Resume truncation by retention limits.")
    void resumeRetention(@Mixin ConnectionOptions connection, @Mixin ResultPrinter printer) {
        setRetentionPaused(connection, printer, false);
    }

    private static void setRetentionPaused(ConnectionOptions connection, ResultPrinter printer, boolean paused) {
        try (EpochstoreClient client = connection.connectClient()) {
            client.getAdmin().setRetentionPaused(paused).join();
            printer.printResult(Map.of("retentionPaused", paused), paused ? "Paused retention" : "Resumed retention");
        }
    }
}
