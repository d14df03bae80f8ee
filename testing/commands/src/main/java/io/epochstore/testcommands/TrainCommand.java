package io.epochstore.testcommands;

import io.epochstore.harness.benchmark.BenchmarkOptions;
import io.epochstore.harness.benchmark.LocalBenchmark;
import io.epochstore.harness.workload.WorkloadParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * Runs the training workload. {@code bin/epochstore} passes the options with which this JVM and a node each write an AOT
 * cache when they exit, and installs the two files.
 */
@Command(
        name = "train",
        description = "Create the JVM's AOT caches, with which nodes and commands start faster. Run it after each"
                + " installation or JDK update.")
public final class TrainCommand implements Callable<Integer> {
    /** Has many containers, so that the code that runs once for each commit becomes hot in a short run. */
    private static final String WORKLOAD = """
            {
              "name": "training", "seed": 7, "storeProfile": "s3-standard",
              "nodes": 2, "containers": 48, "segments": 4000, "writers": 16000, "clients": 4,
              "durationSeconds": 20, "rateMBps": 40,
              "appendSizes": [{"bytes": 100, "weight": 140}, {"bytes": 4000, "weight": 58}, {"bytes": 100000, "weight": 2}],
              "zipfExponent": 1.0, "tailReadFraction": 0.3, "segmentChurnPerSecond": 1,
              "historyChunksPerContainer": 1000, "historySpanSeconds": 3600, "retentionSeconds": 3600,
              "randomReadsPerSecond": 40, "historyReadFraction": 0.3, "timeLookupsPerSecond": 5,
              "faults": [{"atSeconds": 1, "type": "move", "count": 24, "durationSeconds": 16}]
            }
            """;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        PrintWriter errors = command.commandLine().getErr();
        try (var directory = new RunDirectory(null, errors)) {
            new LocalBenchmark(
                            WorkloadParser.parseText(WORKLOAD),
                            BenchmarkOptions.DEFAULT,
                            directory.getPath(),
                            new ProgressPrinter(errors))
                    .runTraining();
            directory.recordSuccess();
            return 0;
        }
    }
}
