package io.epochstore.localcluster;

import com.google.common.primitives.Ints;
import io.epochstore.runtime.network.LoopbackPorts;
import io.grpc.InsecureChannelCredentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An object store, a ZooKeeper server and nodes, each a separate process on a loopback port. Thread-safe.
 *
 * <p>The processes run {@code io.epochstore.cli.Main}, which must be on this JVM's class path. None outlives this JVM.
 * Failures to start or control a process are thrown as {@link ClusterException}.
 */
public final class LocalCluster implements AutoCloseable {
    /** The access key id and the secret key with which processes sign requests to the emulator. */
    public static final String EMULATOR_CREDENTIAL = "epochstore";

    private static final String BUCKET = "epochstore";

    /** A log bucket holds only the bytes of the last checkpoints. */
    private static final int STORED_PER_LOG_BYTE = 5;

    private final ClusterSpec spec;
    private final ProcessLauncher launcher;
    private final CoreAllocation cores;
    private final LocalZooKeeper zooKeeper;
    private final List<ChildProcess> emulators;
    private final String storeUri;
    private final String logUri;
    private final List<LocalNode> nodes;
    private volatile String nodeStoreUri;
    private volatile List<String> nodeOptions = List.of();
    private volatile List<String> nodeJvmOptions = List.of();

    private LocalCluster(ClusterSpec spec, ProcessLauncher launcher, CoreAllocation cores) {
        this.spec = spec;
        this.launcher = launcher;
        this.cores = cores;
        zooKeeper = new LocalZooKeeper(
                spec.directory().resolve("zookeeper"), arguments -> launchTool(addListenerArguments(arguments)));
        switch (spec.store()) {
            case StoreSpec.Emulated emulated -> {
                int chunkBucketCount = emulated.chunkBucketCount();
                emulators = IntStream.range(0, chunkBucketCount + emulated.logBucketCount())
                        .mapToObj(index -> launchEmulator(emulated, index))
                        .toList();
                storeUri = formatEmulatorUris(0, chunkBucketCount);
                logUri = formatEmulatorUris(chunkBucketCount, emulators.size());
            }
            case StoreSpec.External external -> {
                emulators = List.of();
                storeUri = external.uri();
                logUri = external.logUri();
            }
        }
        List<String> format = new ArrayList<>(List.of(
                "format", "--if-absent", "--store", storeUri, "--containers", Integer.toString(spec.containerCount())));
        if (!logUri.isEmpty()) {
            format.addAll(List.of("--log-store", logUri));
        }
        runCommand(format);
        nodeStoreUri = storeUri;
        Partition partition = new Partition();
        nodes = IntStream.range(0, spec.nodeCount())
                .mapToObj(index -> createNode(index, partition))
                .toList();
    }

