package io.epochstore.verifier.scenario;

import static io.epochstore.verifier.scenario.ScenarioCluster.awaitStep;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.protocol.v1.ContainerReport;
import io.epochstore.verifier.clock.ClockAgent;
import io.epochstore.verifier.clock.ClockOffsets;
import io.epochstore.verifier.history.FaultKind;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.recorder.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/**
 * Records a workload under the faults that could make retention remove bytes early: one wrong clock at a time, machine
 * suspensions, and the loss of ZooKeeper's data while retention is paused. There is one node, so no failover hides a fault.
 */
public final class RetentionScenario {
    private static final Duration CLOCK_ERROR = Duration.ofHours(3);
    private static final Duration SUSPENSION = Recorder.LONG_MAX_AGE.minusSeconds(10);
    private static final Duration EPOCH_END_DELAY = Duration.ofSeconds(3);
    /** Two runs of the retention job. */
    private static final Duration OBSERVATION = Duration.ofSeconds(11);

    private final ScenarioCluster cluster;
    private final StoreProxy proxy;
    private final ClockOffsets nodeClocks;
    private final EpochstoreClient client;
    private final HistoryFile history;
    private final LocalNode node;

    private RetentionScenario(
            ScenarioCluster cluster,
            StoreProxy proxy,
            ClockOffsets nodeClocks,
            EpochstoreClient client,
            HistoryFile history) {
        this.cluster = cluster;
        this.proxy = proxy;
        this.nodeClocks = nodeClocks;
        this.client = client;
        this.history = history;
        this.node = cluster.processes.getNodes().getFirst();
    }

    /** Runs the scenario with its files in {@code directory}, and returns the path of the history. */
    public static Path recordHistory(Path directory, long seed)
            throws IOException, InterruptedException, ExecutionException {
        try (var cluster = new ScenarioCluster(directory, ScenarioCluster.EMULATOR, 1, 1);
                StoreProxy proxy = cluster.startStoreProxy()) {
            Path offsetsPath = directory.toAbsolutePath().resolve("clock-offsets");
            var nodeClocks = new ClockOffsets(offsetsPath);
            cluster.processes.setNodeJvmOptions(ClockAgent.createJvmOptions(offsetsPath));
            return cluster.recordHistory(
                    seed,
                    Recorder.ROLE_COUNT,
                    (client, history) -> new RetentionScenario(cluster, proxy, nodeClocks, client, history).runSteps());
        }
    }

    private void runSteps() throws InterruptedException, ExecutionException {
        Thread.sleep(OBSERVATION);
        stepClock(FaultKind.NODE_CLOCK_STEP, nodeClocks::setWallClockError, CLOCK_ERROR);
        stepClock(FaultKind.NODE_CLOCK_STEP, nodeClocks::setWallClockError, CLOCK_ERROR.negated());
        stepClock(FaultKind.STORE_CLOCK_STEP, proxy::setClockError, CLOCK_ERROR.negated());
        suspendMachine(Duration.ZERO);
        suspendMachine(SUSPENSION.negated());
        loseZooKeeperDataWhilePaused();
        stepClock(FaultKind.STORE_CLOCK_STEP, proxy::setClockError, CLOCK_ERROR);
        awaitExpiry();
    }

    /** One epoch observes the step, and the next one starts with the wrong clock and observes its correction. */
    private void stepClock(FaultKind kind, Consumer<Duration> clock, Duration error) throws InterruptedException {
        long startMicros = history.getTimeMicros();
        clock.accept(error);
        awaitStep("retention to pause after " + kind + " by " + error, this::isRetentionPaused);
        Thread.sleep(OBSERVATION);
        node.kill();
        node.start();
        Thread.sleep(OBSERVATION);
        clock.accept(Duration.ZERO);
        history.addFault(kind, node.getAddress(), startMicros);
        awaitStep("retention to resume after " + kind + " by " + error, () -> !isRetentionPaused());
        Thread.sleep(OBSERVATION);
    }

    /** After the suspension the owner can commit to its log, but its epoch ends before it can publish any metadata. */
    private void suspendMachine(Duration wallClockErrorAtResume) throws InterruptedException {
        long startMicros = history.getTimeMicros();
        node.pause();
        // The signal is asynchronous, so the pause is longer than the time that the monotonic clock loses.
        Thread.sleep(SUSPENSION.plusMillis(200));
        nodeClocks.rewindMonotonicClock(SUSPENSION);
        nodeClocks.setWallClockError(wallClockErrorAtResume);
        proxy.blockRequests(node.getId(), "journal");
        // Until its first response, the owner cannot learn the time from the store.
        proxy.setResponseDelay(EPOCH_END_DELAY.dividedBy(2));
        node.resume();
        history.addFault(FaultKind.CLUSTER_SUSPENSION, node.getAddress(), startMicros);
        Thread.sleep(EPOCH_END_DELAY);
        node.kill();
        proxy.unblockRequests("journal");
        proxy.setResponseDelay(Duration.ZERO);
        nodeClocks.setWallClockError(Duration.ZERO);
        node.start();
        Thread.sleep(OBSERVATION.multipliedBy(2));
    }

    private void loseZooKeeperDataWhilePaused() throws InterruptedException, ExecutionException {
        client.getAdmin().setRetentionPaused(true).get();
        long startMicros = history.getTimeMicros();
        awaitStep("retention to pause on request", this::isRetentionPaused);
        Thread.sleep(OBSERVATION.dividedBy(2));
        Thread.sleep(OBSERVATION);
        cluster.restartWithEmptyZooKeeper();
        Thread.sleep(OBSERVATION.multipliedBy(2));
        history.addFault(FaultKind.RETENTION_PAUSE, node.getAddress(), startMicros);
        client.getAdmin().setRetentionPaused(false).get();
    }

    /** Waits until age retention has removed every byte that exists now, which shows that no fault has stopped it. */
    private void awaitExpiry() throws InterruptedException {
        for (SegmentInfo segment : client.listSegments("").toList()) {
            if (segment.retention().maxAgeMillis() > 0) {
                awaitStep(
                        "the expiry of " + segment,
                        () -> client.getSegmentInfo(segment.segmentId()).join().startOffset() >= segment.length());
            }
        }
    }

    private boolean isRetentionPaused() {
        return client.getAdmin().getNodeStatus(node.getAddress()).join().getContainersList().stream()
                .anyMatch(ContainerReport::getRetentionPaused);
    }
}
