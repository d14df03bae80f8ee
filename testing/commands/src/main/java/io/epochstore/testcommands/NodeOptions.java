package io.epochstore.testcommands;

import io.epochstore.cli.config.CredentialOptions;
import io.epochstore.harness.benchmark.DistributedBenchmark;
import io.epochstore.localcluster.ClusterEndpoint;
import java.util.List;
import picocli.CommandLine.Mixin;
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

    @Mixin
    private CredentialOptions credentials;

    DistributedBenchmark createBenchmark() {
        return new DistributedBenchmark(
                new ClusterEndpoint(addresses, credentials.loadCredentials()),
                new ProgressPrinter(command.commandLine().getErr()));
    }
}
