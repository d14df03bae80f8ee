package io.epochstore.core.simulation;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerFactory;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.simulation.History.Failed;
import io.epochstore.core.simulation.History.TakeoverCompleted;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Nodes that contend for containers. Nothing coordinates them, so any number of instances may act as one container's owner. */
final class SimulatedCluster {
    static final UUID CLUSTER_ID = SimulatedBuckets.CLUSTER_ID;

    private static final int NODE_COUNT = 3;

    /** One process, from its start until it is killed. */
    record Node(SimulatedProcess process, TrackingAllocator allocator, ContainerFactory runtime) {}

    /** One tenure of a container on a node. */
    record Instance(int containerId, Node node, Container container) {
        boolean isRunning() {
            return isAlive() && !node.process().isPaused();
        }

        boolean isAlive() {
            return !node.process().isKilled() && !container.getTermination().isDone();
        }
    }

    /** A request without a response; {@code tick} makes it unique. */
    private record PendingRequest(long tick, String name, SimulatedProcess process) {}

    private final Simulation simulation;
    private final ClusterRecord clusterRecord;
    private final SimulatedObjectStore store;
    private final UnaryOperator<ObjectStore> storeDecorator;
    private final ContainerConfig config;
    private final History history;
    private final LostObjects lostObjects;
    private final SimulatedBuckets buckets;
    private final SecondClaimants secondClaimants;
    private final WitnessFaults witnessFaults;
    private final List<Node> nodes = new ArrayList<>();
    private final List<Instance> instances = new ArrayList<>();
    private final Set<PendingRequest> pendingRequests = new LinkedHashSet<>();
    private final long[] latestEpochs;
    private int processCount;

    SimulatedCluster(
            Simulation simulation,
            SimulatedObjectStore store,
            UnaryOperator<ObjectStore> storeDecorator,
            int containerCount,
            SimulatedBuckets buckets,
            ContainerConfig config,
            History history) {
        clusterRecord = new ClusterRecord(CLUSTER_ID, containerCount, List.of("bucket"));
        latestEpochs = new long[containerCount];
        this.simulation = simulation;
        this.store = store;
        this.storeDecorator = storeDecorator;
        this.config = config;
        this.history = history;
        lostObjects = new LostObjects(store.getBackingStore(), history);
        var choices = new RandomChoices(simulation.newRandom());
        this.buckets = buckets;
        secondClaimants = new SecondClaimants(store, history, choices);
        witnessFaults = new WitnessFaults(choices);
        IntStream.range(0, NODE_COUNT).forEach(_ -> startNode());
    }

    static int getContainerId(long segmentId) {
        return (int) (segmentId % Format.MAX_CONTAINERS);
    }

    ClusterRecord getClusterRecord() {
        return clusterRecord;
    }

    LostObjects getLostObjects() {
        return lostObjects;
    }

    SimulatedBuckets getBuckets() {
        return buckets;
    }

    WitnessFaults getWitnessFaults() {
        return witnessFaults;
    }

    SecondClaimants getSecondClaimants() {
        return secondClaimants;
    }

    /** Returns the version in the record of {@code epoch}, which names its buckets, unless the record is lost. */
    Optional<JournalState> findFirstVersion(int containerId, long epoch) {
        return EpochRecord.read(new ContainerStore(store.getBackingStore(), CLUSTER_ID, containerId), epoch)
                .map(EpochRecord::snapshot);
    }

    ContainerConfig getConfig() {
        return config;
    }

    List<Integer> getContainerIds() {
        return IntStream.range(0, clusterRecord.containerCount()).boxed().toList();
    }

    /** Returns the node called {@code name}, unless it was killed. */
    Optional<Node> findNode(String name) {
        return nodes.stream()
                .filter(node -> node.process().getName().equals(name))
                .findFirst();
    }

    List<Node> getNodes() {
        return List.copyOf(nodes);
    }

    /** Returns the most recently created instance, which may have terminated. */
    Instance getAssignedInstance(int containerId) {
        return streamNewestFirst(containerId).findFirst().orElseThrow();
    }

    List<Instance> getLiveInstances() {
        return instances.stream().filter(Instance::isAlive).toList();
    }

    /** Returns the highest epoch whose record is in the store. */
    long getLatestEpoch(int containerId) {
        while (store.getBackingStore()
                .getObjects()
                .containsKey(new EpochKey(containerId, latestEpochs[containerId] + 1).format())) {
            latestEpochs[containerId]++;
        }
        return latestEpochs[containerId];
    }

    private Stream<Instance> streamNewestFirst(int containerId) {
        return instances.reversed().stream().filter(instance -> instance.containerId() == containerId);
    }

