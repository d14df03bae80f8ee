package io.epochstore.cli.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckCheckpoint;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Checks the store and prints the report. */
@Command(
        name = "fsck",
        description = {
            "Check the store for gaps and for missing, corrupt and leaked objects.",
            "Needs no node and writes no object. Exits with 7 if it finds a problem."
        })
public final class FsckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private StoreOption store;

    @Mixin
    private SamplingOptions sampling;

    @Option(
            names = "--container",
            split = ",",
            paramLabel = "ID[-ID]",
            description =
                    "Check only these containers or inclusive ranges, for example to split a check over machines.")
    private @Nullable List<String> containerRanges;

    @Option(
            names = "--state-file",
            paramLabel = "FILE",
            description =
                    "Save the progress in this file, and resume from it if it exists. A finished check deletes it.")
    private @Nullable Path statePath;

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            description = "The most concurrent requests to each bucket. Lower it to limit the load on the store.")
    private int maxConnections = Fsck.MAX_CONCURRENT_REQUESTS;

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        FsckReport report = checkStore(sampling.toFsckOptions());
        ObjectNode fields = new ObjectMapper().valueToTree(report);
        fields.set("segments", fields.remove("segmentCount"));
        PrintWriter output = spec.commandLine().getOut();
        if (json) {
            output.println(fields.toPrettyString());
        } else {
            fields.remove(List.of("problems", "lostRanges", "suspendedSegments", "lostAndFound", "quarantine"));
            fields.properties().forEach(field -> output.printf("%-21s %s%n", field.getKey(), field.getValue()));
            report.lostRanges().forEach(range -> output.println(ReportLines.formatLostRange(range)));
            report.suspendedSegments().forEach(segment -> output.println(ReportLines.formatSuspendedSegment(segment)));
            report.lostAndFound().forEach(entry -> output.println(ReportLines.formatLostAndFoundEntry(entry)));
            report.quarantine().forEach(object -> output.println(ReportLines.formatQuarantinedObject(object)));
            report.problems().forEach(problem -> output.println(ReportLines.formatProblem(problem)));
        }
        if (statePath != null && !output.checkError()) {
            Files.deleteIfExists(statePath);
        }
        return report.hasProblems() ? ExitCodes.DATA_CORRUPTED : 0;
    }

    private FsckReport checkStore(FsckOptions options) throws IOException {
        checkArgument(
                maxConnections >= 1 && maxConnections <= Fsck.MAX_CONCURRENT_REQUESTS,
                "--max-connections %s is not between 1 and %s",
                maxConnections,
                Fsck.MAX_CONCURRENT_REQUESTS);
        try (ClusterStore source = ClusterStore.open(store, "fsck", maxConnections)) {
            List<Integer> containerIds = selectContainers(source.cluster().containerCount());
            var fsck = new Fsck(source.objects(), source.buckets(), source.cluster(), source.environment(), options);
            Supplier<String> progress = () -> formatProgress(fsck.getProgress(), containerIds.size());
            if (statePath == null) {
                return runCheck(fsck, Lists.transform(containerIds, FsckCheckpoint::createInitial), progress);
            }
            var stateFile = new FsckStateFile(statePath, source.cluster().clusterId(), source.listUris(), options);
            List<FsckCheckpoint> checkpoints = stateFile.readCheckpoints(containerIds);
            // An unwritable file fails the command before any work is done.
            stateFile.writeCheckpoints(checkpoints);
            return runCheck(fsck, checkpoints, () -> progress.get() + saveState(fsck, stateFile));
        }
    }

    private FsckReport runCheck(Fsck fsck, List<FsckCheckpoint> checkpoints, Supplier<String> reportProgress) {
        try (var _ = new ProgressReporter(spec, reportProgress)) {
            return fsck.resume(checkpoints);
        }
    }

    /** Returns the end of a progress line. A failure does not stop the check. */
    private static String saveState(Fsck fsck, FsckStateFile stateFile) {
        try {
            stateFile.writeCheckpoints(fsck.getCheckpoints());
            return "";
        } catch (IOException failure) {
            return "; cannot write --state-file: " + failure;
        }
    }

    private List<Integer> selectContainers(int containerCount) {
        IntStream containerIds = containerRanges == null
                ? IntStream.range(0, containerCount)
                : containerRanges.stream().flatMapToInt(range -> parseRange(range, containerCount));
        List<Integer> selected = containerIds.distinct().sorted().boxed().toList();
        checkArgument(!selected.isEmpty(), "--container selects no container");
        return selected;
    }

    private static IntStream parseRange(String range, int containerCount) {
        List<String> bounds = Splitter.on('-').trimResults().limit(2).splitToList(range);
        int firstId = requireNonNullElse(Ints.tryParse(bounds.getFirst()), -1);
        int lastId = requireNonNullElse(Ints.tryParse(bounds.getLast()), -1);
        checkArgument(
                firstId >= 0 && firstId <= lastId && lastId < containerCount,
                "--container '%s' is not an id or an ascending range within 0-%s",
                range,
                containerCount - 1);
        return IntStream.rangeClosed(firstId, lastId);
    }

    private static String formatProgress(Fsck.Progress progress, int containerCount) {
        return "%s of %s containers finished, %s objects checked, %s MB verified, %s objects listed"
                .formatted(
                        progress.finishedContainers(),
                        containerCount,
                        progress.checkedObjects(),
                        progress.verifiedBytes() / 1_000_000,
                        progress.listedObjects());
    }
}
