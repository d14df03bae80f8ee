package io.epochstore.server.simulation;

import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.Format;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Futures;
import io.epochstore.server.simulation.History.MisconfiguredClaim;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreRequest;
import io.grpc.ManagedChannel;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The network, store, ZooKeeper and node hosts of one run. A node's id is its host name, unless a fault duplicates an id. */
final class SimulatedCluster {
    static final String STORE_HOST = "store";

    private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);

    private final Simulation simulation;
    private final History history;
    private final SimulatedNetwork network;
    private final SimulatedObjectStore store;
    private final SimulatedZooKeeper zooKeeper;
    private final AssignmentObserver assignments;
    private final ClusterRecord record;
    private final List<String> nodeHosts;
    private final Map<String, SimulatedNode> latestNodesByHost = new HashMap<>();
    private final List<Consumer<ReceivedCall>> callObservers = new ArrayList<>();
    private int formatVersion = Format.VERSION;
    private int maxContainerCount;

    record ReceivedCall(Endpoint caller, String fullMethodName) {}

    SimulatedCluster(Simulation simulation, History history, int nodeCount, int containerCount) {
        this.simulation = simulation;
        this.history = history;
        this.network = new SimulatedNetwork(simulation);
        this.store = new SimulatedObjectStore(simulation);
        this.assignments = new AssignmentObserver(simulation, history);
        this.zooKeeper = new SimulatedZooKeeper(SimulatedZooKeeper.HOST, simulation, network, assignments::onWrite);
        this.record = ClusterRecord.format(
                List.of(store.getBackingStore()), List.of("bucket"), containerCount, simulation.newRandom());
        this.nodeHosts =
                IntStream.range(0, nodeCount).mapToObj(index -> "node-" + index).toList();
    }

    static String getAddress(String host) {
        return host + ":7400";
    }

    void startProcesses() {
        zooKeeper.startServer(SimulatedZooKeeper.Snapshot.EMPTY);
        nodeHosts.forEach(host -> startNode(host, host));
    }

    SimulatedNode startNode(String host, String nodeId) {
        SimulatedNode node = startNode(host, nodeId, store, zooKeeper);
        Futures.addListener(
                node.getFailure(),
                () -> LOG.error(
                        "The node stopped although its configuration is correct",
                        node.getFailure().resultNow()));
        return node;
    }

    private SimulatedNode startNode(
            String host, String nodeId, SimulatedObjectStore nodeStore, SimulatedZooKeeper ensemble) {
        var node =
                new SimulatedNode(this, new Endpoint(host, simulation.startProcess(host)), nodeId, nodeStore, ensemble);
        latestNodesByHost.put(host, node);
        network.startListening(node.getEndpoint());
        node.start();
        return node;
    }

    SimulatedNode startNodeOnStoreCopy() {
        var copy = new SimulatedObjectStore(simulation);
        store.getBackingStore()
                .getObjects()
                .forEach((key, bytes) -> copy.getBackingStore().create(key, Unpooled.wrappedBuffer(bytes)));
        return startMisconfiguredNode(copy, zooKeeper);
    }

    /** Unlike a copy, a snapshot keeps the creation times. */
    SimulatedObjectStore takeStoreSnapshot() {
        var snapshot = new SimulatedObjectStore(simulation);
        snapshot.getBackingStore().loadSnapshot(store.getBackingStore());
        return snapshot;
    }

    SimulatedNode startNodeOnSnapshot(SimulatedObjectStore snapshot) {
        return startMisconfiguredNode(snapshot, zooKeeper);
    }

    /** Starts a node that the clients can reach, and whose claims are no violation. */
    void restartNodeOnSnapshot(String host, SimulatedObjectStore snapshot) {
        startNode(host, host, snapshot, zooKeeper);
    }

    SimulatedNode startNodeOnSecondZooKeeper() {
        var ensemble = new SimulatedZooKeeper("zookeeper-2", simulation, network, (_, _) -> {});
        ensemble.startServer(SimulatedZooKeeper.Snapshot.EMPTY);
        return startMisconfiguredNode(store, ensemble);
    }

    private SimulatedNode startMisconfiguredNode(SimulatedObjectStore nodeStore, SimulatedZooKeeper ensemble) {
        String host = "misconfigured";
        nodeStore.addObserver(request -> {
            if (request.clientName().equals(host)
                    && request.operation() == StoreRequest.Operation.CREATE
                    && request.key().contains("/epoch/")) {
                history.addEvent(new MisconfiguredClaim(request.key()));
            }
        });
        return startNode(host, host, nodeStore, ensemble);
    }

    /** Returns the latest process of {@code host}, which may have exited. */
    SimulatedNode getNode(String host) {
        return latestNodesByHost.get(host);
    }

    ManagedChannel openChannel(Endpoint client, String address, Connection.Timeouts timeouts) {
        SimulatedCall.ServiceDirectory services = (server, method) -> {
            callObservers.forEach(observer -> observer.accept(new ReceivedCall(client, method)));
            return getNode(server.host()).getMethod(client, method);
        };
        return new SimulatedChannel(network, services, client, address, timeouts);
    }

    /** Returns whether the controller and all owners are running, and every container serves without a pending handoff. */
    boolean isConverged() {
        Assignment assignment = assignments.getAssignment();
        return isRunning(assignment.getController())
                && assignment.getContainersList().stream()
                        .allMatch(entry -> entry.getServing() && entry.getTarget() == 0 && isRunning(entry.getOwner()));
    }

    private boolean isRunning(long incarnation) {
        SimulatedNode node = latestNodesByHost.get(assignments.getHost(incarnation));
        return node != null && node.isRunning() && node.getMember().getIncarnation() == incarnation;
    }

    /** Passes each call that reaches a node to {@code observer}. */
    Cancellable addCallObserver(Consumer<ReceivedCall> observer) {
        callObservers.add(observer);
        return () -> callObservers.remove(observer);
    }

    int getMaxContainerCount() {
        return maxContainerCount;
    }

    /** Sets the container limit that later processes announce; 0 for none. */
    void setMaxContainerCount(int count) {
        maxContainerCount = count;
    }

    int getFormatVersion() {
        return formatVersion;
    }

    /** Sets the stored format that later processes announce. All processes write the current one. */
    void setFormatVersion(int version) {
        formatVersion = version;
    }

    /** Assigns the node hosts to three zones in turn. Other hosts have no zone. */
    String getZone(String host) {
        return nodeHosts.contains(host) ? "zone-" + nodeHosts.indexOf(host) % 3 : "";
    }

    List<String> getNodeHosts() {
        return nodeHosts;
    }

    SimulatedNetwork getNetwork() {
        return network;
    }

    SimulatedObjectStore getStore() {
        return store;
    }

    SimulatedZooKeeper getZooKeeper() {
        return zooKeeper;
    }

    AssignmentObserver getAssignments() {
        return assignments;
    }

    ClusterRecord getRecord() {
        return record;
    }
}
