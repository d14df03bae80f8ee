package io.epochstore.cli.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochstore.cli.config.StoreOption;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ProgressReporter;
import io.epochstore.core.fsck.Fsck;
import io.epochstore.core.fsck.FsckOptions;
import io.epochstore.core.fsck.FsckReport;
import io.epochstore.core.fsck.Problem;
import io.epochstore.core.layout.ClusterRecord;
import java.io.PrintWriter;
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

    @Option(
            names = "--payload-fraction",
            defaultValue = "1",
            paramLabel = "F",
            description = "The share of chunks whose payload is read and verified.")
    private double payloadFraction;

    @Option(
            names = "--first-epoch",
            defaultValue = "1",
            paramLabel = "N",
            description = "Do not list the objects of earlier epochs.")
    private long firstEpoch;

    @Option(
            names = "--history-fraction",
            defaultValue = "1",
            paramLabel = "F",
            description = "The share of segment chunks before --first-epoch that is checked.")
    private double historyFraction;

    @Option(names = "--json", description = "Print the report as JSON.")
    private boolean json;

    @Override
    public Integer call() {
        FsckReport report = checkStore(new FsckOptions(payloadFraction, firstEpoch, historyFraction));
        ObjectNode fields = new ObjectMapper().valueToTree(report);
        fields.put("segments", report.segments().size());
        PrintWriter output = spec.commandLine().getOut();
        if (json) {
            output.println(fields.toPrettyString());
        } else {
            fields.remove("problems");
            fields.properties().forEach(field -> output.printf("%-21s %s%n", field.getKey(), field.getValue()));
            for (Problem problem : report.problems()) {
                // An unknown key can contain any character.
                output.printf(
                        "%s %s: %s%n", problem.type(), problem.subject().replaceAll("\\p{Cc}", "?"), problem.detail());
            }
        }
        return report.hasProblems() ? ExitCodes.DATA_CORRUPTED : 0;
    }

    private FsckReport checkStore(FsckOptions options) {
        try (ClusterStore source = ClusterStore.open(store, "fsck")) {
            var fsck = new Fsck(source.objects(), source.cluster(), source.environment(), options);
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
