package io.epochstore.core.simulation;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.fsck.Fsck;
import io.epochstore.core.fsck.FsckOptions;
import io.epochstore.core.fsck.FsckReport;
import io.epochstore.core.layout.ChunkKey;
import io.epochstore.core.layout.Envelope;
import io.epochstore.core.layout.Format;
import io.epochstore.core.layout.LogKey;
import io.epochstore.core.layout.PackKey;
import io.epochstore.core.layout.SegmentChunkKey;
import io.epochstore.core.simulation.History.Absent;
import io.epochstore.core.simulation.History.DataRemained;
import io.epochstore.core.simulation.History.NodeStopped;
import io.epochstore.core.simulation.History.Response;
import io.epochstore.core.simulation.History.Span;
import io.epochstore.core.simulation.History.Stalled;
import io.epochstore.core.simulation.History.StoreChecked;
import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.core.simulation.SimulatedCluster.Node;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.InMemoryObjectStore;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One run: a workload under faults, a takeover without faults, a read-back by a new process, and the deletion of everything. */
final class ContainerSimulation {
    private static final Duration FAULT_PHASE_DURATION = Duration.ofSeconds(45);
    private static final Duration LIVENESS_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
    private static final int DELETES_PER_STORE_CHECK = 8;

    /** The outcome of a run. Two runs of one seed have equal fingerprints. */
    record Result(History history, long fingerprint) {}

    private final Simulation simulation;
    private final Environment environment;
    private final Scheduler scheduler;
    private final History history;
    private final RandomChoices choices;
    private final SimulatedObjectStore store;
    private final SimulatedCluster cluster;
    private final RequestRouter router;

    private ContainerSimulation(
            Simulation simulation,
            Environment environment,
            History history,
            UnaryOperator<ObjectStore> storeDecorator) {
        this.simulation = simulation;
        this.environment = environment;
        this.history = history;
        scheduler = environment.scheduler();
        choices = new RandomChoices(environment.random());
        store = new SimulatedObjectStore(simulation);
        cluster = new SimulatedCluster(simulation, store, storeDecorator, choices.drawConfig(), history);
        router = new RequestRouter(simulation, cluster, history, choices);
    }

    static Result runSeed(long seed) {
        return runSeed(seed, UnaryOperator.identity());
    }

    /** Runs {@code seed}; {@code storeDecorator} wraps each node's store client, so that a test can break the store's contract. */
    static Result runSeed(long seed, UnaryOperator<ObjectStore> storeDecorator) {
        var simulation = new Simulation(seed, 5_000_000);
        var history = new History();
        simulation.run(
                environment -> new ContainerSimulation(simulation, environment, history, storeDecorator).runPhases());
        return new Result(history, simulation.getFingerprint());
    }

    private void runPhases() {
        store.addObserver(request -> {
            if (request.operation() == StoreRequest.Operation.DELETE && choices.drawOneIn(DELETES_PER_STORE_CHECK)) {
                scheduler.start("store-check", () -> recordStoreCheck(false));
            }
        });
        var workload = new Workload(simulation, scheduler, router, history, choices);
        takeOverOnNewNode();
        workload.startClients();
        new FaultDriver(simulation, store, cluster, choices).injectFaults(scheduler, FAULT_PHASE_DURATION);
        takeOverOnNewNode();
        CompletableFuture<Void> drained = workload.stopClients();
        long faultsEndMillis = simulation.getTimeMillis() + FaultDriver.MAX_FAULT_DURATION.toMillis();
        if (waitUntil(
                "resolve pending appends", () -> drained.isDone() && simulation.getTimeMillis() > faultsEndMillis)) {
            Futures.getCompleted(drained);
            takeOverOnNewNode();
            readBackAndDeleteSegments();
            awaitCollection();
        }
        stopNodes();
    }

    private void takeOverOnNewNode() {
        cluster.openInstance(cluster.assignInstance(cluster.startNode()), TakeoverHint.NONE, true);
        scheduler.sleep(Duration.ofSeconds(2));
    }

