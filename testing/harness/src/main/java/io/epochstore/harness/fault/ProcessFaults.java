package io.epochstore.harness.fault;

import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.Operation;
import io.epochstore.harness.store.Emulators;
import io.epochstore.harness.task.TaskGroup;
import io.epochstore.harness.task.Tasks;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Fault;
import io.epochstore.harness.workload.Seeds;
import io.epochstore.harness.workload.Workload;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.protocol.v1.Route;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The faults that need control of the processes of a {@link LocalCluster}. */
final class ProcessFaults {
    private static final Duration HOLD_BEFORE_KILL = Duration.ofSeconds(1);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration ROUTE_POLL_INTERVAL = Duration.ofMillis(10);
    /** A successor is killed at a random time up to about one takeover after its assignment. */
    private static final int MAX_KILL_DELAY_MILLIS = 600;

    private static final double SLOWDOWN_PERIOD_SECONDS = 1;

    /** The periods are random, so that none of a node's timers stays in phase with them. */
    private static final double MEAN_CPU_STEAL_PERIOD_SECONDS = 0.1;

    private final FaultContext context;
    private final LocalCluster cluster;
    private final TargetSelector targets;
    private final FaultLog log;
    private final TaskGroup tasks;

    ProcessFaults(FaultContext context, LocalCluster cluster, TargetSelector targets, FaultLog log, TaskGroup tasks) {
        this.context = context;
        this.cluster = cluster;
        this.targets = targets;
        this.log = log;
        this.tasks = tasks;
    }

    void injectFault(Fault fault) throws InterruptedException, ExecutionException {
        switch (fault.type()) {
            case KILL -> startOnNodes(fault, node -> runFault(fault, node, node::kill, node::start));
            case PAUSE -> startOnNodes(fault, node -> runFault(fault, node, node::pause, node::resume));
            case NODE_SLOWDOWN -> startOnNodes(fault, node -> slowDownNode(fault, node, () -> SLOWDOWN_PERIOD_SECONDS));
            case UNEVEN_NODES -> throttleNodes(fault);
            case ISOLATE_FROM_PEERS ->
                startOnNodes(fault, node -> runFault(fault, node, node::isolateFromPeers, node::reconnectToPeers));
            case ZONE_OUTAGE -> isolateZones(fault);
            case ISOLATE_FROM_STORE -> startOnNodes(fault, node -> isolateFromStore(fault, node));
            case KILL_WITH_DELAYED_WRITES -> startOnNodes(fault, node -> killWithDelayedWrites(fault, node));
            case KILL_DURING_TAKEOVER -> killDuringTakeover(fault);
            case ROLLING_RESTART -> restartNodes(fault);
            case COORDINATOR_OUTAGE -> stopCoordinator(fault);
            default -> throw new IllegalArgumentException(fault.type() + " does not act on a process");
        }
    }

    private void startOnNodes(Fault fault, Tasks.Action<LocalNode> action) throws InterruptedException {
        Set<String> chosenIds = new HashSet<>();
        for (int index = 0; index < fault.countTargets(); index++) {
            targets.reserveNode(fault, id -> !chosenIds.contains(id)).ifPresent(nodeId -> {
                chosenIds.add(nodeId);
                startOnReservedNode(fault, nodeId, action);
            });
        }
    }

    private void startOnReservedNode(Fault fault, String nodeId, Tasks.Action<LocalNode> action) {
        tasks.startTask(fault.type() + " of " + nodeId, () -> {
            action.run(findNode(nodeId));
            targets.releaseNode(nodeId);
        });
    }

    private void runFault(Fault fault, LocalNode node, Runnable inject, Runnable undo) throws InterruptedException {
        try (var _ = startFault(fault, node)) {
            inject.run();
            context.sleepForDuration(fault);
            undo.run();
        }
    }

