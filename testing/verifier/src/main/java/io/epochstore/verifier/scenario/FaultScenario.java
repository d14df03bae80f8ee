package io.epochstore.verifier.scenario;

import com.google.common.collect.Iterators;
import io.epochstore.client.AdminClient;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.Operation;
import io.epochstore.harness.task.Tasks;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.localcluster.LocalZooKeeper;
import io.epochstore.verifier.history.FaultKind;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.recorder.Features;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Records a workload while node, coordination and store faults overlap with each other and with maintenance. */
public final class FaultScenario {
    static final int CLUSTER_SIZE = 3;
    static final int CONTAINER_COUNT = 4;
    /** Each group injects one fault at a time, in shuffled rounds. */
    private static final List<List<FaultKind>> FAULT_GROUPS = List.of(
            List.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.PARTITION, FaultKind.RESTART),
            List.of(
                    FaultKind.MOVE,
                    FaultKind.MOVE,
                    FaultKind.MOVE,
                    FaultKind.MOVE,
                    FaultKind.ZOOKEEPER_OUTAGE,
                    FaultKind.ZOOKEEPER_DATA_LOSS),
            List.copyOf(EnumSet.range(FaultKind.STORE_ERRORS, FaultKind.STORE_CORRUPT_READS)));

    /** With several buckets, these faults affect all nodes, and one bucket after another. */
    private static final List<FaultKind> BUCKET_FAULTS =
            List.copyOf(EnumSet.range(FaultKind.BUCKET_ERRORS, FaultKind.BUCKET_SLOWDOWN));

    private final LocalCluster cluster;
    private final Iterator<URI> storeFaultEndpoints;
    private final Iterator<URI> bucketFaultEndpoints;
    private final AdminClient admin;
    private final HistoryFile history;

    private FaultScenario(LocalCluster cluster, AdminClient admin, HistoryFile history) {
        this.cluster = cluster;
        this.storeFaultEndpoints = Iterators.cycle(cluster.getEmulatorEndpoints());
        this.bucketFaultEndpoints =
                Iterators.cycle(cluster.getEmulatorEndpoints().reversed());
        this.admin = admin;
        this.history = history;
    }

    /** Runs the scenario on one bucket with its files in {@code directory}, and returns the path of the history. */
    public static Path recordHistory(Path directory, long seed, int segmentCount, Duration duration, Features features)
            throws IOException, InterruptedException, ExecutionException {
        try (var cluster = new ScenarioCluster(directory, ScenarioCluster.EMULATOR, CLUSTER_SIZE, CONTAINER_COUNT)) {
            cluster.setFeatures(features);
            return cluster.recordHistory(seed, segmentCount, createSteps(cluster, seed, duration));
        }
    }

    static ScenarioCluster.Steps createSteps(ScenarioCluster cluster, long seed, Duration duration) {
        return (client, history) ->
                new FaultScenario(cluster.processes, client.getAdmin(), history).injectFaults(seed, duration);
    }

    private void injectFaults(long seed, Duration duration) throws InterruptedException, ExecutionException {
        long endMicros = history.getTimeMicros() + TimeUnit.MICROSECONDS.convert(duration);
        List<List<FaultKind>> groups = new ArrayList<>(FAULT_GROUPS);
        if (cluster.getEmulatorEndpoints().size() > 1) {
            groups.add(BUCKET_FAULTS);
        }
        Tasks.runForEach(groups, groups.size(), group -> {
            var random = new SplittableRandom(seed * groups.size() + groups.indexOf(group));
            List<FaultKind> round = new ArrayList<>();
            while (history.getTimeMicros() < endMicros) {
                if (round.isEmpty()) {
                    round.addAll(group);
                    Collections.shuffle(round, random);
                }
                Thread.sleep(random.nextInt(1000, 4000));
                FaultKind kind = round.removeLast();
                LocalNode node = chooseNode(random);
                long startMicros = history.getTimeMicros();
                startMaintenance(random);
                injectFault(kind, node, random);
                history.addFault(kind, node.getAddress(), startMicros);
            }
        });
    }

    private void injectFault(FaultKind kind, LocalNode node, RandomGenerator random) throws InterruptedException {
        Duration duration = Duration.ofMillis(random.nextInt(1000, 6000));
        LocalZooKeeper zooKeeper = cluster.getZooKeeper();
        List<String> nodeIds = List.of(node.getId());
        switch (kind) {
            case KILL -> applyFault(node::kill, duration.dividedBy(4), node::start);
            case RESTART -> applyFault(node::stop, Duration.ZERO, node::start);
            case PAUSE -> applyFault(node::pause, duration, node::resume);
            case PARTITION -> applyFault(node::isolateFromPeers, duration, node::reconnectToPeers);
            case MOVE -> moveContainers(random);
            case ZOOKEEPER_OUTAGE -> applyFault(zooKeeper::kill, duration, zooKeeper::restart);
            case ZOOKEEPER_DATA_LOSS -> zooKeeper.restartEmpty();
            case STORE_ERRORS ->
                applyRule(FaultRule.of(new FaultAction.Fail(503)).withFraction(0.2), duration);
            case STORE_LOST_RESPONSES ->
                applyRule(FaultRule.of(new FaultAction.LoseResponse()).withFraction(0.2), duration);
            case STORE_UNREACHABLE ->
                applyRule(FaultRule.of(new FaultAction.Drop()).withClients(nodeIds), duration);
            case STORE_LATE_WRITES ->
                applyRule(
                        FaultRule.of(new FaultAction.Hold())
                                .withClients(nodeIds)
                                .withOperations(Operation.PUT, Operation.DELETE)
                                .withFraction(0.3),
                        duration);
            case STORE_SHORT_READS ->
                applyRule(FaultRule.of(new FaultAction.ShortRead()).withFraction(0.2), duration);
            case STORE_CORRUPT_READS ->
                applyRule(
                        FaultRule.of(new FaultAction.CorruptRead())
                                .withKeyPattern("/E\\d")
                                .withFraction(0.02),
                        duration);
            case BUCKET_ERRORS -> failNextBucket(new FaultAction.Fail(500), duration);
            case BUCKET_UNREACHABLE -> failNextBucket(new FaultAction.Drop(), duration);
            case BUCKET_LATE_REQUESTS -> failNextBucket(new FaultAction.Hold(), duration);
            case BUCKET_SLOWDOWN -> failNextBucket(new FaultAction.SlowDown(20), duration);
            default -> throw new IllegalArgumentException(kind + " belongs to another scenario");
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A concurrent fault may fail or delay the move.
    private void moveContainers(RandomGenerator random) throws InterruptedException {
        for (int count = 0; count < CONTAINER_COUNT; count++) {
            admin.moveContainer(
                    random.nextInt(CONTAINER_COUNT), chooseNode(random).getId());
            Thread.sleep(random.nextInt(500));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The next fault is meant to interrupt the task.
    private void startMaintenance(RandomGenerator random) {
        int containerId = random.nextInt(CONTAINER_COUNT);
        switch (random.nextInt(3)) {
            case 0 -> admin.compactContainer(containerId);
            case 1 -> admin.collectContainer(containerId);
            default -> admin.auditContainer(containerId, 0);
        }
    }

    private LocalNode chooseNode(RandomGenerator random) {
        return cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
    }

    private void applyRule(FaultRule rule, Duration duration) throws InterruptedException {
        applyRule(storeFaultEndpoints.next(), rule, duration);
    }

    private static void applyRule(URI endpoint, FaultRule rule, Duration duration) throws InterruptedException {
        try (var emulator = new EmulatorClient(endpoint)) {
            long faultId = emulator.addFault(rule);
            Thread.sleep(duration);
            emulator.removeFault(faultId);
        }
    }

    private void failNextBucket(FaultAction action, Duration duration) throws InterruptedException {
        applyRule(bucketFaultEndpoints.next(), FaultRule.of(action), duration);
    }

    private static void applyFault(Runnable injection, Duration duration, Runnable recovery)
            throws InterruptedException {
        injection.run();
        Thread.sleep(duration);
        recovery.run();
    }
}
