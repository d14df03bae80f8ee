package io.epochstore.testcommands;

import io.epochstore.harness.benchmark.BenchmarkOptions;
import io.epochstore.harness.benchmark.LocalBenchmark;
import io.epochstore.harness.report.Report;
import io.epochstore.harness.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a workload on a cluster that it starts on this machine. */
@Command(
        name = "bench",
        description = {
            "Runs a workload with its faults on a new local cluster, verifies every byte and prints a report.",
            "Exits with 1 if a guarantee was violated. 'bench fleet' does the same on several machines, and the other subcommands run single steps against an existing cluster."
        },
        subcommands = {
            FleetCommand.class,
            PreloadCommand.class,
            HostCommand.class,
            LoadCommand.class,
            ControlCommand.class,
            CheckCommand.class,
            MergeCommand.class
        })
public final class BenchCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Option(
            names = "--store",
            paramLabel = "URI",
            description = "Uses a temporary prefix in this store instead of the emulator.")
    private @Nullable String storeUri;

    @Option(
            names = "--log-directory",
            paramLabel = "DIRECTORY",
            description =
                    "Keeps the process logs in a new subdirectory of this one. By default only a failed run keeps them.")
    private @Nullable Path logDirectory;

    /**
     * Shows whether a long run levels off. Off by default because each sample lists the store and pauses the nodes for a
     * full garbage collection, which distorts cost and latency. See journal/experiments/soak.md.
     */
    @Option(
            names = "--series",
            paramLabel = "FILE",
            converter = OutputFileConverter.class,
            description = "Writes a time series of backlogs and memory as CSV.")
    private @Nullable Path seriesFile;

    @Option(names = "--tls", description = "Uses TLS and authentication for the nodes, ZooKeeper and the emulator.")
    private boolean tls;

    @Mixin
    private NodeSettingOptions nodeSettings;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Workload workload = workloadOptions.parseWorkload();
        BenchmarkOptions options =
                new BenchmarkOptions(nodeSettings.toNodeOptions(), tls, Optional.ofNullable(seriesFile));
        PrintWriter errors = command.commandLine().getErr();
        try (var directory = new RunDirectory(logDirectory, errors)) {
            LocalBenchmark benchmark =
                    new LocalBenchmark(workload, options, directory.getPath(), new ProgressPrinter(errors));
            Report report = storeUri == null ? benchmark.runOnEmulator() : benchmark.runOnStore(storeUri);
            directory.recordResult(report);
            return reportOptions.publishReport(report);
        }
    }
}
