package io.epochstore.testcommands;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.epochstore.harness.trace.ShardTrace;
import io.epochstore.harness.trace.TraceFile;
import io.epochstore.harness.workload.Shard;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The load generator of a distributed run. */
@Command(name = "load", description = "Generates one shard of a workload, and records its trace.")
final class LoadCommand implements Callable<Integer> {
    @Mixin
    private ScheduleOptions scheduleOptions;

    @Mixin
    private NodeOptions nodeOptions;

    @Mixin
    private HistoryOptions historyOptions;

    @Option(names = "--shard", defaultValue = "0", paramLabel = "INDEX", description = "This generator's index.")
    private int shardIndex;

    @Option(names = "--shards", defaultValue = "1", paramLabel = "N", description = "The number of generators.")
    private int shardCount;

    @Option(
            names = "--writer-proxies",
            showDefaultValue = Visibility.NEVER,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "HTTP proxies on other machines, over which the writers of hot segments are distributed.")
    private List<String> writerProxies = new ArrayList<>();

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            converter = OutputFileConverter.class,
            description = "Receives the trace.")
    private Path output;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        ShardTrace trace = nodeOptions
                .createBenchmark()
                .generateLoad(
                        scheduleOptions.parseSchedule(),
                        new Shard(shardIndex, shardCount),
                        historyOptions.loadHistory(),
                        writerProxies.stream().map(LoadCommand::resolveProxy).toList());
        TraceFile.writeTrace(trace, output);
        return ReportOptions.toExitCode(trace.violations().toSummary().countAll());
    }

    private static InetSocketAddress resolveProxy(String text) {
        HostAndPort address = HostAndPort.fromString(text);
        checkArgument(address.hasPort(), "proxy address '%s' is not host:port", text);
        return new InetSocketAddress(address.getHost(), address.getPort());
    }
}
