package io.epochstore.localcluster;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}: successive processes with the same id and port. Thread-safe. */
public final class LocalNode {
    private final String id;
    private final Function<List<String>, ChildProcess> launcher;
    private final Supplier<String> zooKeeperAddress;
    private final @Nullable NodeProxies proxies;
    private final List<ChildProcess> processes = new CopyOnWriteArrayList<>();
    private final int port;
    private volatile @Nullable String address;
    private volatile String zone = "";

    LocalNode(
            String id,
            int port,
            Function<List<String>, ChildProcess> launcher,
            Supplier<String> zooKeeperAddress,
            @Nullable NodeProxies proxies) {
        this.id = id;
        this.port = port;
        this.launcher = launcher;
        this.zooKeeperAddress = zooKeeperAddress;
        this.proxies = proxies;
    }

    public String getId() {
        return id;
    }

    /** Sets the zone of later processes. In a partitionable cluster, their clients then connect through a proxy too. */
    public void setZone(String name) {
        zone = name;
    }

    /** Returns the {@code host:port} for clients, which is fixed by the first start. */
    public String getAddress() {
        String current = address;
        if (current == null) {
            throw new IllegalStateException(id + " has never been started");
        }
        return current;
    }

    /** Returns whether a process exists, even if it is paused or still starting. */
    public boolean isAlive() {
        return !processes.isEmpty() && processes.getLast().isAlive();
    }

    /** Starts or restarts the node, and blocks until it accepts requests. */
    public synchronized void start() {
        checkState(!isAlive(), "%s is already running", id);
        CompletableFuture<String> boundAddress = new CompletableFuture<>();
        List<String> arguments = new ArrayList<>(List.of("--id", id, "--port", Integer.toString(port)));
        arguments.addAll(
                proxies == null
                        ? List.of("--zookeeper", zooKeeperAddress.get())
                        : proxies.open(boundAddress, zooKeeperAddress.get(), !zone.isEmpty()));
        if (!zone.isEmpty()) {
            arguments.addAll(List.of("--zone", zone));
        }
        ChildProcess process = launcher.apply(arguments);
        processes.add(process);
        address = process.awaitReady();
        if (proxies != null) {
            boundAddress.complete(proxies.getHost() + ":" + port);
        }
    }

    /** Sends SIGKILL and waits for the exit. */
    public void kill() {
        processes.forEach(ChildProcess::kill);
        closeProxies();
    }

    /** Sends SIGTERM and waits until the node has drained and exited. */
    public void stop() {
        processes.forEach(ChildProcess::terminate);
        closeProxies();
    }

    /** Sends SIGSTOP. */
    public void pause() {
        processes.getLast().sendSignal("STOP");
    }

    /** Sends SIGCONT. */
    public void resume() {
        processes.getLast().sendSignal("CONT");
    }

    /** Silently blocks traffic with ZooKeeper and the other nodes. Clients and the store stay reachable. */
    public void isolateFromPeers() {
        requireProxies().isolateNode();
    }

    /** Silently blocks only traffic with ZooKeeper, until {@link #reconnectToPeers}. */
    public void isolateFromZooKeeper() {
        requireProxies().isolateFromZooKeeper();
    }

    public void reconnectToPeers() {
        requireProxies().reconnectNode();
    }

    /** Silently blocks traffic with ZooKeeper, the other nodes and clients. Requires a zone. The store stays reachable. */
    public void isolateFromPeersAndClients() {
        checkState(!zone.isEmpty(), "cannot isolate %s from clients: it has no zone", id);
        isolateFromPeers();
        requireProxies().isolateFromClients();
    }

    public void reconnectToPeersAndClients() {
        reconnectToPeers();
        requireProxies().reconnectToClients();
    }

    /** Returns the usage of all of this node's processes, including those that have exited. */
    public ResourceUsage sampleUsage() {
        return processes.stream().map(ChildProcess::sampleUsage).reduce(ResourceUsage.NONE, ResourceUsage::plus);
    }

    /** Forces a full garbage collection in the node. Returns empty if it is not running or does not respond. */
    public Optional<MemoryUsage> measureMemory() {
        return isAlive() ? processes.getLast().measureMemory() : Optional.empty();
    }

    Stream<ChildProcess> streamProcesses() {
        return processes.stream();
    }

    private NodeProxies requireProxies() {
        if (proxies == null) {
            throw new IllegalStateException("cannot isolate " + id + ": ClusterSpec.partitionable is false");
        }
        return proxies;
    }

    private void closeProxies() {
        if (proxies != null) {
            proxies.close();
        }
    }
}
