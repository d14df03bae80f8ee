package io.epochstore.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.cli.config.StoreOption;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.server.assignment.Coordinator;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Writes the cluster record. */
@Command(name = "format", description = "Create a cluster in the store. Deletes nothing, and is safe to run again.")
final class FormatCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private StoreOption store;

    @Option(
            names = "--containers",
            showDefaultValue = Visibility.NEVER,
            required = true,
            paramLabel = "N",
            description = "The number of containers. It cannot change later.")
    private int containerCount;

    @Option(names = "--if-absent", description = "Accept an existing cluster even if its container count differs.")
    private boolean ifAbsent;

    @Override
    public void run() {
        if (containerCount < 1 || containerCount > Coordinator.MAX_CONTAINERS) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--containers must be between 1 and " + Coordinator.MAX_CONTAINERS + ", but is " + containerCount);
        }
        List<StoreUri> uris = store.parseUris();
        Environment environment = SystemEnvironment.create();
        try (S3Stores stores = S3Stores.open(uris, environment, ByteBufAllocator.DEFAULT, "format")) {
            List<ObjectStore> buckets = stores.getRetryingBuckets();
            List<String> bucketNames = uris.stream().map(StoreUri::toString).toList();
            boolean formatted = buckets.getFirst().exists(ClusterRecord.KEY);
            Rereader rereader = Rereader.withBackoff(environment);
            ClusterRecord cluster;
            if (formatted && ifAbsent) {
                cluster = ClusterRecord.load(buckets, rereader);
            } else {
                List<String> findings = stores.findUnsafeServers();
                checkArgument(findings.isEmpty(), "%s", String.join("; ", findings));
                stores.verifyAtomicCreate();
                cluster = rereader.rereadOnFailure(
                        () -> ClusterRecord.format(buckets, bucketNames, containerCount, environment.random()));
            }
            spec.commandLine()
                    .getOut()
                    .printf(
                            "%s cluster %s with %d containers%n",
                            formatted ? "Found existing" : "Created", cluster.clusterId(), cluster.containerCount());
        }
    }
}
