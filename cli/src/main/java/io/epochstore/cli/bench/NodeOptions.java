package io.epochstore.cli.bench;

import io.epochstore.harness.benchmark.DistributedBenchmark;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The existing cluster under test. It has no default, because a run fills the cluster with test data. */
final class NodeOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--nodes",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Any nodes of the cluster.")
    private List<String> addresses;

    DistributedBenchmark createBenchmark() {
        return new DistributedBenchmark(
                addresses, new ProgressPrinter(command.commandLine().getErr()));
    }
}
