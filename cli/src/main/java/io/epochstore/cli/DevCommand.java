package io.epochstore.cli;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.bucket.StoreOwnership;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.localcluster.StoreSpec;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code epochstore dev}. */
@Command(
        name = "dev",
        description = "Run a local cluster (emulator, ZooKeeper and nodes) that keeps its data across restarts.")
final class DevCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Spec
    private CommandSpec command;

    @Option(names = "--data-directory", paramLabel = "DIRECTORY", description = "Holds the objects and the logs.")
    private Path dataDirectory = Path.of("epochstore-data");

    @Option(names = "--nodes", paramLabel = "COUNT", description = "The number of nodes.")
    private int nodeCount = 3;

    @Option(
            names = "--containers",
            paramLabel = "COUNT",
            description = "The number of containers, if the directory is new.")
    private int containerCount = 8;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The first node's port; the others follow. 0 selects free ports.")
    private int port = 7400;

    @Option(
            names = "--profile",
            paramLabel = "NAME",
            description = "The emulator's latency: none, s3-standard or s3-express.")
    private String profile = "none";

    @Override
    public Integer call() throws InterruptedException {
        ClusterSpec spec = ClusterSpec.of(
                        dataDirectory, new StoreSpec.Emulated(profile, /* durable= */ true), nodeCount, containerCount)
                .withFirstNodePort(port);
        try (LocalCluster cluster = LocalCluster.startWithoutNodes(spec)) {
            acceptDataDirectory(cluster.getStoreUri());
            cluster.startNodes();
            PrintWriter output = command.commandLine().getOut();
            output.println("nodes  " + String.join(",", cluster.getNodeAddresses()));
            output.println("kafka  " + String.join(",", cluster.getNodeAddresses()));
            output.println("status " + fetchStatusUrl(cluster.getNodeAddresses().getFirst()));
            output.println("store  " + cluster.getStoreUri());
            output.println("logs   " + cluster.getLogDirectory());
            output.println("Press Ctrl-C to stop.");
            output.println("ready " + cluster.getNodeAddresses().getFirst());
            output.flush();
            reportExitsUntilNoNodeRuns(cluster);
            return 1;
        }
    }

    /**
     * The directory is the whole cluster, and its ZooKeeper starts empty, so a copied directory or a new port needs no {@code
     * accept-restore}. Added buckets are outside the directory, so a store that has any gets the checks of the nodes.
     */
    private static void acceptDataDirectory(String storeUri) {
        Environment environment = SystemEnvironment.create();
        try (S3Stores stores =
                S3Stores.open(StoreUri.parseList(storeUri), environment, ByteBufAllocator.DEFAULT, "dev")) {
            List<ObjectStore> buckets = stores.getRetryingBuckets();
            ClusterRecord cluster = ClusterRecord.load(buckets);
            BucketRecord latest = new BucketRecords(stores.getRetryingStore(), cluster).readLatest();
            if (latest.addedBuckets().isEmpty()) {
                var ownership = new StoreOwnership(cluster, buckets, stores::openBucket, environment);
                var _ = ownership.establishStoreId(latest, _ -> true, _ -> true, _ -> {});
                var _ = ownership.recordAcceptance(latest);
            }
        }
    }

    private static String fetchStatusUrl(String nodeAddress) {
        try (EpochstoreClient client = EpochstoreClient.connect(nodeAddress)) {
            return client.getAdmin().getNodeStatus(nodeAddress).join().getStatusUrl();
        }
    }

    /** A user may kill single nodes to watch a failover, so one exit does not end the cluster. */
    private void reportExitsUntilNoNodeRuns(LocalCluster cluster) throws InterruptedException {
        Set<String> reportedExits = new HashSet<>();
        while (cluster.getNodes().stream().anyMatch(LocalNode::isAlive)) {
            Thread.sleep(POLL_INTERVAL);
            cluster.describeUnexpectedExits().stream()
                    .filter(reportedExits::add)
                    .forEach(command.commandLine().getErr()::println);
        }
    }
}
