package io.epochstore.testcommands;

import io.epochstore.harness.report.ClusterResult;
import io.epochstore.harness.report.HostResult;
import io.epochstore.harness.report.JsonFiles;
import io.epochstore.harness.report.Report;
import io.epochstore.harness.report.ReportMerger;
import io.epochstore.harness.report.ShardResult;
import io.epochstore.harness.report.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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

    @Option(
            names = "--hosts",
            showDefaultValue = Visibility.NEVER,
            arity = "1..*",
            paramLabel = "HOST_RESULT",
            description = "The output of each 'bench host'.")
    private List<Path> hostFiles = new ArrayList<>();

    @Option(
            names = "--timeline",
            paramLabel = "FILE",
            converter = OutputFileConverter.class,
            description = "Receives throughput, latency and faults over time, as CSV.")
    private @Nullable Path timelineFile;

    @Mixin
    private ReportOptions reportOptions;

    @Override
    public Integer call() throws IOException {
        ClusterResult cluster = JsonFiles.readValue(clusterFile, ClusterResult.class);
        List<ShardResult> shards = JsonFiles.readValues(shardFiles, ShardResult.class);
        Report report = ReportMerger.mergeResults(cluster, shards, JsonFiles.readValues(hostFiles, HostResult.class));
        if (timelineFile != null) {
            Files.write(timelineFile, Timeline.formatCsv(cluster, shards));
        }
        return reportOptions.publishReport(report);
    }
}
