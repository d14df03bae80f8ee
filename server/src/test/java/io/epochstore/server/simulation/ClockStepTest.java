package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.RetentionPolicy;
import io.epochstore.core.format.layout.ClockRecords;
import io.epochstore.protocol.Routing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClockStepTest {
    private static final Duration MAX_AGE = Duration.ofMinutes(2);
    private static final Duration CLOCK_STEP = Duration.ofDays(1);

    @Test
    void stepThatAllClocksShareExpiresNothingOnNodeThatHadNoContainer() {
        List<Long> startOffsets = new ArrayList<>();
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            List<String> hosts = new ArrayList<>(cluster.getNodeHosts());
            // The last node joins when no other has two containers, so it gets none.
            do {
                hosts.add("added-" + hosts.size());
                cluster.startNode(hosts.getLast(), hosts.getLast());
                run.getScheduler().sleep(Duration.ofSeconds(15));
            } while (hosts.size() <= cluster.getRecord().containerCount());
            String idleHost = hosts.getLast();
            // The history that it received at its join protects only the first MAX_AGE.
            run.getScheduler().sleep(MAX_AGE);
            long segmentId = run.getWorkload().getFirstSegmentId();
            int containerId = Routing.getContainerOfSegment(segmentId);
            appendExpiringBytes(run, segmentId, MAX_AGE);
            AssignmentObserver assignments = cluster.getAssignments();
            assertThat(assignments.getAssignment().getContainersList())
                    .extracting(entry -> assignments.getHost(entry.getOwner()))
                    .doesNotContain(idleHost);

            hosts.forEach(host -> cluster.getNode(host).getEndpoint().process().setClockSkew(CLOCK_STEP));
            cluster.getStore().setClockSkew(CLOCK_STEP);

            run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                scheduler.await(client.getAdmin().moveContainer(containerId, idleHost));
                for (int round = 0; round < 2; round++) {
                    scheduler.sleep(MAX_AGE.minusSeconds(20));
                    startOffsets.add(
                            scheduler.await(client.getSegmentInfo(segmentId)).startOffset());
                }
            }));
        });

        assertThat(startOffsets).as("before and after the maximum age").containsExactly(0L, 100L);
    }

    @Test
    void stepThatAllClocksShareExpiresNothingAfterEveryNodeHasRestartedTwice() {
        List<Long> startOffsets = new ArrayList<>();
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            List<String> hosts = new ArrayList<>(cluster.getNodeHosts());
            long segmentId = run.getWorkload().getFirstSegmentId();
            Duration restartInterval = Duration.ofSeconds(15);
            int restartCount = 2 * hosts.size();
            appendExpiringBytes(run, segmentId, MAX_AGE.plus(restartInterval.multipliedBy(restartCount)));
            hosts.forEach(host -> cluster.getNode(host).getEndpoint().process().setClockSkew(CLOCK_STEP));
            cluster.getStore().setClockSkew(CLOCK_STEP);

            for (int index = 0; index < restartCount; index++) {
                String host = hosts.get(index % hosts.size());
                cluster.getNode(host).kill();
                // Only a member can then supply the history.
                cluster.getStore()
                        .getBackingStore()
                        .getObjects()
                        .keySet()
                        .removeIf(key -> key.startsWith(ClockRecords.KEY_PREFIX));
                cluster.startNode(host, host).getEndpoint().process().setClockSkew(CLOCK_STEP);
                run.getScheduler().sleep(restartInterval);
            }

            run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                for (int round = 0; round < 2; round++) {
                    scheduler.sleep(MAX_AGE.minusSeconds(20));
                    startOffsets.add(
                            scheduler.await(client.getSegmentInfo(segmentId)).startOffset());
                }
            }));
        });

        assertThat(startOffsets).as("before and after the maximum age").containsExactly(0L, 100L);
    }

    /** The time before the first restart counts as age, and that in which no node ran does not. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stepThatAllClocksShareExpiresNothingAfterTwoRestartsOfAllNodes(boolean nodesSeeStep) {
        List<Long> startOffsets = new ArrayList<>();
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            List<String> hosts = new ArrayList<>(cluster.getNodeHosts());
            long segmentId = run.getWorkload().getFirstSegmentId();
            appendExpiringBytes(run, segmentId, Duration.ofMinutes(7));
            Duration uptime = Duration.ofSeconds(130);
            if (nodesSeeStep) {
                hosts.forEach(
                        host -> cluster.getNode(host).getEndpoint().process().setClockSkew(CLOCK_STEP));
                cluster.getStore().setClockSkew(CLOCK_STEP);
            }

            for (int restartCount = 0; restartCount < 2; restartCount++) {
                run.getScheduler().sleep(uptime);
                hosts.forEach(host -> cluster.getNode(host).kill());
                cluster.getStore().setClockSkew(CLOCK_STEP);
                hosts.forEach(host ->
                        cluster.startNode(host, host).getEndpoint().process().setClockSkew(CLOCK_STEP));
            }

            run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                for (int round = 0; round < 2; round++) {
                    scheduler.sleep(Duration.ofSeconds(150));
                    startOffsets.add(
                            scheduler.await(client.getSegmentInfo(segmentId)).startOffset());
                }
            }));
        });

        assertThat(startOffsets).as("after 410 s and 560 s").containsExactly(0L, 100L);
    }

    @Test
    void stepThatAllClocksShareExpiresNothingAtAStartWithoutAClockRecord() {
        List<Long> startOffsets = new ArrayList<>();
        ClusterSimulation.runScript(0, 2, run -> {
            SimulatedCluster cluster = run.getCluster();
            List<String> hosts = new ArrayList<>(cluster.getNodeHosts());
            long segmentId = run.getWorkload().getFirstSegmentId();
            appendExpiringBytes(run, segmentId, MAX_AGE);

            hosts.forEach(host -> cluster.getNode(host).kill());
            run.getScheduler().sleep(Duration.ofSeconds(1));
            cluster.getStore()
                    .getBackingStore()
                    .getObjects()
                    .keySet()
                    .removeIf(key -> key.startsWith(ClockRecords.KEY_PREFIX));
            cluster.getStore().setClockSkew(CLOCK_STEP);
            hosts.forEach(host ->
                    cluster.startNode(host, host).getEndpoint().process().setClockSkew(CLOCK_STEP));

            run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                for (int round = 0; round < 2; round++) {
                    scheduler.sleep(MAX_AGE.minusSeconds(20));
                    startOffsets.add(
                            scheduler.await(client.getSegmentInfo(segmentId)).startOffset());
                }
            }));
        });

        assertThat(startOffsets).as("before and after the maximum age").containsExactly(0L, 100L);
    }

    private static void appendExpiringBytes(ClusterSimulation run, long segmentId, Duration maxAge) {
        run.getWorkload().excludeFromFinalRead(segmentId);
        run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
            scheduler.await(client.setRetention(segmentId, RetentionPolicy.ofMaxAge(maxAge)));
            scheduler.await(scheduler.await(client.openWriter(segmentId)).append(new byte[100]));
            scheduler.await(client.getAdmin().compactContainer(Routing.getContainerOfSegment(segmentId)));
        }));
    }
}
