package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.runtime.Cancellable;
import io.epochstore.server.health.MemberHealth;
import io.epochstore.server.simulation.History.Failover;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loss and the return of a zone of two nodes on the simulated cluster. */
class ZoneScenarioTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5})
    void lostZoneStallsAppendsBrieflyAndReturnsGradually(long seed) {
        List<String> zoneHosts = new ArrayList<>();
        History history = ClusterSimulation.runScript(seed, 6, run -> {
            SimulatedCluster cluster = run.getCluster();
            run.getScheduler().sleep(Duration.ofSeconds(40));
            String zone = cluster.getZone(run.getFirstSegmentOwner());
            cluster.getNodeHosts().stream()
                    .filter(host -> cluster.getZone(host).equals(zone))
                    .forEach(zoneHosts::add);

            run.getScheduler().await(run.getWorkload().startOperatorTask((client, scheduler) -> {
                RecordingWriter writer = run.getWorkload().openFirstSegmentWriter();
                scheduler.await(writer.appendPayload(100));
                List<Cancellable> faults = isolateHosts(cluster, zoneHosts);
                assertThat(scheduler.await(run.measureLatency(writer.appendPayload(100))))
                        .isLessThan(Duration.ofSeconds(4));
                scheduler.sleep(Duration.ofSeconds(30));
                faults.forEach(Cancellable::cancel);
            }));

            assertThat(run.waitUntil(() -> listHealths(cluster).size() == 6)).isTrue();
            assertThat(listHealths(cluster))
                    .filteredOn(Predicate.not(MemberHealth.HEALTHY::equals))
                    .hasSameSizeAs(zoneHosts);
            assertThat(run.waitUntil(() -> listHealths(cluster).stream().allMatch(MemberHealth.HEALTHY::equals)))
                    .isTrue();
        });

        assertThat(history.getEvents(Failover.class)).map(Failover::host).hasSameElementsAs(zoneHosts);
    }

    /** Drops the packets between {@code hosts} and all others. */
    private static List<Cancellable> isolateHosts(SimulatedCluster cluster, List<String> hosts) {
        List<String> others = new ArrayList<>(cluster.getNodeHosts());
        others.removeAll(hosts);
        others.addAll(List.of("operator", SimulatedZooKeeper.HOST, SimulatedCluster.STORE_HOST));
        return List.of(
                cluster.getNetwork().addFault(new LinkFault(LinkFault.Kind.DROP, hosts, others)),
                cluster.getNetwork().addFault(new LinkFault(LinkFault.Kind.DROP, others, hosts)));
    }

    private static List<MemberHealth> listHealths(SimulatedCluster cluster) {
        return cluster.getAssignments().getAssignment().getMembersList().stream()
                .filter(MemberEntry::getLive)
                .map(MemberHealth::readFrom)
                .toList();
    }
}
