package io.epochstore.testcommands;

import io.epochstore.harness.report.ClusterResult;
import io.epochstore.harness.report.JsonFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The fault driver and observer of a distributed run. */
@Command(name = "control", description = "Injects moves and store faults during the load, then settles the cluster.")
final class ControlCommand implements Callable<Integer> {
    @Mixin
    private ScheduleOptions scheduleOptions;

    @Mixin
    private NodeOptions nodeOptions;

    @Option(
            names = "--emulators",
            showDefaultValue = Visibility.NEVER,
            split = ",",
            paramLabel = "URL",
            description = "The endpoint of every emulator behind the store; those of log buckets come last.")
    private List<URI> emulatorEndpoints = new ArrayList<>();

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            converter = OutputFileConverter.class,
            description = "Receives the cluster result.")
    private Path output;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        ClusterResult result =
                nodeOptions.createBenchmark().controlCluster(scheduleOptions.parseSchedule(), emulatorEndpoints);
        JsonFiles.writeValue(output, result);
        return ReportOptions.toExitCode(result.violations().countAll());
    }
}
