package io.epochstore.core.simulation;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.simulation.History.Absent;
import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.DataRemained;
import io.epochstore.core.simulation.History.NodeStopped;
import io.epochstore.core.simulation.History.Payload;
import io.epochstore.core.simulation.History.RequestUnanswered;
import io.epochstore.core.simulation.History.Response;
import io.epochstore.core.simulation.History.Span;
import io.epochstore.core.simulation.History.Stalled;
import io.epochstore.core.simulation.History.StoreChecked;
import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.core.simulation.SimulatedCluster.Node;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One run: a workload under faults, recovery, a read-back by a new process, and the deletion of everything. */
final class ContainerSimulation {
    private static final List<Integer> CONTAINER_COUNTS = List.of(1, 1, 2, 3);
    private static final Duration LIVENESS_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
    private static final int DELETES_PER_STORE_CHECK = 8;

    /** Short, because a renewal of the epoch also empties the damage registry, and would hide a stale entry. */
    private static final Duration DAMAGE_CLEARING_TIMEOUT = Duration.ofSeconds(30);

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
    private final StoreMonitor monitor;
    private final RunContext run;
    private long fencedCreateCount;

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
        SimulatedBuckets buckets =
                SimulatedBuckets.drawLayout(simulation, environment, new RandomChoices(simulation.newRandom()));
        cluster = new SimulatedCluster(
                simulation,
                store,
                storeDecorator,
                choices.drawElement(CONTAINER_COUNTS),
                buckets,
                RandomConfig.drawConfig(choices, buckets.getMaxBucketCount()),
                history);
        monitor = new StoreMonitor(store.getBackingStore(), cluster.getLostObjects(), history, environment);
        run = new RunContext(simulation, scheduler, store, cluster, history, choices);
        router = new RequestRouter(run);
    }

    static Result runSeed(long seed) {
        return runSeed(seed, RandomFaults.SCHEDULE, UnaryOperator.identity());
    }

    /** Runs {@code seed}; {@code storeDecorator} wraps each node's store client, so that a test can break the store's contract. */
    static Result runSeed(long seed, FaultSchedule faults, UnaryOperator<ObjectStore> storeDecorator) {
        var simulation = new Simulation(seed, 5_000_000);
        var history = new History();
        simulation.run(environment ->
                new ContainerSimulation(simulation, environment, history, storeDecorator).runPhases(faults));
        return new Result(history, simulation.getFingerprint());
    }

    private void runPhases(FaultSchedule faults) {
        store.addObserver(monitor::observeRequest);
        store.addObserver(request -> {
            if (request.operation() == StoreRequest.Operation.DELETE
                    && choices.drawOneIn(
                            DELETES_PER_STORE_CHECK * cluster.getContainerIds().size())) {
                scheduler.start("store-check", () -> recordStoreCheck(false));
            }
        });
        var workload = new Workload(run, router);
        takeOverOnNewNode();
        workload.startClients();
        faults.injectFaults(run);
        if (!history.getEvents(History.LiveLogRetired.class).isEmpty()) {
            // An invariant has failed, and takeovers that wait for those chunks would exhaust the event limit.
            return;
        }
        // A takeover would hide an owner that the faults have left blocked, so half of the runs keep their owners.
        if (choices.drawOneIn(2)) {
            takeOverOnNewNode();
        } else {
            cluster.startNode();
        }
        CompletableFuture<Void> drained = workload.stopClients();
        long faultsEndMillis = simulation.getTimeMillis() + FaultSchedule.MAX_FAULT_MILLIS + 1000;
        boolean recovered = waitUntil(
                "answer all requests",
                () -> drained.isDone()
                        && simulation.getTimeMillis() > faultsEndMillis
                        && cluster.getUnansweredRequests().isEmpty());
        recordUnansweredRequests();
        if (recovered) {
            Futures.getCompleted(drained);
            waitUntil(
                    "clear all damage",
                    DAMAGE_CLEARING_TIMEOUT,
                    () -> cluster.getContainerIds().stream()
                            .map(containerId -> cluster.getAssignedInstance(containerId)
                                    .container()
                                    .getStatus()
                                    .damage())
                            .allMatch(Damage.NONE::equals));
            retryOnEachContainer("checkpoint", context -> context.callContainer(Container::checkpointNow));
            takeOverOnNewNode();
            readBackSegments(workload);
            var protection = new ProtectionClient(run, router);
            if (protection.isEnabled()) {
                verifyErasure(protection);
            }
            deleteSegments();
            cluster.getBuckets().restoreBucket();
            if (protection.isEnabled()) {
                awaitGracePeriods();
            }
            awaitCollection();
        }
        stopNodes();
        countRetriesAcrossEpochs();
    }

    private void takeOverOnNewNode() {
        Node node = cluster.startNode();
        cluster.getContainerIds().forEach(containerId -> takeOverWithoutFaults(containerId, node));
        scheduler.sleep(Duration.ofSeconds(2));
    }

    private void takeOverWithoutFaults(int containerId, Node node) {
        cluster.openInstance(cluster.assignInstance(containerId, node), TakeoverHint.NONE, true);
    }

    private void countRetriesAcrossEpochs() {
        Map<Payload, Long> epochs = new HashMap<>();
        for (Acknowledged append : history.getEvents(Acknowledged.class)) {
            Long previousEpoch = epochs.put(append.payload(), append.span().servingEpoch());
            history.countIf(
                    previousEpoch != null && previousEpoch < append.span().servingEpoch(),
                    RarePath.RETRY_ACKNOWLEDGED_BY_LATER_EPOCH);
        }
    }

    private void readBackSegments(Workload workload) {
        var reads = new ReadRequests(history, choices);
        retryOnEachContainer("read back all segments", context -> {
            context.callContainer(container -> container.setRetentionPaused(true));
            if (choices.drawOneIn(2)) {
                context.callContainer(Container::compactNow);
            }
            Set<Long> listedIds = new TreeSet<>();
            List<SegmentInfo> segments =
                    context.callContainer(container -> container.listSegments("", "", Limits.MAX_PAGE_SIZE));
            segments.forEach(info -> listedIds.add(context.recordInfo(info).segmentId()));
            Span span = context.finishSpan();
            history.getEvents(Response.class).stream()
                    .map(Response::segmentId)
                    .distinct()
                    .filter(segmentId -> SimulatedCluster.getContainerId(segmentId)
                            == context.getContainer().getStatus().containerId())
                    .filter(segmentId -> !listedIds.contains(segmentId))
                    .forEach(segmentId -> history.addEvent(new Absent(segmentId, span)));
            listedIds.forEach(segmentId -> reads.readRetainedBytes(context, segmentId));
            listedIds.forEach(segmentId -> reads.findAppendsByTime(context, segmentId));
            workload.drainPrefix(context, segments);
        });
    }

    /** An erasure is complete only if no zombie writes afterwards. It is not recorded, like {@link #deleteSegments}. */
    private void verifyErasure(ProtectionClient protection) {
        cluster.getBuckets().restoreBucket();
        waitUntil("zombies terminate", this::probeZombies);
        scheduler.sleep(Duration.ofSeconds(1));
        retryOnEachContainer("erase", context -> protection.eraseAndSearch(context, this::isCollectable));
    }

    private void awaitGracePeriods() {
        retryOnEachContainer("end all grace periods", context -> {
            context.callContainer(container -> container.setRetentionPaused(false));
            while (!context.callContainer(container -> container.getRemovals().listRecoverable("", 0))
                    .items()
                    .isEmpty()) {
                context.getScheduler().sleep(POLL_INTERVAL);
            }
        });
    }

    private void deleteSegments() {
        // Not recorded: the invariants treat the segments as complete up to the read-back.
        retryOnEachContainer(
                "delete all segments",
                context -> context.callContainer(container -> container.listSegments("", "", Limits.MAX_PAGE_SIZE))
                        .forEach(
                                info -> context.callContainer(container -> container.deleteSegment(info.segmentId()))));
    }

    /** Half of the runs rely on background work alone, and the others request collection and an audit. */
    private void awaitCollection() {
        if (choices.drawOneIn(2)) {
            store.addObserver(this::countFencedCreate);
            waitUntil("collect in the background", this::isStoreCollected);
        } else {
            // One audit is complete only if no zombie writes after its listing.
            waitUntil("zombies terminate", this::probeZombies);
            scheduler.sleep(Duration.ofSeconds(1));
            retryOnEachContainer("collect and audit", context -> {
                context.callContainer(Container::collectNow);
                context.callContainer(container -> container.auditNow(Format.FIRST_EPOCH));
            });
        }
        recordStoreCheck(true);
        findDataKeys().forEach(key -> history.addEvent(new DataRemained(key.format())));
    }

    /** The check reads a copy, so its result is outdated if a zombie has created a chunk meanwhile. */
    private boolean isStoreCollected() {
        long initialCreateCount = fencedCreateCount;
        return findDataKeys().isEmpty() && !checkStore().hasProblems() && fencedCreateCount == initialCreateCount;
    }

    private void countFencedCreate(StoreRequest request) {
        if (request.operation() == StoreRequest.Operation.CREATE
                && ChunkKey.parse(request.key())
                        .filter(key -> key.epoch() < cluster.getLatestEpoch(key.containerId()))
                        .isPresent()) {
            fencedCreateCount++;
        }
    }

    /** Sends each zombie a query, which must make it terminate. Returns true if there was no zombie. */
    private boolean probeZombies() {
        List<Instance> zombies = cluster.getLiveInstances().stream()
                .filter(instance -> !instance.equals(cluster.getAssignedInstance(instance.containerId())))
                .toList();
        for (Instance zombie : zombies) {
            scheduler.awaitCompletion(
                    router.sendToInstance(
                            zombie,
                            "probe",
                            context -> context.callContainer(container -> container.listSegments("", "", 1))),
                    POLL_INTERVAL);
        }
        return zombies.isEmpty();
    }

    private void stopNodes() {
        cluster.getLiveInstances().forEach(instance -> instance.container().close());
        scheduler.sleep(Duration.ofMinutes(2));
        recordUnansweredRequests();
        for (Node node : cluster.getNodes()) {
            history.addEvent(new NodeStopped(
                    node.process().getName(),
                    node.allocator().getLiveBufferCount(),
                    node.runtime().getAppendBudget().getUsedBytes()
                            + node.runtime().getTakeoverUsage().usedBytes(),
                    node.runtime().getStoreLoads().stream()
                            .mapToInt(load -> load.inFlightCount() + load.queuedCount())
                            .sum()));
        }
    }

    private void recordUnansweredRequests() {
        cluster.getUnansweredRequests().forEach(request -> history.addEvent(new RequestUnanswered(request)));
    }

    private void retryOnEachContainer(String name, Consumer<RequestContext> handler) {
        for (int containerId : cluster.getContainerIds()) {
            waitUntil(
                    name,
                    () -> RequestRouter.awaitResponse(
                                    scheduler, router.sendAction(containerId, name, handler), LIVENESS_TIMEOUT)
                            .isPresent());
        }
    }

    private boolean waitUntil(String step, BooleanSupplier condition) {
        return waitUntil(step, LIVENESS_TIMEOUT, condition);
    }

    /** Polls {@code condition}, and meanwhile replaces owners that were killed or fenced. Returns false on a timeout. */
    private boolean waitUntil(String step, Duration timeout, BooleanSupplier condition) {
        long deadlineMillis = simulation.getTimeMillis() + timeout.toMillis();
        // A takeover that waits for a lost object would exhaust the event limit before a longer timeout.
        long damageDeadlineMillis =
                simulation.getTimeMillis() + FaultSchedule.MAX_FAULT_MILLIS + DAMAGE_CLEARING_TIMEOUT.toMillis();
        while (!condition.getAsBoolean()) {
            if (simulation.getTimeMillis() >= deadlineMillis
                    || (simulation.getTimeMillis() >= damageDeadlineMillis && hasDamagedContainer())) {
                history.addEvent(new Stalled(step));
                return false;
            }
            for (int containerId : cluster.getContainerIds()) {
                if (!cluster.getAssignedInstance(containerId).isAlive()) {
                    takeOverWithoutFaults(containerId, cluster.getNodes().getLast());
                }
            }
            scheduler.sleep(POLL_INTERVAL);
        }
        return true;
    }

    private List<ChunkKey> findDataKeys() {
        return monitor.findDataKeys().stream().filter(this::isCollectable).toList();
    }

    private boolean isCollectable(ChunkKey key) {
        // The key of a permanent seal is never deleted, even if a fenced owner has filled it after a loss.
        return !cluster.getBuckets().isRetired(key.format())
                && !(cluster.getLostObjects().wasSealLost(key) && monitor.isPermanent(key.format()));
    }

    private boolean hasDamagedContainer() {
        return cluster.getLiveInstances().stream()
                .anyMatch(instance -> instance.container().getStatus().state() == ContainerStatus.State.DAMAGED);
    }

    private void recordStoreCheck(boolean settled) {
        history.addEvent(new StoreChecked(checkStore(), settled, simulation.getElapsedTime()));
    }

    /** Checks a copy of the store, which is what a crash of all nodes at this instant would leave. */
    private FsckReport checkStore() {
        var copy = new InMemoryObjectStore(simulation::getTimeMillis);
        copy.getObjects().putAll(store.getBackingStore().getObjects());
        cluster.getLostObjects().copyReportableObjects(copy);
        // A retired bucket is emptied. Its seals stay, because this check does not know the buckets.
        copy.getObjects()
                .entrySet()
                .removeIf(object ->
                        cluster.getBuckets().isRetired(object.getKey()) && !monitor.isPermanent(object.getKey()));
        while (true) {
            FsckReport report = new Fsck(copy, cluster.getClusterRecord(), environment, FsckOptions.FULL).run();
            // A chunk whose intent was in a lost last record proves that loss too.
            if (report.problems().stream()
                    .filter(problem -> problem.type() == Problem.Type.MISSING)
                    .flatMap(problem -> ChunkKey.parse(problem.subject()).stream())
                    .noneMatch(key -> cluster.getLostObjects().copyLostRecord(key, copy))) {
                return report;
            }
        }
    }
}