    private void readBackAndDeleteSegments() {
        var reads = new ReadRequests(history, choices);
        retryRequest("read back all segments", context -> {
            context.callContainer(container -> container.setRetentionPaused(true));
            if (choices.drawOneIn(2)) {
                context.callContainer(Container::compactNow);
            }
            Set<Long> listedIds = new TreeSet<>();
            context.callContainer(container -> container.listSegments("", "", Limits.MAX_PAGE_SIZE))
                    .forEach(info -> listedIds.add(context.recordInfo(info).segmentId()));
            Span span = context.finishSpan();
            history.getEvents(Response.class).stream()
                    .map(Response::segmentId)
                    .distinct()
                    .filter(segmentId -> !listedIds.contains(segmentId))
                    .forEach(segmentId -> history.addEvent(new Absent(segmentId, span)));
            listedIds.forEach(segmentId -> reads.readRetainedBytes(context, segmentId));
        });
        // Not recorded: the invariants treat the segments as complete up to the read-back.
        retryRequest(
                "delete all segments",
                context -> context.callContainer(container -> container.listSegments("", "", Limits.MAX_PAGE_SIZE))
                        .forEach(
                                info -> context.callContainer(container -> container.deleteSegment(info.segmentId()))));
    }

    /** Half of the runs rely on background work alone, and the others request collection and an audit. */
    private void awaitCollection() {
        if (choices.drawOneIn(2)) {
            waitUntil(
                    "collect in the background",
                    () -> findDataKeys().isEmpty() && !checkStore().hasProblems());
        } else {
            // One audit is complete only if no zombie writes after its listing.
            cluster.getLiveInstances().stream()
                    .filter(instance -> !instance.equals(cluster.getAssignedInstance()))
                    .forEach(zombie -> zombie.container().close());
            scheduler.sleep(Duration.ofSeconds(1));
            retryRequest("collect and audit", context -> {
                context.callContainer(Container::collectNow);
                context.callContainer(container -> container.auditNow(Format.FIRST_EPOCH));
            });
        }
        recordStoreCheck(true);
        findDataKeys().forEach(key -> history.addEvent(new DataRemained(key)));
    }

    private void stopNodes() {
        cluster.getLiveInstances().forEach(instance -> instance.container().close());
        scheduler.sleep(Duration.ofMinutes(2));
        router.recordUnansweredRequests();
        for (Node node : cluster.getNodes()) {
            history.addEvent(new NodeStopped(
                    node.process().getName(),
                    node.allocator().getLiveBufferCount(),
                    node.runtime().getAppendBudget().getUsedBytes()));
        }
    }

    private void retryRequest(String name, Consumer<RequestContext> handler) {
        waitUntil(
                name,
                () -> RequestRouter.awaitResponse(scheduler, router.sendAction(name, handler), LIVENESS_TIMEOUT)
                        .isPresent());
    }

    /** Polls {@code condition}, and meanwhile replaces an owner that a late contender has fenced. Returns false on a timeout. */
    private boolean waitUntil(String step, BooleanSupplier condition) {
        long deadlineMillis = simulation.getTimeMillis() + LIVENESS_TIMEOUT.toMillis();
        while (!condition.getAsBoolean()) {
            if (simulation.getTimeMillis() >= deadlineMillis) {
                history.addEvent(new Stalled(step));
                return false;
            }
            Instance assigned = cluster.getAssignedInstance();
            if (!assigned.isAlive()) {
                cluster.openInstance(cluster.assignInstance(assigned.node()), TakeoverHint.NONE, true);
            }
            scheduler.sleep(POLL_INTERVAL);
        }
        return true;
    }

    private List<String> findDataKeys() {
        return store.getBackingStore().getObjects().entrySet().stream()
                .filter(object -> holdsUserData(object.getKey(), object.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static boolean holdsUserData(String key, byte[] content) {
        return switch (ChunkKey.parse(key).orElseThrow()) {
            case PackKey _, SegmentChunkKey _ -> true;
            case LogKey slot ->
                !Arrays.equals(content, Envelope.encodeSeal(SimulatedCluster.CLUSTER.clusterId(), slot));
            default -> false;
        };
    }

    private void recordStoreCheck(boolean settled) {
        history.addEvent(new StoreChecked(checkStore(), settled, simulation.getElapsedTime()));
    }

    /** Checks a copy of the store, which is what a crash of all nodes at this instant would leave. */
    private FsckReport checkStore() {
        var copy = new InMemoryObjectStore(simulation::getTimeMillis);
        copy.getObjects().putAll(store.getBackingStore().getObjects());
        return new Fsck(copy, SimulatedCluster.CLUSTER, environment, FsckOptions.FULL).run();
    }
}
