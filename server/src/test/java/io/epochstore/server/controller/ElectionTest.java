package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.heartbeat.FailureDetector;
import io.epochstore.server.heartbeat.HeartbeatTransport;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ElectionTest extends ControllerFixture {
    @Test
    void sharedFaultDelaysElectionAndLaterFailovers() {
        startSharedFault(Stall.SILENCE);
        controller = new Controller(3);
        failures.put(1L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(10)).isFalse();

        registrations.remove(1L);
        assertThat(mayClaimWithinSeconds(0)).isTrue();
        registerMember(4, "node-4");
        startSharedFault(Stall.SILENCE);
        runStep();
        assertThat(causesFailover(Stall.SILENCE, 2, 1)).isFalse();
    }

    @Test
    void silentControllerIsNotReplacedDirectlyAfterItsClaim() {
        controller = new Controller(3);
        failures.put(1L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(1)).isFalse();
        assertThat(mayClaimWithinSeconds(1)).isTrue();
    }

    @Test
    void memberDoesNotReplaceControllerWhoseFailureIsUnconfirmed() {
        controller = new Controller(3);
        failures.put(1L, PeerHealth.Missing.UNKNOWN);
        storeHealths.put(3L, StoreHealth.SUSPECT);
        assertThat(mayClaimWithinSeconds(60)).isFalse();

        failures.put(1L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(0)).isTrue();
    }

    @Test
    void firstHealthySuccessorClaimsWithoutDelay() {
        controller = new Controller(2);
        assertThat(mayClaimWithinSeconds(10)).isFalse();
        failures.put(1L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(0)).isTrue();
        assertThat(new Succession(createView(), 3).getClaimDelayTicks(this::getHealth))
                .isOne();

        failures.put(2L, PeerHealth.Missing.SILENT);
        assertThat(new Succession(createView(), 3).getClaimDelayTicks(this::getHealth))
                .isZero();
    }

    @Test
    void candidateAlsoMonitorsStandbys() {
        for (long member = 4; member <= 10; member++) {
            registerMember(member, "node-" + member);
            runStep();
        }

        assertThat(new Succession(createView(), 8).selectMonitoredPeers(false))
                .map(Member::getIncarnation)
                .containsExactly(1L);
        assertThat(new Succession(createView(), 8).selectMonitoredPeers(true))
                .map(Member::getIncarnation)
                .containsExactly(1L, 2L, 3L);
    }

    @Test
    void resignedControllerIsReplacedAndReceivesNoFailover() {
        controller = new Controller(2);
        failures.put(3L, PeerHealth.Missing.REFUSED);
        heartbeatEdits.put(1L, heartbeat -> heartbeat.setResigned(true).setZookeeperUnreachable(true));
        heartbeatEdits.put(2L, heartbeat -> heartbeat.setResigned(true));
        assertThat(mayClaimWithinSeconds(60)).isFalse();

        heartbeatEdits.remove(2L);
        assertThat(mayClaimWithinSeconds(0)).isTrue();
        runStep();
        assertThat(List.of(1L, 2L, 3L)).map(this::countContainers).containsExactly(4L, 8L, 0L);
    }

    @Test
    void memberThatReturnsFromPartitionWaitsForHeartbeatsBeforeItClaims() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        runForSeconds(1);
        Assignment duringPartition = assignment;
        failures.clear();
        runForSeconds(1);
        Assignment afterPartition = assignment;

        controller = new Controller(2);
        failures.put(1L, PeerHealth.Missing.SILENT);
        assignment = duringPartition;
        assertThat(mayClaimWithinSeconds(10)).isTrue();
        assignment = afterPartition;

        assertThat(mayClaimWithinSeconds(0)).isFalse();
        assertThat(mayClaimWithinSeconds(3)).isTrue();
    }

    @Test
    void controllerOfOlderFormatIsReplacedAndLosesItsContainers() {
        controller = new Controller(2);
        Assignment.Builder upgraded = assignment.toBuilder();
        upgraded.getMembersBuilder(1).getMemberBuilder().setFormatVersion(4);
        upgraded.getMembersBuilder(2).getMemberBuilder().setFormatVersion(4);
        assignment = upgraded.build();

        assertThat(mayClaimWithinSeconds(0)).isTrue();
        runStep();
        assertThat(List.of(1L, 2L, 3L)).map(this::countContainers).containsExactly(0L, 6L, 6L);
    }

    @Test
    void processThatReplacesItsCrashedPredecessorResignsUntilItIsWarm() {
        controller = new Controller(4);
        failures.put(1L, PeerHealth.Missing.REFUSED);
        registerMember(4, "node-1");
        runForSeconds(1);
        assertThat(controller.mayBeInCrashLoop(registrations.get(4L), nowNanos)).isTrue();

        runForSeconds(30);
        assertThat(controller.mayBeInCrashLoop(registrations.get(4L), nowNanos)).isFalse();
    }

    @Test
    void newStandbyConnectsToControllerFirstAndToFewerPeersThanController() {
        LongStream.rangeClosed(4, 200).forEach(member -> registerMember(member, "node-" + member));
        runStep();
        assignment = assignment.toBuilder().setController(200).build();

        assertThat(listConnectionsOfFirstTick(1)).hasSize(16).startsWith(200L);
        assertThat(listConnectionsOfFirstTick(200)).hasSize(64);
    }

    @Test
    void silencesThatOnlyStandbyObservedDoNotDelayElection() {
        controller = new Controller(3);
        for (int silence = 0; silence < 2; silence++) {
            failures.put(2L, PeerHealth.Missing.SILENT);
            assertThat(mayClaimWithinSeconds(1)).isFalse();
            failures.clear();
            assertThat(mayClaimWithinSeconds(1)).isFalse();
        }

        failures.put(1L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(0)).isTrue();
    }

    @Test
    void standbysAreInOtherZonesAndNotSlow() {
        Assignment.Builder zoned = Assignment.newBuilder().setController(1);
        for (String zone : List.of("a", "a", "a", "b", "b", "c", "c")) {
            zoned.addMembersBuilder()
                    .setLive(true)
                    .getMemberBuilder()
                    .setIncarnation(zoned.getMembersCount())
                    .setZone(zone);
        }
        assignment = zoned.build();
        assertThat(listMonitors()).containsExactly(1L, 4L, 6L);

        zoned.getMembersBuilder(3).setExclusion(Exclusion.SLOW);
        assignment = zoned.build();
        assertThat(listMonitors()).containsExactly(1L, 5L, 6L);
    }

    private LongStream listMonitors() {
        return LongStream.rangeClosed(1, assignment.getMembersCount())
                .filter(member -> new Succession(createView(), member).isControllerOrStandby());
    }

    private List<Long> listConnectionsOfFirstTick(long self) {
        List<Long> peers = new ArrayList<>();
        HeartbeatTransport transport = (peer, _, _) -> {
            peers.add(peer.getIncarnation());
            return () -> {};
        };
        new FailureDetector(transport, _ -> new CompletableFuture<>(), Runnable::run, () -> {})
                .setMonitoredPeers(
                        new Succession(createView(), self).selectMonitoredPeers(false),
                        new Succession(createView(), self).getMaxNewPeersPerTick());
        return peers;
    }

    private boolean mayClaimWithinSeconds(int seconds) {
        var _ = observeCluster();
        nowNanos += Duration.ofSeconds(seconds).toNanos();
        return controller.mayClaim(observeCluster());
    }
}
