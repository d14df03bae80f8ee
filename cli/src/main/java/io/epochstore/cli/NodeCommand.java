package io.epochstore.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.epochstore.cli.client.DrainCommand;
import io.epochstore.cli.client.UndrainCommand;
import io.epochstore.cli.config.BucketOptions;
import io.epochstore.cli.config.BucketSafetyMonitor;
import io.epochstore.cli.config.ContainerOptions;
import io.epochstore.cli.config.ListenerOptions;
import io.epochstore.cli.config.NodeSecurityOptions;
import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.config.SettingsLoader;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.Node;
import io.epochstore.server.NodeConfig;
import io.epochstore.server.listener.ListenerLimits;
import io.epochstore.server.memory.RegionAllocator;
import io.epochstore.server.security.TlsIdentity;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a node until the process is terminated. */
@Command(
        name = "node",
        description = "Run a node. SIGTERM hands off its containers before it exits.",
        subcommands = {DrainCommand.class, UndrainCommand.class})
final class NodeCommand implements Callable<Integer> {
    private static final Duration ADMISSION_WARNING_INTERVAL = Duration.ofSeconds(15);

    @Spec
    private CommandSpec command;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            defaultValue = "${env:EPOCHSTORE_CONFIG}",
            description =
                    "YAML file whose keys are the other options. Variables such as EPOCHSTORE_NODE_ID override it, and flags override both. EPOCHSTORE_CONFIG sets the default.")
    private @Nullable Path configFile;

    @Option(names = "--check", description = "Validate and print the effective settings, then exit.")
    private boolean checkOnly;

    @Option(names = "--id", paramLabel = "ID", description = "The node's name, unique in the cluster.")
    private String nodeId;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "The node's failure domain, such as an availability zone.")
    private String zone = "";

    @Option(
            names = "--store",
            paramLabel = "URI",
            description = "Comma-separated s3://bucket[/prefix][?endpoint=URL&region=NAME].")
    private String store;

    @Option(names = "--zookeeper", paramLabel = "HOST:PORT", description = "Comma-separated ZooKeeper servers.")
    private String zookeeper;

    @Mixin
    private ListenerOptions listener;

    @Mixin
    private NodeSecurityOptions security;

    @Mixin
    private ContainerOptions containers;

    @Mixin
    private BucketOptions buckets;

    @Option(names = "--port", paramLabel = "PORT", description = "Port to listen on; 0 selects a free one.")
    private int port = 7400;

    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            description = "Port for metrics, probes and the status page; 0 selects a free one.")
    private int httpPort;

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

    @Option(
            names = "--event-loops",
            paramLabel = "N",
            converter = Quantities.CountConverter.class,
            description = "Threads for sockets and containers.")
    private int eventLoopCount = Math.min(4, Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--max-connections",
            paramLabel = "N",
            converter = Quantities.CountConverter.class,
            description = "Connections from clients and other nodes.")
    private int maxConnections = ListenerLimits.DEFAULT.maxConnections();

    @Option(
            names = "--max-streams-per-connection",
            paramLabel = "N",
            converter = Quantities.CountConverter.class,
            description = "Concurrent calls on one connection.")
    private int maxStreamsPerConnection = ListenerLimits.DEFAULT.maxStreamsPerConnection();

    @Override
    public Integer call() throws IOException {
        var settings = new SettingsLoader(command);
        settings.applySettings(configFile, System.getenv(), "EPOCHSTORE_NODE_");
        NodeConfig config = createConfig();
        List<StoreUri> storeUris = StoreUri.parseList(store);
        if (checkOnly) {
            settings.formatSettings().forEach(command.commandLine().getOut()::println);
            return 0;
        }
        LogLineStream.wrapStandardError();
        Environment environment = SystemEnvironment.create();
        var allocator = new RegionAllocator(PlatformDependent.maxDirectMemory(), ByteBufAllocator.DEFAULT);
        CompletableFuture<Void> pretouched = CompletableFuture.runAsync(allocator::pretouchRegion);
        try (var eventLoops = new EventLoopPool("event-loop", eventLoopCount);
                S3Stores stores = S3Stores.open(storeUris, environment, eventLoops, allocator, nodeId)) {
            ClusterRecord cluster = buckets.verifyBuckets(stores, containers.getStorageClass(), environment);
            BucketSafetyMonitor safety = buckets.createMonitor(stores, cluster, environment);
            Runnable settingsCheck = safety.startSettingsChecks();
            pretouched.join();
            Node node = Node.start(config, cluster, stores.getBuckets(), safety, settingsCheck, eventLoops, allocator);
            Runtime.getRuntime().addShutdownHook(new Thread(node::drainAndClose, "drain"));
            System.out.println("ready " + node.getAddress());
            CompletableFuture<Void> monitoring = environment.scheduler().forkAction("bucket-safety", () -> {
                warnUntilAdmitted(node);
                safety.monitorBuckets();
            });
            environment.scheduler().awaitCompletion(CompletableFuture.anyOf(node.getFailure(), monitoring));
            if (!node.getFailure().isDone()) {
                // A graceful stop records the positions that a move to a safe store needs.
                node.drainAndClose();
                environment.scheduler().await(monitoring);
            }
            RuntimeException failure = node.getFailure().join();
            node.close();
            throw failure;
        }
    }

    private void warnUntilAdmitted(Node node) {
        while (!node.awaitAdmission(ADMISSION_WARNING_INTERVAL)) {
            LoggerFactory.getLogger(NodeCommand.class)
                    .warn(
                            "Not in the cluster yet: ZooKeeper at {} is unreachable, this node and the others cannot reach each other, or there is a store conflict",
                            zookeeper);
        }
    }

    private NodeConfig createConfig() throws IOException {
        for (String key : List.of("id", "store", "zookeeper")) {
            checkArgument(
                    command.findOption(key).getValue() != null,
                    "the setting '%s' is required: pass --%s, or set it in the --config file",
                    key,
                    key);
        }
        InetSocketAddress bindAddress = listener.resolveAddress(port);
        Optional<TlsIdentity> identity = listener.loadIdentity();
        return new NodeConfig(
                nodeId,
                zone,
                zookeeper,
                bindAddress,
                listener.resolveAddress(httpPort),
                parseAddress(clientAddress),
                parseAddress(peerAddress),
                security.createListenerSecurity(identity),
                security.createZooKeeperSecurity(identity, listener),
                new ListenerLimits(
                        maxConnections,
                        maxStreamsPerConnection,
                        PlatformDependent.maxDirectMemory(),
                        Runtime.getRuntime().maxMemory()),
                containers.createConfig().withHedgeDelay(buckets.getHedgeDelay()));
    }

    private static @Nullable HostAndPort parseAddress(@Nullable String text) {
        return text == null ? null : HostAndPort.fromString(text);
    }
}
