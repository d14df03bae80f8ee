package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.runtime.Cancellable;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that an ensemble has applied fail while they wait for its disk, during the failover of a crashed owner. */
class FailedSlowWriteTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void failoverCompletesAfterWritesHaveTimedOut(long seed) {
        runCrash(
                seed,
                SimulatedZooKeeper.SESSION_TIMEOUT.plusSeconds(1),
                run -> run.getScheduler().sleep(SimulatedZooKeeper.SESSION_TIMEOUT.multipliedBy(3)));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void failoverCompletesAfterWritesHaveLostTheirConnections(long seed) {
        runCrash(seed, Duration.ofMillis(3_500), run -> {
            SimulatedZooKeeper zooKeeper = run.getCluster().getZooKeeper();
            for (int restartCount = 0; restartCount < 5; restartCount++) {
                run.getScheduler().sleep(Duration.ofSeconds(3));
                SimulatedZooKeeper.Snapshot snapshot = zooKeeper.takeSnapshot();
                zooKeeper.stopServer();
                zooKeeper.startServer(snapshot);
            }
        });
    }

    private static void runCrash(long seed, Duration syncDelay, Consumer<ClusterSimulation> injectFaults) {
        ClusterSimulation.runScript(seed, 3, run -> {
            SimulatedCluster cluster = run.getCluster();
            AssignmentObserver assignments = cluster.getAssignments();
            run.getScheduler().sleep(Duration.ofSeconds(10));
            String victim = run.getFirstSegmentOwner();
            cluster.getZooKeeper().setSyncDelay(syncDelay);
            Cancellable crash = run.crashNode(victim);

            injectFaults.accept(run);
            cluster.getZooKeeper().setSyncDelay(Duration.ZERO);
            run.getScheduler().sleep(Duration.ofSeconds(20));

            assertThat(assignments.getAssignment().getContainersList())
                    .allMatch(entry -> entry.getServing() && !victim.equals(assignments.getHost(entry.getOwner())));
            crash.cancel();
        });
    }
}