    /** Lists a request in {@link #getUnansweredRequests} until {@code response} completes, and returns {@code response}. */
    <T> CompletableFuture<T> trackRequest(String name, Instance instance, CompletableFuture<T> response) {
        var request =
                new PendingRequest(history.advanceTick(), name, instance.node().process());
        pendingRequests.add(request);
        Futures.addListener(response, () -> pendingRequests.remove(request));
        return response;
    }

    /** Describes the pending requests of all nodes that were not killed. */
    List<String> getUnansweredRequests() {
        return pendingRequests.stream()
                .filter(request -> !request.process().isKilled())
                .map(request -> request.name() + " on " + request.process().getName())
                .toList();
    }

    /** Kills {@code node} and starts an empty one in its place. */
    void restartNode(Node node) {
        node.process().kill();
        nodes.remove(node);
        startNode();
    }

    /** Creates an instance on {@code node}, to which clients are routed from now on. */
    Instance assignInstance(int containerId, Node node) {
        var instance = new Instance(containerId, node, node.runtime().createContainer(containerId));
        instances.add(instance);
        CompletableFuture<Termination> terminated = instance.container().getTermination();
        Futures.addListener(terminated, () -> {
            Termination termination = Futures.getCompleted(terminated);
            history.countIf(
                    termination.reason() == Termination.Reason.HANDED_OFF
                            && instance.container().getStatus().epoch() > 0,
                    RarePath.PLANNED_HANDOFF);
            history.countIf(
                    termination.reason() == Termination.Reason.FENCED
                            && instance.container().getStatus().epoch() == 0,
                    RarePath.CONTENDER_LOST);
            if (termination.reason() == Termination.Reason.FAILED && !isCausedByLostSlot(instance, termination)) {
                history.addEvent(new Failed(
                        "instance on " + node.process().getName() + " at " + simulation.getElapsedTime(),
                        termination.cause()));
            }
        });
        return instance;
    }

    /** An owner whose create found an object that the store then lost cannot tell whether it was a seal. */
    private boolean isCausedByLostSlot(Instance instance, Termination termination) {
        TakeoverHint position = instance.container().getStatus().hint();
        return termination.cause() instanceof CorruptObjectException damage
                && damage.isMissing()
                && ChunkKey.parse(damage.getKey()).orElse(null) instanceof JournalKey slot
                && slot.epoch() == position.epoch()
                && slot.offset() >= position.journalOffset()
                && lostObjects.isJournalSlotLost(slot);
    }

    void openInstance(Instance instance, TakeoverHint hint, boolean faultFree) {
        // A failure terminates the instance, and is recorded there.
        Futures.addCallback(
                trackRequest(
                        "open",
                        instance,
                        instance.container()
                                .open(lostObjects
                                        .findHint(instance.containerId())
                                        .orElse(
                                                secondClaimants.isClaimedTwice(instance.containerId(), hint.epoch())
                                                        ? hint.withoutAttemptId()
                                                        : hint))),
                status -> recordTakeover(instance, status, faultFree),
                _ -> {});
    }

    void acceptHandoff(Instance instance, HandoffGrant grant) {
        if (secondClaimants.isClaimedTwice(
                        instance.containerId(), grant.position().epoch())
                || lostObjects.findHint(instance.containerId()).isPresent()) {
            openInstance(instance, grant.position(), false);
        } else {
            Futures.addCallback(
                    trackRequest("open", instance, instance.container().acceptHandoff(grant)),
                    status -> recordTakeover(instance, status, false),
                    _ -> {});
        }
    }

    private void recordTakeover(Instance instance, ContainerStatus status, boolean faultFree) {
        history.addEvent(new TakeoverCompleted(status.takeover(), faultFree));
        history.countIf(status.epoch() > Format.FIRST_EPOCH, RarePath.TAKEOVER);
        history.countIf(
                getLiveInstances().stream()
                        .anyMatch(other ->
                                other.node().equals(instance.node()) && other.containerId() != instance.containerId()),
                RarePath.CONTAINERS_SHARED_A_NODE);
        Container container = instance.container();
        Futures.addListener(
                container.getTermination(),
                () -> history.getRarePaths()
                        .add(
                                RarePath.EPOCH_RENEWAL,
                                Math.toIntExact(container.getStatus().epoch() - status.epoch())));
    }

    Node startNode() {
        SimulatedProcess process = simulation.startProcess("node" + processCount++);
        var allocator = new TrackingAllocator();
        ObjectStore objects = storeDecorator.apply(secondClaimants.decorateStore(store.connect(process, allocator)));
        nodes.add(new Node(
                process,
                allocator,
                new ContainerRuntime(
                        process.getEnvironment(),
                        buckets.openDirectory(objects, process.getEnvironment()),
                        witnessFaults.startNode(process.getEnvironment()),
                        allocator,
                        clusterRecord,
                        process.getName(),
                        config)));
        return nodes.getLast();
    }
}
