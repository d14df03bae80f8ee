package io.epochstore.testcommands;

import io.epochstore.harness.benchmark.BenchmarkOptions;
import io.epochstore.harness.benchmark.LocalBenchmark;
import io.epochstore.harness.report.Report;
import io.epochstore.harness.workload.Workload;
import io.epochstore.harness.workload.WorkloadParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Runs a short built-in workload with a crash and a zombie writer. */
@Command(
        name = "demo",
        description = "Ingests truck telemetry on a temporary local cluster, kills one node, pauses another past its"
                + " takeover, and verifies every byte.")
public final class DemoCommand implements Callable<Integer> {
    /** Has no retention, so that every acknowledged byte is read back. */
    private static final String WORKLOAD = """
            {
              "name": "demo", "seed": 1, "storeProfile": "s3-standard",
              "nodes": 3, "containers": 6, "segments": 200, "writers": 900,
              "warmupSeconds": 3, "durationSeconds": 27, "rateMBps": 5,
              "appendSizes": [{"bytes": 256, "weight": 1}, {"bytes": 2048, "weight": 1}, {"bytes": 16384, "weight": 1}],
              "zipfExponent": 0.9, "tailReadFraction": 0.25,
              "faults": [
                {"atSeconds": 4, "type": "kill", "count": 1, "durationSeconds": 3, "target": "hottest"},
                {"atSeconds": 14, "type": "pause", "count": 1, "durationSeconds": 8, "target": "hottest"}
              ]
            }
            """;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        PrintWriter output = command.commandLine().getOut();
        Workload workload = WorkloadParser.parseText(WORKLOAD);
        output.printf(
                Locale.ROOT,
                "%d trucks append to %d segments on %d nodes.%n",
                workload.writers(),
                workload.segments(),
                workload.nodes());
        try (var directory = new RunDirectory(null, command.commandLine().getErr())) {
            Report report = new LocalBenchmark(
                            workload, BenchmarkOptions.DEFAULT, directory.getPath(), new ProgressPrinter(output))
                    .runOnEmulator();
            directory.recordResult(report);
            output.printf(
                    Locale.ROOT,
                    "Verified %.1f MB through %.0f takeovers: %d violations, %.0f missing objects, %.0f leaked objects.%n",
                    getFigure(report, "verifiedBytes") / Workload.BYTES_PER_MB,
                    getFigure(report, "takeovers"),
                    report.violationCount(),
                    getFigure(report, "missingObjects"),
                    getFigure(report, "leakedObjects"));
            report.violationExamples().forEach(output::println);
            return ReportOptions.toExitCode(report.violationCount());
        }
    }

    private static double getFigure(Report report, String name) {
        return report.findNumber(name).orElse(Double.NaN);
    }
}
