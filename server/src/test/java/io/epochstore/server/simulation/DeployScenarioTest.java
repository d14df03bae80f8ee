package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drains, and upgrades of the format that the nodes announce, on the simulated cluster. */
class DeployScenarioTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void upgradeInBatchesNeverAssignsContainerToOlderNode(long seed) {
        ClusterSimulation.runScript(seed, 5, run -> {
            SimulatedCluster cluster = run.getCluster();
            run.getWorkload().startClients(Duration.ofMinutes(2));
            cluster.setFormatVersion(cluster.getFormatVersion() + 1);
            for (List<String> batch : Lists.partition(cluster.getNodeHosts(), 2)) {
                drainNodes(run, batch);
                for (String host : batch) {
                    assertThat(cluster.getAssignments().countContainers(host)).isZero();
                    SimulatedNode node = cluster.getNode(host);
                    node.terminate();
                    assertThat(run.waitUntil(() -> !cluster.getNode(host).equals(node)))
                            .as("the injector restarts the node")
                            .isTrue();
                }
                run.getScheduler().sleep(Duration.ofSeconds(10));
            }

            assertThat(cluster.getAssignments().getAssignment().getContainersList())
                    .map(ContainerEntry::getFormatVersion)
                    .containsOnly(cluster.getFormatVersion());
        });
    }

    @Test
    void batchMovesEachContainerOnceAndUndrainedNodesReceiveContainersAgain() {
        ClusterSimulation.runScript(1, 3, run -> {
            AssignmentObserver assignments = run.getCluster().getAssignments();
            List<String> hosts = run.getCluster().getNodeHosts();
            List<String> batch = hosts.subList(1, hosts.size());
            run.getScheduler().sleep(Duration.ofSeconds(30));
            long movedCount =
                    batch.stream().mapToLong(assignments::countContainers).sum();
            long epochSum = streamEpochs(assignments).sum();

            drainNodes(run, batch);
            assertThat(streamEpochs(assignments).sum()).isEqualTo(epochSum + movedCount);

            String undrained = batch.getFirst();
            run.getScheduler()
                    .await(run.getWorkload()
                            .startOperatorTask((client, scheduler) ->
                                    scheduler.await(client.getAdmin().undrainNode(undrained))));
            assertThat(run.waitUntil(() -> assignments.countContainers(undrained) > 0))
                    .isTrue();
            assertThat(assignments.countContainers(batch.getLast())).isZero();
        });
    }

    private static LongStream streamEpochs(AssignmentObserver assignments) {
        return assignments.getAssignment().getContainersList().stream().mapToLong(ContainerEntry::getEpoch);
    }

    private static void drainNodes(ClusterSimulation run, List<String> hosts) {
        run.getScheduler()
                .await(run.getWorkload()
                        .startOperatorTask((client, scheduler) ->
                                scheduler.await(client.getAdmin().drainNodes(hosts))));
    }
}
