package io.epochstore.cli.store;

import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.protocol.Routing;
import io.epochstore.repair.Repair;
import io.epochstore.repair.RepairOptions;
import io.epochstore.repair.RepairProgress;
import io.epochstore.repair.RepairReport;
import io.epochstore.repair.fsck.FsckReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and output that {@code repair} shares with its subcommands that write. */
final class RepairRunner {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Mixin
    private ResultPrinter printer;

    @Option(names = "--dry-run", description = "Print the report, but write nothing.")
    private boolean dryRun;

    @Option(
            names = "--container",
            paramLabel = "ID",
            split = ",",
            description = "The containers. By default those of the other arguments, or else all.")
    private List<Integer> containerIds = new ArrayList<>();

    /** The whole output in JSON, and the last line in text. */
    record Summary(
            boolean dryRun,
            int checkedContainers,
            long repairedContainers,
            long lostBytes,
            long suspendedSegments,
            long lostAndFoundBytes,
            long uncertainContainers,
            long resolvedSegments,
            List<RepairReport> repairs) {}

    boolean isDryRun() {
        return dryRun;
    }

    ClusterStore openTarget(StoreOption store) {
        ClusterStore target = ClusterStore.open(store, "repair");
        try {
            target.requireActiveBuckets();
            if (!dryRun) {
                target.requireOwnBuckets();
            }
            return target;
        } catch (RuntimeException failure) {
            target.close();
            throw failure;
        }
    }

    /** Returns the containers of {@code --container} and {@code impliedIds}, or all if neither is given. */
    List<Integer> selectContainers(ClusterStore target, Optional<List<Integer>> impliedIds) {
        return target.selectContainers(
                containerIds.isEmpty()
                        ? impliedIds
                        : Optional.of(Stream.concat(containerIds.stream(), impliedIds.orElse(List.of()).stream())
                                .toList()));
    }

    /** Prints each report as soon as it is committed, and returns them by container. */
    List<RepairReport> runRepair(ClusterStore target, RepairOptions options, List<Integer> selectedIds) {
        var repair = new Repair(
                target.objects(),
                target.buckets(),
                target.cluster(),
                target.environment(),
                options,
                name -> Routing.getContainerOfName(name, target.cluster().containerCount()));
        Queue<RepairReport> reports = new ConcurrentLinkedQueue<>();
        try (var _ = new ProgressReporter(command, () -> formatProgress(repair.getProgress(), selectedIds.size()))) {
            repair.repairContainers(selectedIds, report -> {
                reports.add(report);
                printReport(ReportLines.formatRepair(report));
            });
        }
        return reports.stream()
                .sorted(Comparator.comparingInt(RepairReport::containerId))
                .toList();
    }

    /** Prints {@code text} at once, so that a later failure or an interruption cannot lose it. */
    void printReport(String text) {
        (printer.isJson()
                        ? command.commandLine().getErr()
                        : command.commandLine().getOut())
                .println(text);
    }

    void printSummary(int checkedContainers, List<RepairReport> reports, Function<Summary, String> formatSummary) {
        var summary = new Summary(
                dryRun,
                checkedContainers,
                reports.stream().map(RepairReport::containerId).distinct().count(),
                reports.stream()
                        .flatMap(report -> report.lostRanges().stream())
                        .mapToLong(range -> range.endOffset() - range.startOffset())
                        .sum(),
                reports.stream()
                        .flatMap(report -> report.suspendedSegments().stream())
                        .map(FsckReport.SuspendedSegment::segmentId)
                        .distinct()
                        .count(),
                reports.stream()
                        .flatMap(report -> report.lostAndFound().stream())
                        .mapToLong(entry -> entry.endOffset() - entry.startOffset())
                        .sum(),
                reports.stream()
                        .filter(RepairReport::segmentsMayBeMissing)
                        .map(RepairReport::containerId)
                        .distinct()
                        .count(),
                reports.stream()
                        .mapToLong(report -> report.resolvedSegments().size())
                        .sum(),
                reports);
        printer.printResult(summary, formatSummary.apply(summary));
    }

    private static String formatProgress(RepairProgress progress, int containerCount) {
        return "%s of %s containers finished, %s objects checked, %s objects listed, %s extents rebuilt, %s MB copied"
                .formatted(
                        progress.getFinishedContainers(),
                        containerCount,
                        progress.getCheckedObjects(),
                        progress.getListedObjects(),
                        progress.getRebuiltExtents(),
                        progress.getCopiedBytes() / 1_000_000);
    }
}
