package io.epochstore.cli.client;

import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.ClusterStatus;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.protocol.v1.Route;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code epochstore cluster accept-restore}. */
@Command(
        name = "accept-restore",
        description =
                "Import a copy of the store. Every segment gets a new id, and appends that the copy lacks are lost.")
final class AcceptRestoreCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Spec
    private CommandSpec command;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ResultPrinter printer;

    record Summary(long restoreCount, int importedContainerCount, List<Integer> damagedContainerIds) {}

    @Override
    public Integer call() throws InterruptedException {
        ClusterStatus status;
        try (EpochstoreClient client = connection.connectClient()) {
            client.getAdmin().acceptRestore().join();
            status = awaitImports(client);
        }
        var summary = new Summary(
                status.topology().getRestoreCount(), status.getServingContainerCount(), listDamagedContainers(status));
        boolean isComplete = summary.damagedContainerIds().isEmpty();
        if (isComplete && !printer.isJson()) {
            // The first client may have routes of the ended history.
            try (EpochstoreClient client = connection.connectClient()) {
                client.listSegments("").forEach(segment -> SegmentCommands.printSegment(printer, segment));
            }
        }
        printer.printResult(
                summary,
                "Accepted restore %s. Every segment has a new id; what followed its forkLength is unknown. Restart all clients"
                        .formatted(summary.restoreCount()));
        if (!isComplete) {
            throw new CommandFailedException(
                    ExitCodes.DATA_CORRUPTED,
                    "the copy of containers %s is inconsistent, as their nodes' logs explain. They open after 'epochstore repair'"
                            .formatted(summary.damagedContainerIds()));
        }
        return 0;
    }

    /** Returns once each container serves or needs a repair. */
    private ClusterStatus awaitImports(EpochstoreClient client) throws InterruptedException {
        var remainingCount = new AtomicInteger(Integer.MAX_VALUE);
        long lastProgressNanos = System.nanoTime();
        try (var _ = new ProgressReporter(command, () -> remainingCount + " containers are being imported")) {
            while (true) {
                ClusterStatus status = client.getAdmin().getClusterStatus().join();
                int count = status.topology().getContainerCount()
                        - status.getServingContainerCount()
                        - listDamagedContainers(status).size();
                if (count == 0) {
                    return status;
                }
                if (count < remainingCount.getAndAccumulate(count, Math::min)) {
                    lastProgressNanos = System.nanoTime();
                } else if (System.nanoTime() - lastProgressNanos
                        > connection.getTimeout().toNanos()) {
                    throw new CommandFailedException(
                            ExitCodes.UNAVAILABLE,
                            "the restore is accepted, but the import of %d containers continues or waits for a bucket. Do not repeat this command; see 'epochstore cluster status'"
                                    .formatted(count));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private static List<Integer> listDamagedContainers(ClusterStatus status) {
        return status.topology().getRoutesList().stream()
                .filter(status::isDamaged)
                .map(Route::getContainerId)
                .toList();
    }
}