    /** Stops {@code node} for the first {@code fraction} of each period of {@code fault}. */
    private void slowDownNode(Fault fault, LocalNode node, DoubleSupplier periodsSeconds) throws InterruptedException {
        try (var _ = startFault(fault, node)) {
            long startMicros = RunClock.readMicros();
            double elapsedSeconds = 0;
            while (elapsedSeconds < fault.durationSeconds() && !context.isWindowOver()) {
                double periodSeconds = periodsSeconds.getAsDouble();
                node.pause();
                RunClock.sleepUntil(startMicros + RunClock.toMicros(elapsedSeconds + fault.fraction() * periodSeconds));
                node.resume();
                elapsedSeconds += periodSeconds;
                RunClock.sleepUntil(startMicros + RunClock.toMicros(elapsedSeconds));
            }
        }
    }

    /** Limits every node's link to the store, and takes {@code fraction} of that link and of the CPU time from some nodes. */
    private void throttleNodes(Fault fault) throws InterruptedException {
        try (var _ = limitBandwidth(cluster.getNodes(), fault.multiplier())) {
            startOnNodes(fault, node -> {
                try (var _ = limitBandwidth(List.of(node), (1 - fault.fraction()) * fault.multiplier())) {
                    RandomGenerator random =
                            Seeds.createRandom(context.workload().seed(), node.getId());
                    slowDownNode(fault, node, () -> random.nextDouble(0.5, 1.5) * MEAN_CPU_STEAL_PERIOD_SECONDS);
                }
            });
            context.sleepForDuration(fault);
        }
    }

    /** Limits each direction of the link of each of {@code nodes} to {@code multiplier} times a node's mean append rate. */
    private Emulators.InstalledRules limitBandwidth(List<LocalNode> nodes, double multiplier) {
        Workload workload = context.workload();
        double bytesPerSecond = multiplier * workload.rateMBps() * Workload.BYTES_PER_MB / workload.nodes();
        FaultRule limit =
                FaultRule.of(new FaultAction.LimitBandwidth(Math.max(1, bytesPerSecond / workload.buckets())));
        return context.emulators()
                .installRules(nodes.stream()
                        .map(node -> limit.withClients(List.of(node.getId())))
                        .flatMap(rule -> Stream.of(Operation.PUT, Operation.GET).map(rule::withOperations))
                        .toList());
    }

    private void isolateFromStore(Fault fault, LocalNode node) throws InterruptedException {
        try (var _ = startFault(fault, node);
                var _ = dropStoreRequests(node)) {
            context.sleepForDuration(fault);
        }
    }

    /** Successive outages of a workload act on successive zones. A node that has another fault keeps that one. */
    private void isolateZones(Fault fault) throws InterruptedException {
        Workload workload = context.workload();
        long firstZone = workload.seed() + workload.faults().indexOf(fault);
        IntPredicate isAffected =
                index -> Math.floorMod(workload.getZone(index) - firstZone, workload.zones()) < fault.countTargets();
        for (int index = 0; index < cluster.getNodes().size(); index++) {
            String nodeId = cluster.getNodes().get(index).getId();
            if (isAffected.test(index) && targets.tryReserveNode(nodeId)) {
                startOnReservedNode(fault, nodeId, node -> isolateFromAll(fault, node));
            }
        }
        List<Integer> logBuckets = context.emulators().listBuckets(/* log= */ true);
        List<Integer> affectedBuckets = IntStream.range(0, logBuckets.size())
                .filter(isAffected)
                .mapToObj(logBuckets::get)
                .toList();
        try (var _ = context.emulators().installRules(List.of(FaultRule.of(new FaultAction.Drop())), affectedBuckets)) {
            context.sleepForDuration(fault);
        }
    }

    private void isolateFromAll(Fault fault, LocalNode node) throws InterruptedException {
        try (var _ = startFault(fault, node)) {
            // The proxies come first, since each emulator takes a request.
            node.isolateFromPeersAndClients();
            try (var _ = dropStoreRequests(node)) {
                context.sleepForDuration(fault);
            }
            node.reconnectToPeersAndClients();
        }
    }

    private Emulators.InstalledRules dropStoreRequests(LocalNode node) {
        return context.emulators()
                .installRules(List.of(FaultRule.of(new FaultAction.Drop()).withClients(List.of(node.getId()))));
    }

