package io.epochstore.cli.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.tools.fsck.Fsck;
import io.epochstore.core.tools.fsck.FsckOptions;
import io.epochstore.core.tools.fsck.FsckReport;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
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
            "Needs no node and writes nothing. Exits with 7 if it finds a problem."
        })
public final class FsckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private StoreOption store;

    @Mixin
    private SamplingOptions sampling;

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean json;

    @Override
    public Integer call() {
        FsckReport report = checkStore(sampling.toFsckOptions());
        ObjectNode fields = new ObjectMapper().valueToTree(report);
        fields.put("segments", report.segments().size());
        PrintWriter output = spec.commandLine().getOut();
        if (json) {
            output.println(fields.toPrettyString());
        } else {
            fields.remove(List.of("problems", "lostRanges", "quarantine"));
            fields.properties().forEach(field -> output.printf("%-21s %s%n", field.getKey(), field.getValue()));
            report.lostRanges().forEach(range -> output.println(ReportLines.formatLostRange(range)));
            report.quarantine().forEach(object -> output.println(ReportLines.formatQuarantinedObject(object)));
            report.problems().forEach(problem -> output.println(ReportLines.formatProblem(problem)));
        }
        return report.hasProblems() ? ExitCodes.DATA_CORRUPTED : 0;
    }

    private FsckReport checkStore(FsckOptions options) {
        try (ClusterStore source = ClusterStore.open(store, "fsck")) {
            var fsck = new Fsck(source.objects(), source.buckets(), source.cluster(), source.environment(), options);
            try (var _ = new ProgressReporter(spec, () -> formatProgress(fsck.getProgress(), source.cluster()))) {
                return fsck.run();
            }
        }
    }

    private static String formatProgress(Fsck.Progress progress, ClusterRecord cluster) {
        return "%s of %s containers finished, %s objects checked, %s MB verified, %s objects listed"
                .formatted(
                        progress.finishedContainers(),
                        cluster.containerCount(),
                        progress.checkedObjects(),
                        progress.verifiedBytes() / 1_000_000,
                        progress.listedObjects());
    }
}
