package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The loss of the controller's zone in a large simulated cluster. {@code docs/testing.md} has the command for 1,000 nodes. */
class LargeClusterTest {
    private static final int NODE_COUNT = Integer.getInteger("simulation.nodeCount", 60);
    private static final int CONTAINER_COUNT = Integer.getInteger("simulation.containerCount", 256);
    private static final long SEED = Long.getLong("simulation.firstSeed", 1);
    private static final Duration START_INTERVAL = Duration.ofMillis(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    @Test
    void silentZoneFailsOverWithinFiveSeconds() {
        runScenario(NODE_COUNT, SEED, /* disconnectsStandbys= */ false);
    }

    /** Their ZooKeeper server is in the lost zone, so a member that has monitored no other zone member replaces the controller. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void silentZoneFailsOverWithinFiveSecondsAlthoughStandbysLoseZooKeeper(long seed) {
        runScenario(15, seed, /* disconnectsStandbys= */ true);
    }

    private static void runScenario(int nodeCount, long seed, boolean disconnectsStandbys) {
        var simulation = new Simulation(seed, Long.MAX_VALUE);
        var history = new History(simulation);
        new RunLog(simulation, history)
                .captureDuring(() -> simulation.run(environment -> loseZone(
                        new SimulatedCluster(simulation, history, nodeCount, CONTAINER_COUNT),
                        history,
                        disconnectsStandbys,
                        environment.scheduler())));
    }

    private static void loseZone(
            SimulatedCluster cluster, History history, boolean disconnectsStandbys, Scheduler scheduler) {
        int nodeCount = cluster.getNodeHosts().size();
        AssignmentObserver assignments = cluster.getAssignments();
        cluster.getZooKeeper().startServer(SimulatedZooKeeper.Snapshot.EMPTY);
        for (String host : cluster.getNodeHosts()) {
            cluster.startNode(host, host);
            scheduler.sleep(START_INTERVAL);
        }
        Duration startTime = measureTimeUntil(
                () -> cluster.isConverged()
                        && assignments.getAssignment().getMembersList().stream()
                                        .filter(MemberEntry::getLive)
                                        .count()
                                == nodeCount,
                scheduler);
        // The standbys connect to 80 peers a second.
        scheduler.sleep(Duration.ofSeconds(2 + nodeCount / 80));

        Assignment before = assignments.getAssignment();
        String zone = cluster.getZone(assignments.getHost(before.getController()));
        Set<String> lostHosts = before.getMembersList().stream()
                .map(MemberEntry::getMember)
                .filter(member -> member.getZone().equals(zone))
                .map(member -> member.getNodeId())
                .collect(Collectors.toSet());
        cluster.getNodeHosts().stream()
                .filter(lostHosts::contains)
                .forEach(host -> cluster.getNode(host).getEndpoint().process().pause());
        if (disconnectsStandbys) {
            cluster.getNetwork()
                    .addFault(new LinkFault(
                            LinkFault.Kind.DROP, listStandbyHosts(before, zone), List.of(SimulatedZooKeeper.HOST)));
        }
        Duration failoverTime = measureTimeUntil(
                () -> assignments.getAssignment().getContainersList().stream()
                        .allMatch(entry ->
                                entry.getServing() && !lostHosts.contains(assignments.getHost(entry.getOwner()))),
                scheduler);

        System.out.printf(
                "RESULT %d nodes and %d containers: started in %d ms; %d nodes failed over in %d ms and %d writes%n",
                nodeCount,
                CONTAINER_COUNT,
                startTime.plus(START_INTERVAL.multipliedBy(nodeCount)).toMillis(),
                lostHosts.size(),
                failoverTime.toMillis(),
                assignments.getAssignment().getWriteCount() - before.getWriteCount());
        assertThat(failoverTime).isLessThan(Duration.ofSeconds(5));
        assertThat(history.getEvents(History.Failover.class))
                .map(History.Failover::host)
                .hasSameElementsAs(lostHosts);
    }

    /** Returns the first member of each zone other than {@code controllerZone}. */
    private static List<String> listStandbyHosts(Assignment assignment, String controllerZone) {
        Set<String> zones = new HashSet<>(Set.of(controllerZone));
        return assignment.getMembersList().stream()
                .map(MemberEntry::getMember)
                .filter(member -> zones.add(member.getZone()))
                .map(member -> member.getNodeId())
                .toList();
    }

    private static Duration measureTimeUntil(BooleanSupplier condition, Scheduler scheduler) {
        Duration elapsed = Duration.ZERO;
        while (!condition.getAsBoolean()) {
            assertThat(elapsed).isLessThan(Duration.ofMinutes(2));
            scheduler.sleep(POLL_INTERVAL);
            elapsed = elapsed.plus(POLL_INTERVAL);
        }
        return elapsed;
    }
}