    private void killWithDelayedWrites(Fault fault, LocalNode node) throws InterruptedException {
        FaultRule hold = FaultRule.of(new FaultAction.Hold())
                .withClients(List.of(node.getId()))
                .withOperations(Operation.PUT, Operation.DELETE);
        Emulators.InstalledRules heldWrites = context.emulators().installRules(List.of(hold));
        Thread.sleep(HOLD_BEFORE_KILL);
        runFault(fault, node, node::kill, () -> {
            heldWrites.close();
            node.start();
        });
    }

    private void killDuringTakeover(Fault fault) throws InterruptedException, ExecutionException {
        Optional<String> firstOwner = targets.reserveNode(
                fault, id -> !context.monitor().getContainerIds(id).isEmpty());
        if (firstOwner.isEmpty()) {
            return;
        }
        int containerId = targets.selectContainer(fault, context.monitor().getContainerIds(firstOwner.get()))
                .orElse(0);
        Tasks.Action<LocalNode> kill = node -> runFault(fault, node, node::kill, node::start);
        // Without a log chunk no successor can acknowledge, however far its takeover has progressed.
        FaultRule dropLaterLogs = FaultRule.of(new FaultAction.Drop())
                .withOperations(Operation.PUT)
                .withKeyPattern("(^|/)c%d/E(?!%d/)\\d+/log/"
                        .formatted(containerId, context.monitor().getEpochs().get(containerId)));
        RandomGenerator random = Seeds.createRandom(context.workload().seed(), fault.toString());
        try (var _ = context.emulators().installRules(List.of(dropLaterLogs))) {
            startOnReservedNode(fault, firstOwner.get(), kill);
            for (int index = 0; index < fault.count(); index++) {
                Optional<String> successor = reserveAssignee(containerId);
                if (successor.isPresent()) {
                    Thread.sleep(context.emulators().isEmpty() ? 0 : random.nextInt(MAX_KILL_DELAY_MILLIS));
                    startOnReservedNode(fault, successor.get(), kill);
                    Tasks.waitUntil(
                            EXIT_TIMEOUT, () -> !findNode(successor.get()).isAlive());
                }
            }
        }
    }

    /** Waits until {@code containerId} is assigned to a node that no fault has reserved, and reserves that node. */
    private Optional<String> reserveAssignee(int containerId) throws InterruptedException, ExecutionException {
        while (!context.isWindowOver()) {
            for (Route route : context.admin().getTopology().get().getRoutesList()) {
                if (route.getContainerId() == containerId && targets.tryReserveNode(route.getNodeId())) {
                    return Optional.of(route.getNodeId());
                }
            }
            Thread.sleep(ROUTE_POLL_INTERVAL);
        }
        return Optional.empty();
    }

    /** Restarts one node at a time, and none again before all others. */
    private void restartNodes(Fault fault) throws InterruptedException {
        Set<String> restartedIds = new HashSet<>();
        for (int index = 0; index < fault.countTargets() && context.awaitStep(fault, index); index++) {
            if (restartedIds.size() == cluster.getNodes().size()) {
                restartedIds.clear();
            }
            Optional<String> nodeId = targets.reserveNode(fault, id -> !restartedIds.contains(id));
            if (nodeId.isPresent()) {
                LocalNode node = findNode(nodeId.get());
                try (var _ = startFault(fault, node)) {
                    node.stop();
                    node.start();
                }
                restartedIds.add(node.getId());
                targets.releaseNode(node.getId());
            }
        }
    }

    /** Names no container: owners must keep serving, so the outage stays in the steady-state figures. */
    private void stopCoordinator(Fault fault) throws InterruptedException {
        try (var _ = log.startFault(fault.type(), "ZooKeeper", List.of())) {
            cluster.getZooKeeper().kill();
            context.sleepForDuration(fault);
            cluster.getZooKeeper().restart();
        }
    }

    /** Polls the node first, because a process's takeover reports are lost when it exits. */
    private FaultLog.ActiveFault startFault(Fault fault, LocalNode node) throws InterruptedException {
        context.monitor().pollNode(node.getId());
        return log.startFault(fault.type(), node.getId(), context.monitor().getContainerIds(node.getId()));
    }

    private LocalNode findNode(String nodeId) {
        return cluster.getNodes().stream()
                .filter(node -> node.getId().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }
}