    /** Starts all processes, formats the store unless it is formatted, and blocks until every node accepts requests. */
    public static LocalCluster start(ClusterSpec spec) {
        LocalCluster cluster = startWithoutNodes(spec);
        try {
            cluster.startNodes();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Like {@link #start}, but the caller can write to the formatted store before it calls {@link #startNodes}. */
    public static LocalCluster startWithoutNodes(ClusterSpec spec) {
        CoreAllocation cores = new CoreAllocation(spec.nodeCount(), spec.nodeCores(), SystemCommand::run);
        ProcessLauncher launcher = new ProcessLauncher(
                spec.directory().resolve("logs"), spec.store() instanceof StoreSpec.Emulated, spec.credentials());
        try {
            return new LocalCluster(spec, launcher, cores);
        } catch (RuntimeException e) {
            launcher.close();
            cores.close();
            throw e;
        }
    }

    /** Starts the nodes that are not running, in parallel, and blocks until each accepts requests. */
    public void startNodes() {
        runOnEachNode(node -> {
            if (!node.isAlive()) {
                node.start();
            }
        });
    }

    /** Sends SIGKILL to all nodes. They are paused first, so that none starts to take over from another. */
    public void killNodes() {
        runOnEachNode(LocalNode::pause);
        runOnEachNode(LocalNode::kill);
    }

    /** Runs the {@code epochstore} command {@code arguments}, and blocks until it has succeeded. */
    public void runCommand(List<String> arguments) {
        launchTool(arguments).awaitSuccess();
    }

    public List<LocalNode> getNodes() {
        return nodes;
    }

    /** Returns each node's {@code host:port} for clients. */
    public List<String> getNodeAddresses() {
        return nodes.stream().map(LocalNode::getAddress).toList();
    }

    public ClusterEndpoint getEndpoint() {
        return new ClusterEndpoint(
                getNodeAddresses(),
                spec.credentials()
                        .map(ClusterCredentials::loadAdminCredentials)
                        .orElseGet(InsecureChannelCredentials::create));
    }

    public LocalZooKeeper getZooKeeper() {
        return zooKeeper;
    }

    /** Returns the value of the nodes' {@code --store} option. */
    public String getStoreUri() {
        return storeUri;
    }

    /** Returns the URIs of the log buckets that {@code format} added. */
    public List<String> getLogBucketUris() {
        return logUri.isEmpty() ? List.of() : List.of(logUri.split(","));
    }

    /** Makes the nodes that start from now on reach the same store through {@code uri}, such as that of a proxy. */
    public void setNodeStoreUri(String uri) {
        nodeStoreUri = uri;
    }

    /** Returns {@code options} with an undo grace period of zero, unless they set one, so that removed bytes are collected at once. */
    public static List<String> disableGracePeriod(List<String> options) {
        String option = "--undo-grace-period=";
        return options.stream().anyMatch(given -> given.startsWith(option))
                ? options
                : Stream.concat(options.stream(), Stream.of(option + "0")).toList();
    }

    /** Adds {@code options} to the command line of each node that starts from now on. */
    public void setNodeOptions(List<String> options) {
        nodeOptions = List.copyOf(options);
    }

    /** Adds {@code options} to the JVM options of each node that starts from now on. */
    public void setNodeJvmOptions(List<String> options) {
        nodeJvmOptions = List.copyOf(options);
    }

    /** Returns the first emulator's {@code host:port}, or empty if the store is external. */
    public Optional<String> getEmulatorAddress() {
        return emulators.stream().findFirst().map(ChildProcess::awaitReady);
    }

    /** Returns the URLs of the emulators, by bucket index. */
    public List<URI> getEmulatorEndpoints() {
        return emulators.stream()
                .map(emulator -> toEndpoint(emulator.awaitReady()))
                .toList();
    }

    /** Returns the first emulator's URL, or empty if the store is external. */
    public Optional<URI> getEmulatorEndpoint() {
        return getEmulatorAddress().map(this::toEndpoint);
    }

    /** Returns the file from which an in-memory emulator loads a history plan, if the file exists. */
    public Path getHistoryFile() {
        return spec.directory().resolve("history.json");
    }

    public Path getLogDirectory() {
        return spec.directory().resolve("logs");
    }

    /** Returns the usage of all node processes, including those that have exited. */
    public ResourceUsage sampleNodeUsage() {
        return nodes.stream().map(LocalNode::sampleUsage).reduce(ResourceUsage.NONE, ResourceUsage::plus);
    }

    /** Returns the emulators' usage, or empty if the store is external. */
    public Optional<ResourceUsage> sampleEmulatorUsage() {
        return emulators.stream().map(ChildProcess::sampleUsage).reduce(ResourceUsage::plus);
    }

    /** Describes each node or emulator process that exited without being stopped or killed through this class. */
    public List<String> describeUnexpectedExits() {
        return Stream.concat(emulators.stream(), nodes.stream().flatMap(LocalNode::streamProcesses))
                .flatMap(process -> process.describeUnexpectedExit().stream())
                .toList();
    }

    /** Kills all processes. No acknowledged data is lost, unless the emulator holds its objects in memory. */
    @Override
    public void close() {
        nodes.forEach(LocalNode::kill);
        launcher.close();
        cores.close();
    }

    private String formatEmulatorUris(int firstIndex, int endIndex) {
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> "s3://" + BUCKET + formatSuffix(index) + "?endpoint="
                        + getEmulatorEndpoints().get(index))
                .collect(Collectors.joining(","));
    }

    private static String formatSuffix(int bucketIndex) {
        return bucketIndex == 0 ? "" : "-" + bucketIndex;
    }

    private ChildProcess launchEmulator(StoreSpec.Emulated store, int index) {
        long preallocatedMb = store.preallocatedMb()
                / (index < store.chunkBucketCount() ? store.chunkBucketCount() : STORED_PER_LOG_BYTE);
        List<String> arguments = new ArrayList<>(List.of(
                "emulator",
                "--port",
                store.durable() ? chooseDurablePort(index) : "0",
                "--profile",
                store.profile(),
                "--bucket",
                BUCKET + formatSuffix(index)));
        arguments.addAll(
                store.durable()
                        ? List.of(
                                "--data-directory",
                                spec.directory()
                                        .resolve("store" + formatSuffix(index))
                                        .toString())
                        : List.of("--memory", "--preallocate-mb", Long.toString(preallocatedMb)));
        if (store.servesHistory()) {
            arguments.addAll(List.of("--history", getHistoryFile().toString()));
        }
        spec.credentials()
                .ifPresent(tls -> arguments.addAll(
                        List.of("--token-file", tls.getEmulatorTokenFile().toString())));
        return launcher.launch(
                "emulator" + formatSuffix(index),
                JvmKind.TOOL,
                List.of(),
                cores.getSharedCores(),
                addListenerArguments(arguments));
    }

    /** Bucket records and owner records contain the endpoint, so a durable emulator keeps its port while that is free. */
    private String chooseDurablePort(int index) {
        Path file = spec.directory().resolve("store" + formatSuffix(index) + ".port");
        try {
            Integer previous =
                    Files.exists(file) ? Ints.tryParse(Files.readString(file).strip()) : null;
            String port = Integer.toString(
                    previous != null && LoopbackPorts.isPortFree(previous) ? previous : LoopbackPorts.findFreePort());
            Files.createDirectories(spec.directory());
            Files.writeString(file, port);
            return port;
        } catch (IOException e) {
            throw new ClusterException("cannot update " + file, e);
        }
    }

    private List<String> addListenerArguments(List<String> arguments) {
        List<String> result = new ArrayList<>(arguments);
        spec.credentials().ifPresent(tls -> result.addAll(tls.getListenerArguments()));
        return result;
    }

    private URI toEndpoint(String address) {
        return URI.create((spec.credentials().isPresent() ? "https://" : "http://") + address);
    }

    private ChildProcess launchTool(List<String> arguments) {
        return launcher.launch(arguments.getFirst(), JvmKind.TOOL, List.of(), cores.getSharedCores(), arguments);
    }

    private LocalNode createNode(int index, Partition partition) {
        String id = "node-" + index;
        List<String> arguments = addListenerArguments(List.of("node"));
        spec.credentials()
                .ifPresent(tls -> arguments.addAll(
                        List.of("--config", tls.getNodeConfigFile().toString())));
        return new LocalNode(
                id,
                spec.firstNodePort() == 0 ? LoopbackPorts.findFreePort() : spec.firstNodePort() + index,
                options -> launcher.launch(
                        id,
                        JvmKind.NODE,
                        nodeJvmOptions,
                        cores.getNodeCores(index),
                        // The fields are read at each launch, since their setters follow the constructor.
                        Stream.of(arguments, List.of("--store", nodeStoreUri), nodeOptions, options)
                                .flatMap(List::stream)
                                .toList()),
                zooKeeper::getAddress,
                spec.partitionable() ? new NodeProxies(partition, index) : null);
    }

    private void runOnEachNode(Consumer<LocalNode> action) {
        try {
            CompletableFuture.allOf(nodes.stream()
                            .map(node ->
                                    CompletableFuture.runAsync(() -> action.accept(node), Thread::startVirtualThread))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
