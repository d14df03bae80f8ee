package io.epochstore.verifier.scenario;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.Operation;
import io.epochstore.localcluster.StoreSpec;
import io.epochstore.verifier.history.FaultKind;
import io.epochstore.verifier.history.HistoryFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * Injects the faults of {@link FaultScenario} into a cluster with three chunk buckets. If it also has three log buckets,
 * one of them is then lost together with all nodes, and replaced under load.
 */
public final class BucketScenario {
    private static final int FORMAT_BUCKET_COUNT = 2;
    private static final int MAX_LOG_BUCKET_COUNT = 3;
    private static final Duration DROPPED_PUTS_DURATION = Duration.ofSeconds(1);
    private static final Duration DEGRADED_DURATION = Duration.ofSeconds(10);

    private final ScenarioCluster cluster;
    private final long seed;
    /** By bucket index. */
    private final List<URI> endpoints;

    private BucketScenario(ScenarioCluster cluster, long seed) {
        this.cluster = cluster;
        this.seed = seed;
        this.endpoints = cluster.processes.getEmulatorEndpoints();
    }

    /** Runs the scenario with its files in {@code directory}, and returns the path of the history. */
    public static Path recordHistory(Path directory, long seed, int segmentCount, int logBucketCount, Duration duration)
            throws IOException, InterruptedException, ExecutionException {
        var store = new StoreSpec.Emulated("s3-standard", false, 0, false, FORMAT_BUCKET_COUNT, logBucketCount);
        try (var cluster =
                new ScenarioCluster(directory, store, FaultScenario.CLUSTER_SIZE, FaultScenario.CONTAINER_COUNT)) {
            return cluster.recordHistory(
                    seed,
                    segmentCount,
                    (client, history) -> new BucketScenario(cluster, seed).runSteps(client, history, duration));
        }
    }

    private void runSteps(EpochstoreClient client, HistoryFile history, Duration duration)
            throws InterruptedException, ExecutionException {
        // The added chunk bucket shares the faults of the last bucket, as if they were in one zone.
        cluster.addBuckets(List.of(endpoints.getLast()), "add");
        FaultScenario.createSteps(cluster, seed, duration).run(client, history);
        if (endpoints.size() < FORMAT_BUCKET_COUNT + MAX_LOG_BUCKET_COUNT) {
            return;
        }
        awaitContainers(client);
        long startMicros = history.getTimeMicros();
        int lostIndex = getLogBucketIndex(0);
        loseLogBucket(lostIndex);
        history.addFault(FaultKind.LOG_BUCKET_LOSS, "bucket " + lostIndex, startMicros);
        awaitContainers(client);
        Thread.sleep(DEGRADED_DURATION);
        cluster.replaceLogBucket(lostIndex, endpoints.get(lostIndex));
    }

    /**
     * Leaves one copy of the last acknowledged log chunks, and none of the later ones, which an owner must therefore not
     * have acknowledged. The lost bucket is empty for an even seed, and unreachable for an odd one.
     */
    private void loseLogBucket(int lostIndex) throws InterruptedException {
        try (var lost = new EmulatorClient(endpoints.get(lostIndex));
                var second = new EmulatorClient(endpoints.get(getLogBucketIndex(1)));
                var third = new EmulatorClient(endpoints.get(getLogBucketIndex(2)))) {
            dropLogPuts(second);
            dropLogPuts(third);
            cluster.processes.killNodes();
            second.clearFaults();
            third.clearFaults();
            if (seed % 2 == 0) {
                cluster.deleteAllObjects(lostIndex);
            } else {
                // The pattern excludes the keys of the added buckets on this emulator.
                lost.addFault(FaultRule.of(new FaultAction.Drop()).withKeyPattern("^(cluster|c?probe/|c\\d)"));
            }
        }
        cluster.processes.startNodes();
    }

    private static void dropLogPuts(EmulatorClient emulator) throws InterruptedException {
        long faultId = emulator.addFault(FaultRule.of(new FaultAction.Drop())
                .withOperations(Operation.PUT)
                .withKeyPattern("/log/"));
        ScenarioCluster.awaitStep("a dropped log PUT", () -> emulator.getMatchCount(faultId) > 0);
        Thread.sleep(DROPPED_PUTS_DURATION);
    }

    /** A complete listing waits for every container. */
    private static void awaitContainers(EpochstoreClient client) {
        checkState(!client.listSegments("").toList().isEmpty(), "the cluster has no segments");
    }

    private int getLogBucketIndex(int offset) {
        return FORMAT_BUCKET_COUNT + Math.floorMod(seed + offset, MAX_LOG_BUCKET_COUNT);
    }
}
