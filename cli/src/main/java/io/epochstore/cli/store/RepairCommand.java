package io.epochstore.cli.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.core.tools.fsck.Problem;
import io.epochstore.core.tools.repair.Repair;
import io.epochstore.core.tools.repair.RepairOptions;
import io.epochstore.core.tools.repair.RepairProgress;
import io.epochstore.core.tools.repair.RepairReport;
import io.epochstore.protocol.Routing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code epochstore repair}. */
@Command(
        name = "repair",
        description = {
            "Rebuild damaged containers from the objects that survive, and report what is lost.",
            "Needs no node, is safe beside running ones, and deletes nothing. If you have a copy of a damaged object, restore it instead."
        })
public final class RepairCommand implements Runnable {
    @Spec
    private CommandSpec command;

    @Mixin
    private StoreOption store;

    @Mixin
    private SamplingOptions sampling;

    @Mixin
    private ResultPrinter printer;

    @Option(names = "--dry-run", description = "Print the report, but write nothing.")
    private boolean dryRun;

    @Option(
            names = "--container",
            paramLabel = "ID",
            split = ",",
            description = "The containers to check. By default those of --object, or else all.")
    private List<Integer> containerIds = new ArrayList<>();

    @Option(
            names = "--object",
            paramLabel = "KEY",
            split = ",",
            description = "An object that a node reports as damaged or missing.")
    private List<String> objectKeys = new ArrayList<>();

    @Option(
            names = "--release-quarantine",
            description = "Let the collector delete the objects that earlier repairs quarantined.")
    private boolean releaseQuarantine;

    /** The whole output in JSON, and the last line in text. */
    record Summary(
            boolean dryRun,
            int checkedContainers,
            long repairedContainers,
            long lostBytes,
            long uncertainSegments,
            List<RepairReport> repairs) {}

    @Override
    public void run() {
        List<ChunkKey> keys = objectKeys.stream()
                .filter(key -> !key.startsWith(RetentionPauseRecords.KEY_PREFIX))
                .map(key -> ChunkKey.parse(key)
                        .orElseThrow(() ->
                                new IllegalArgumentException("--object " + key + " is not a key such as c0/E1/log/O2")))
                .toList();
        var options = new RepairOptions(sampling.toFsckOptions(), keys, dryRun, releaseQuarantine);
        try (ClusterStore target = ClusterStore.open(store, "repair")) {
            target.requireActiveBuckets();
            if (!dryRun) {
                target.requireOwnBuckets();
            }
            int containerCount = target.cluster().containerCount();
            List<Integer> selected = selectContainers(keys, containerCount);
            repairRetentionPause(target);
            var repair = new Repair(
                    target.objects(),
                    target.buckets(),
                    target.cluster(),
                    target.environment(),
                    options.withOneHistory(target.hasOneAcceptedCopy()),
                    name -> Routing.getContainerOfName(name, containerCount));
            Queue<RepairReport> reports = new ConcurrentLinkedQueue<>();
            try (var _ = new ProgressReporter(command, () -> formatProgress(repair.getProgress(), selected.size()))) {
                repair.repairContainers(selected, report -> {
                    reports.add(report);
                    printReport(ReportLines.formatRepair(report));
                });
            }
            printSummary(
                    selected.size(),
                    reports.stream()
                            .sorted(Comparator.comparingInt(RepairReport::containerId))
                            .toList());
        }
    }

    private List<Integer> selectContainers(List<ChunkKey> keys, int containerCount) {
        List<Integer> named = Stream.concat(containerIds.stream(), keys.stream().map(ChunkKey::containerId))
                .distinct()
                .toList();
        named.forEach(id -> checkArgument(
                id >= 0 && id < containerCount, "container %s is outside 0 to %s", id, containerCount - 1));
        return named.isEmpty() && objectKeys.isEmpty()
                ? IntStream.range(0, containerCount).boxed().toList()
                : named;
    }

    private void repairRetentionPause(ClusterStore target) {
        var records =
                new RetentionPauseRecords(target.objects(), target.cluster().clusterId());
        Rereader rereader = Rereader.withBackoff(target.environment());
        if (!dryRun) {
            records.fillGaps(rereader);
        }
        records.findDamage(rereader).ifPresent(damage -> {
            if (!dryRun) {
                records.replaceDamagedRecord(rereader);
            }
            printReport(ReportLines.formatProblem(Problem.of(damage)));
            printReport(
                    "UNCERTAIN retention: the repair pauses it; run 'epochstore cluster resume-retention' if it was not paused");
        });
    }

    /** Prints each report at once, so that a later failure or an interruption cannot lose it. */
    private void printReport(String text) {
        (printer.isJson()
                        ? command.commandLine().getErr()
                        : command.commandLine().getOut())
                .println(text);
    }

    private void printSummary(int checkedContainers, List<RepairReport> reports) {
        var summary = new Summary(
                dryRun,
                checkedContainers,
                reports.stream().map(RepairReport::containerId).distinct().count(),
                reports.stream()
                        .flatMap(report -> report.lostRanges().stream())
                        .mapToLong(range -> range.endOffset() - range.startOffset())
                        .sum(),
                reports.stream()
                        .flatMap(report -> report.uncertainSegments().stream())
                        .map(RepairReport.UncertainSegment::segmentId)
                        .distinct()
                        .count(),
                reports);
        printer.printResult(
                summary,
                "%s %d of %d containers: %d bytes lost, %d segments uncertain"
                        .formatted(
                                dryRun ? "Would repair" : "Repaired",
                                summary.repairedContainers(),
                                checkedContainers,
                                summary.lostBytes(),
                                summary.uncertainSegments()));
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
