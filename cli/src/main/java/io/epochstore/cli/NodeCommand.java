package io.epochstore.cli;

import com.google.common.net.HostAndPort;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.layout.ClusterRecord;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.RetryingObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.server.Node;
import io.epochstore.server.NodeConfig;
import io.netty.buffer.ByteBufAllocator;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a node until the process is terminated. */
@Command(name = "node", description = "Run a node. SIGTERM hands off its containers before it exits.")
final class NodeCommand implements Callable<Integer> {
    private static final Duration ADMISSION_WARNING_INTERVAL = Duration.ofSeconds(15);

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node's name, unique in the cluster.")
    private String nodeId;

    @Option(
            names = "--store",
            required = true,
            paramLabel = "URI",
            description = "Comma-separated s3://bucket[/prefix][?endpoint=URL&region=NAME].")
    private String store;

    @Option(
            names = "--zookeeper",
            required = true,
            paramLabel = "HOST:PORT",
            description = "Comma-separated ZooKeeper servers.")
    private String zookeeper;

    @Option(names = "--bind", paramLabel = "HOST", description = "Address to listen on.")
    private String bindHost = "127.0.0.1";

    @Option(names = "--port", description = "Port to listen on; 0 selects a free one.")
    private int port = 7400;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "Address for clients; by default the bound one.")
    private @Nullable String clientAddress;

    @Option(
            names = "--peer-advertise",
            paramLabel = "HOST:PORT",
            description = "Address for other nodes; by default the one for clients.")
    private @Nullable String peerAddress;

    @Option(names = "--event-loops", paramLabel = "N", description = "Threads for sockets and containers.")
    private int eventLoopCount = Math.min(4, Runtime.getRuntime().availableProcessors());

    @Override
    public Integer call() throws InterruptedException {
        var config = new NodeConfig(
                nodeId,
                zookeeper,
                new InetSocketAddress(bindHost, port),
                parseAddress(clientAddress),
                parseAddress(peerAddress),
                eventLoopCount,
                ContainerConfig.DEFAULT);
        Environment environment = SystemEnvironment.create();
        ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
        try (S3Stores stores = S3Stores.open(StoreUri.parseList(store), environment, allocator, nodeId)) {
            Node node = Node.start(config, verifyStore(stores, environment), stores.getBuckets(), allocator);
            Runtime.getRuntime().addShutdownHook(new Thread(node::drainAndClose, "drain"));
            System.out.println("ready " + node.getAddress());
            while (!node.awaitAdmission(ADMISSION_WARNING_INTERVAL)) {
                LoggerFactory.getLogger(NodeCommand.class)
                        .warn(
                                "Not in the cluster yet: ZooKeeper at {} is unreachable, or other nodes cannot reach this one",
                                zookeeper);
            }
            Thread.currentThread().join();
            return 0;
        }
    }

    private static ClusterRecord verifyStore(S3Stores stores, Environment environment) {
        List<RetryingObjectStore> buckets = stores.getBuckets().stream()
                .map(bucket -> new RetryingObjectStore(bucket, environment, RetryPolicy.BOUNDED))
                .toList();
        ClusterRecord.verifyCreateIfAbsent(buckets);
        return ClusterRecord.load(buckets);
    }

    private static @Nullable HostAndPort parseAddress(@Nullable String text) {
        return text == null ? null : HostAndPort.fromString(text);
    }
}
