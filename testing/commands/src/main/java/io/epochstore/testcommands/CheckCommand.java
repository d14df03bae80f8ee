package io.epochstore.testcommands;

import io.epochstore.harness.history.History;
import io.epochstore.harness.report.ClusterResult;
import io.epochstore.harness.report.JsonFiles;
import io.epochstore.harness.report.ShardResult;
import io.epochstore.harness.store.HistoryBytes;
import io.epochstore.harness.trace.ShardTrace;
import io.epochstore.harness.trace.TraceFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The checker of a distributed run. */
@Command(name = "check", description = "Verifies one shard's trace against the settled cluster and its store.")
final class CheckCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "CLUSTER_RESULT", description = "The output of 'bench control'.")
    private Path clusterFile;

    @Parameters(index = "1", paramLabel = "TRACE", description = "The output of one 'bench load'.")
    private Path traceFile;

    @Mixin
    private NodeOptions nodeOptions;

    @Mixin
    private HistoryOptions historyOptions;

    @Option(names = "--store", required = true, paramLabel = "URI", description = "The cluster's buckets.")
    private String storeUri;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            converter = OutputFileConverter.class,
            description = "Receives the shard result.")
    private Path output;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        ClusterResult cluster = JsonFiles.readValue(clusterFile, ClusterResult.class);
        Optional<History> history = historyOptions.loadHistory();
        ShardTrace trace = TraceFile.readTrace(traceFile, HistoryBytes.of(history));
        ShardResult result = nodeOptions.createBenchmark().checkShard(trace, cluster, storeUri, history);
        JsonFiles.writeValue(output, result);
        return ReportOptions.toExitCode(result.violations().countAll());
    }
}
