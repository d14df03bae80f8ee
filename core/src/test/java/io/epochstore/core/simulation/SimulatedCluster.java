package io.epochstore.core.simulation;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerFactory;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.Termination;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.layout.ClusterRecord;
import io.epochstore.core.layout.EpochKey;
import io.epochstore.core.simulation.History.Failed;
import io.epochstore.core.simulation.History.TakeoverCompleted;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Nodes that contend for one container. Nothing coordinates them, so any number of instances may believe that they own it. */
final class SimulatedCluster {
    static final int CONTAINER_ID = 0;
    static final ClusterRecord CLUSTER = new ClusterRecord(new UUID(1, 2), 1, List.of("bucket"));

    private static final int NODE_COUNT = 3;

    /** One process, from its start until it is killed. */
    record Node(SimulatedProcess process, TrackingAllocator allocator, ContainerFactory runtime) {}

    /** One tenure of the container on a node. */
    record Instance(Node node, Container container) {
        boolean isAlive() {
            return !node.process().isKilled() && !container.getTermination().isDone();
        }
    }

    private final Simulation simulation;
    private final SimulatedObjectStore store;
    private final UnaryOperator<ObjectStore> storeDecorator;
    private final ContainerConfig config;
    private final History history;
    private final List<Node> nodes = new ArrayList<>();
    private final List<Instance> instances = new ArrayList<>();
    private int processCount;
    private long latestEpoch;

    SimulatedCluster(
            Simulation simulation,
            SimulatedObjectStore store,
            UnaryOperator<ObjectStore> storeDecorator,
            ContainerConfig config,
            History history) {
        this.simulation = simulation;
        this.store = store;
        this.storeDecorator = storeDecorator;
        this.config = config;
        this.history = history;
        IntStream.range(0, NODE_COUNT).forEach(_ -> startNode());
    }

    List<Node> getNodes() {
        return List.copyOf(nodes);
    }

    /** Returns the most recently created instance, which may have terminated. */
    Instance getAssignedInstance() {
        return instances.getLast();
    }

    List<Instance> getLiveInstances() {
        return instances.stream().filter(Instance::isAlive).toList();
    }

    /** Returns the highest epoch whose record is in the store. */
    long getLatestEpoch() {
        while (store.getBackingStore().getObjects().containsKey(new EpochKey(CONTAINER_ID, latestEpoch + 1).format())) {
            latestEpoch++;
        }
        return latestEpoch;
    }

    /** Kills {@code node} and starts an empty one in its place. */
    void restartNode(Node node) {
        node.process().kill();
        nodes.remove(node);
        startNode();
    }

    /** Creates an instance on {@code node}, to which clients are routed from now on. */
    Instance assignInstance(Node node) {
        var instance = new Instance(node, node.runtime().createContainer(CONTAINER_ID));
        instances.add(instance);
        CompletableFuture<Termination> terminated = instance.container().getTermination();
        Futures.addListener(terminated, () -> {
            Termination termination = Futures.getCompleted(terminated);
            if (termination.reason() == Termination.Reason.FAILED) {
                history.addEvent(new Failed(
                        "instance on " + node.process().getName() + " at " + simulation.getElapsedTime(),
                        termination.cause()));
            }
        });
        return instance;
    }

    void openInstance(Instance instance, TakeoverHint hint, boolean faultFree) {
        // A failure terminates the instance, and is recorded there.
        Futures.addCallback(
                instance.container().open(hint),
                status -> history.addEvent(new TakeoverCompleted(status.takeover(), faultFree)),
                _ -> {});
    }

    Node startNode() {
        SimulatedProcess process = simulation.startProcess("node" + processCount++);
        var allocator = new TrackingAllocator();
        ObjectStore objects = storeDecorator.apply(store.connect(process, allocator));
        nodes.add(new Node(
                process,
                allocator,
                new ContainerRuntime(
                        process.getEnvironment(), objects, allocator, CLUSTER, process.getName(), config)));
        return nodes.getLast();
    }
}
