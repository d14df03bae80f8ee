package io.epochstore.cli.bench;

import io.epochstore.harness.report.ClusterResult;
import io.epochstore.harness.report.JsonFiles;
import io.epochstore.harness.report.ReportMerger;
import io.epochstore.harness.report.ShardResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The last step of a distributed run. */
@Command(name = "merge", description = "Merges the cluster result and all shard results into a report.")
final class MergeCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "CLUSTER_RESULT", description = "The output of 'bench control'.")
    private Path clusterFile;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "SHARD_RESULT",
            description = "The output of each 'bench check'.")
    private List<Path> shardFiles;

    @Mixin
    private ReportOptions reportOptions;

    @Override
    public Integer call() throws IOException {
        ClusterResult cluster = JsonFiles.readValue(clusterFile, ClusterResult.class);
        List<ShardResult> shards = new ArrayList<>();
        for (Path file : shardFiles) {
            shards.add(JsonFiles.readValue(file, ShardResult.class));
        }
        return reportOptions.publishReport(ReportMerger.mergeResults(cluster, shards));
    }
}
