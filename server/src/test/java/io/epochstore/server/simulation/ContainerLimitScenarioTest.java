package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.UnavailableException;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.runtime.Cancellable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose heaps hold half of the containers, on the simulated cluster. */
class ContainerLimitScenarioTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void lastNodeRefusesContainersBeyondItsLimitUntilOthersReturn(long seed) {
        ClusterSimulation.runScript(seed, 3, run -> {
            SimulatedCluster cluster = run.getCluster();
            AssignmentObserver assignments = cluster.getAssignments();
            int containerCount = assignments.getAssignment().getContainersCount();
            int limit = Math.ceilDiv(containerCount, 2);
            cluster.setMaxContainerCount(limit);
            List<String> hosts = cluster.getNodeHosts();
            hosts.stream().map(run::crashNode).toList().forEach(Cancellable::cancel);
            assertThat(run.waitUntil(cluster::isConverged)).isTrue();

            List<Cancellable> crashes =
                    hosts.stream().skip(1).map(run::crashNode).toList();
            assertThat(run.waitUntil(() -> assignments.getAssignment().getContainersList().stream()
                                            .filter(entry -> entry.getServing()
                                                    && assignments
                                                            .getHost(entry.getOwner())
                                                            .equals(hosts.getFirst()))
                                            .count()
                                    == limit
                            && assignments.getAssignment().getMembersList().stream()
                                            .filter(entry -> entry.getLive())
                                            .count()
                                    == 1))
                    .isTrue();
            Assignment shortage = assignments.getAssignment();
            assertThat(shortage.getContainersList())
                    .filteredOn(ContainerEntry::getServing)
                    .hasSize(limit);

            String name = findNameOfUnownedContainer(shortage);
            run.getScheduler()
                    .await(run.getWorkload()
                            .startOperatorTask((client, scheduler) -> assertThatThrownBy(
                                            () -> scheduler.await(client.getSegmentInfo(name)))
                                    .isInstanceOf(UnavailableException.class)
                                    .hasMessageContaining(
                                            "hold only " + limit + " of " + containerCount + " containers")));
            assertThat(assignments.getAssignment().getContainersList()).isEqualTo(shortage.getContainersList());

            crashes.forEach(Cancellable::cancel);
            assertThat(run.waitUntil(cluster::isConverged)).isTrue();
        });
    }

    private static String findNameOfUnownedContainer(Assignment assignment) {
        return IntStream.range(0, 1000)
                .mapToObj(index -> "name-" + index)
                .filter(name -> assignment
                                .getContainers(Routing.getContainerOfName(name, assignment.getContainersCount()))
                                .getOwner()
                        == 0)
                .findFirst()
                .orElseThrow();
    }
}
