package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControllerTest {
    private static final int CONTAINER_COUNT = 12;

    private Controller controller = new Controller(1);
    private final Map<Long, Member> registrations = new HashMap<>();
    private final Map<Long, StoreHealth> storeHealths = new HashMap<>();
    private final Map<Long, PeerHealth.Missing> failures = new HashMap<>();
    private final Map<Integer, Long> loadsByContainer = new HashMap<>();
    private Assignment assignment = ClusterView.createEmpty(CONTAINER_COUNT).assignment();
    private HostedContainer.State targetState = HostedContainer.State.SERVING;
    private long slowMember;
    private long nowNanos;

    enum Stall {
        SILENCE,
        STORE
    }

    @BeforeEach
    void startMembersOneSecondApart() {
        for (long member = 1; member <= 3; member++) {
            registerMember(member, "node-" + member);
            runForSeconds(1);
        }
        runForSeconds(3);
    }

    @Test
    void staggeredColdStartOpensEachContainerOnce() {
        assertThat(assignment.getContainersList()).allMatch(entry -> entry.getServing() && entry.getEpoch() == 1);
        assertThat(List.of(1L, 2L, 3L)).allMatch(member -> countContainers(member) == 4);
    }

    @Test
    void stableClusterCausesNoWrite() {
        assertThat(controller.planAssignment(createView(), this::getHealth, nowNanos))
                .isEmpty();
    }

    @Test
    void silentMemberFailsOverInOneStepWithHints() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        runStep();

        assertThat(countContainers(2)).isZero();
        assertThat(assignment.getContainersList())
                .filteredOn(entry -> !entry.getServing())
                .hasSize(4)
                .allMatch(entry -> entry.getEpoch() == 2 && entry.getHint().getEpoch() == 1);
    }

    @Test
    void controllerInMinorityWaitsForSessionsToExpire() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        failures.put(3L, PeerHealth.Missing.SILENT);
        assertNothingMoves();

        registrations.keySet().retainAll(Set.of(1L));
        runStep();
        assertThat(countContainers(1)).isEqualTo(CONTAINER_COUNT);
    }

    @Test
    void controllerThatLeavesMinorityWaitsForRemainingMembersToReconnect() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        failures.put(3L, PeerHealth.Missing.SILENT);
        runStep();
        failures.remove(2L);

        runForSeconds(2);
        assertThat(countContainers(3)).isEqualTo(4);
        runForSeconds(2);
        assertThat(countContainers(3)).isZero();
    }

    @Test
    void lostSessionsAloneMoveNothing() {
        registrations.keySet().retainAll(Set.of(1L));
        assertNothingMoves();
    }

    @Test
    void memberWithoutStoreLosesContainersOnlyIfAnotherHasVerifiedStore() {
        storeHealths.putAll(Map.of(1L, StoreHealth.SUSPECT, 2L, StoreHealth.UNREACHABLE, 3L, StoreHealth.REACHABLE));
        assertNothingMoves();

        storeHealths.put(3L, StoreHealth.VERIFIED);
        runStep();
        assertThat(countContainers(2)).isZero();
    }

    @Test
    void resumedMemberReceivesNoContainerUntilProbationEnds() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        runForSeconds(30);
        failures.remove(2L);

        runForSeconds(4);
        assertThat(countContainers(2)).isZero();
        runForSeconds(2);
        assertThat(countContainers(2)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"SILENCE, 1, 2", "SILENCE, 5, 6", "STORE, 1, 2", "STORE, 5, 6"})
    void recurringStallsCauseBoundedFailoversUntilTheyCease(Stall stall, int seconds, int expectedFailoverCount) {
        assertThat(IntStream.range(0, 100).filter(index -> causesFailover(stall, 2 + index % 2, seconds)))
                .hasSize(expectedFailoverCount);

        runForSeconds(60);
        assertThat(causesFailover(stall, 2, 1)).isTrue();
    }

    @Test
    void longOrSimultaneousPausesDoNotDampFailover() {
        assertThat(IntStream.range(0, 10).filter(_ -> causesFailover(Stall.SILENCE, 2, 15)))
                .hasSize(10);
        failures.put(3L, PeerHealth.Missing.SILENT);
        causesFailover(Stall.SILENCE, 2, 1);

        assertThat(assignment.getSilenceFailoverDamped()).isFalse();
    }

    @Test
    void dampedFailoverStillFollowsRefusalExpiredSessionAndLongSilence() {
        startDamping(Stall.SILENCE);
        assertThat(causesFailover(Stall.SILENCE, 3, 14)).isFalse();
        assertThat(causesFailover(Stall.SILENCE, 3, 16)).isTrue();

        failures.putAll(Map.of(2L, PeerHealth.Missing.SILENT, 3L, PeerHealth.Missing.REFUSED));
        registrations.remove(2L);
        runStep();
        assertThat(createView().getLiveMembers()).hasSize(1);
    }

    @Test
    void storeCongestionDelaysOnlyStoreFailover() {
        startDamping(Stall.STORE);

        assertThat(causesFailover(Stall.SILENCE, 3, 1)).isTrue();
        assertThat(causesFailover(Stall.STORE, 3, 14)).isFalse();
        assertThat(causesFailover(Stall.STORE, 3, 16)).isTrue();
    }

    @Test
    void dampingDelaysElectionAndOutlastsIt() {
        startDamping(Stall.SILENCE);
        controller = new Controller(3);
        failures.put(1L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(10)).isFalse();

        registrations.remove(1L);
        assertThat(mayClaimWithinSeconds(0)).isTrue();
        runStep();
        assertThat(causesFailover(Stall.SILENCE, 2, 1)).isFalse();
    }

    @Test
    void silentControllerIsNotReplacedDirectlyAfterItsClaimOrFromMinority() {
        controller = new Controller(3);
        failures.put(1L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(1)).isFalse();
        assertThat(mayClaimWithinSeconds(1)).isTrue();

        failures.put(2L, PeerHealth.Missing.SILENT);
        assertThat(mayClaimWithinSeconds(10)).isFalse();
    }

    @Test
    void congestedMemberThatCompletesItsShareKeepsItsContainers() {
        storeHealths.put(2L, StoreHealth.SUSPECT);
        assertNothingMoves();
    }

    @Test
    void slowMemberIsRelievedAndLaterLoadedAgain() {
        slowMember = 2;
        runForSeconds(30);
        assertThat(countContainers(2)).isZero();

        slowMember = 0;
        assertNothingMoves();
        runForSeconds(900);
        assertThat(countContainers(2)).isGreaterThanOrEqualTo(3);
    }

    @Test
    void overloadedClusterUsesRelievedMemberAgain() {
        slowMember = 2;
        runForSeconds(30);

        slowMember = 0;
        storeHealths.putAll(Map.of(1L, StoreHealth.SUSPECT, 3L, StoreHealth.SUSPECT));
        runForSeconds(60);
        assertThat(countContainers(2)).isGreaterThanOrEqualTo(3);

        storeHealths.put(2L, StoreHealth.SUSPECT);
        assertNothingMoves();
    }

    @Test
    void catchUpAfterCongestionMovesNothingUnlessItsRatePersists() {
        runForSeconds(15);
        Assignment before = assignment;
        storeHealths.put(2L, StoreHealth.SUSPECT);
        runStep();
        storeHealths.putAll(Map.of(1L, StoreHealth.VERIFIED, 2L, StoreHealth.UNREACHABLE));
        runForSeconds(1);

        loadsByContainer.put(ClusterView.findChangedContainers(before, assignment)[0], 100_000_000L);
        assertNothingMoves();
        runForSeconds(20);
        assertThat(List.of(countContainers(1), countContainers(3))).contains(1L);
    }

    @Test
    void congestedMemberReplacesSilentControllerOnlyAfterDelay() {
        controller = new Controller(3);
        failures.put(1L, PeerHealth.Missing.SILENT);
        storeHealths.put(3L, StoreHealth.SUSPECT);

        assertThat(mayClaimWithinSeconds(14)).isFalse();
        assertThat(mayClaimWithinSeconds(1)).isTrue();
    }

    @Test
    void slowHandoffPausesBalancing() {
        targetState = HostedContainer.State.STATE_UNSPECIFIED;
        registerMember(4, "node-4");
        runForSeconds(4);
        targetState = HostedContainer.State.SERVING;

        runForSeconds(7);
        assertThat(countContainers(4)).isOne();
        runForSeconds(2);
        assertThat(countContainers(4)).isGreaterThan(1);
    }

    @Test
    void failoverChangesOnlyEntriesOfFailedMember() {
        Assignment before = assignment;
        failures.put(2L, PeerHealth.Missing.REFUSED);
        runForSeconds(1);

        assertThat(ClusterView.findChangedContainers(before, assignment)).hasSize(4);
    }

    @Test
    void secondCrashPutsNodeOnProbation() {
        crashAndRestart(2, 4, "node-2");
        assertThat(countContainers(4)).isPositive();

        crashAndRestart(4, 5, "node-2");
        assertThat(countContainers(5)).isZero();
        runForSeconds(10);
        assertThat(countContainers(5)).isPositive();
    }

    @Test
    void pinnedContainersStayUntilPinExpires() {
        moveAllContainers(2);
        runForSeconds(10);
        assertThat(countContainers(2)).isEqualTo(CONTAINER_COUNT);

        runForSeconds(580);
        assertThat(countContainers(2)).isEqualTo(8);

        runForSeconds(20);
        assertThat(countContainers(2)).isLessThanOrEqualTo(5);
    }

    @Test
    void failedPrefetchCancelsHandoff() {
        targetState = HostedContainer.State.FAILED;
        moveAllContainers(2);
        runStep();

        assertThat(assignment.getContainersList()).allMatch(entry -> entry.getTarget() == 0 && entry.getEpoch() == 1);
    }

    @Test
    void firstHealthySuccessorClaimsWithoutDelay() {
        assertThat(Election.mayClaim(createView(), 2, getHealth(1), true)).isFalse();
        assertThat(Election.mayClaim(createView(), 2, PeerHealth.Missing.SILENT, true))
                .isTrue();
        assertThat(Election.getClaimDelayTicks(createView(), 3, this::getHealth))
                .isOne();

        failures.put(2L, PeerHealth.Missing.SILENT);
        assertThat(Election.getClaimDelayTicks(createView(), 3, this::getHealth))
                .isZero();
    }

    @Test
    void partitionedMemberDoesNotReplaceController() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        runStep();

        assertThat(Election.mayClaim(createView(), 2, PeerHealth.Missing.SILENT, true))
                .isFalse();
    }

    private boolean mayClaimWithinSeconds(int seconds) {
        controller.observeCluster(createView(), this::getHealth, nowNanos);
        nowNanos += Duration.ofSeconds(seconds).toNanos();
        return controller.mayClaim(createView(), this::getHealth, nowNanos);
    }

    private void startDamping(Stall stall) {
        assertThat(causesFailover(stall, 2, 1)).isTrue();
        assertThat(causesFailover(stall, 2, 1)).isTrue();
    }

    /** Suspects {@code member} for {@code seconds}, and then lets every member recover. */
    private boolean causesFailover(Stall stall, long member, int seconds) {
        int liveCount = createView().getLiveMembers().size();
        switch (stall) {
            case SILENCE -> failures.put(member, PeerHealth.Missing.SILENT);
            case STORE -> storeHealths.putAll(Map.of(1L, StoreHealth.VERIFIED, member, StoreHealth.UNREACHABLE));
        }
        runForSeconds(seconds);
        boolean failedOver = createView().getLiveMembers().size() < liveCount;
        failures.clear();
        storeHealths.clear();
        runForSeconds(1);
        return failedOver;
    }

    private void assertNothingMoves() {
        List<ContainerEntry> before = assignment.getContainersList();
        runForSeconds(30);
        assertThat(assignment.getContainersList()).isEqualTo(before);
    }

    private void moveAllContainers(long target) {
        Assignment.Builder next = assignment.toBuilder();
        next.getContainersBuilderList().stream()
                .filter(entry -> entry.getOwner() != target)
                .forEach(entry -> entry.setTarget(target).setPinned(true));
        assignment = next.build();
    }

    private void crashAndRestart(long oldIncarnation, long newIncarnation, String nodeId) {
        failures.put(oldIncarnation, PeerHealth.Missing.REFUSED);
        runForSeconds(1);
        registerMember(newIncarnation, nodeId);
        runForSeconds(1);
    }

    private void registerMember(long incarnation, String nodeId) {
        registrations.put(
                incarnation,
                Member.newBuilder()
                        .setIncarnation(incarnation)
                        .setNodeId(nodeId)
                        .build());
    }

    private long countContainers(long member) {
        return assignment.getContainersList().stream()
                .filter(entry -> entry.getOwner() == member)
                .count();
    }

    private void runForSeconds(int seconds) {
        for (long step = Duration.ofSeconds(seconds).dividedBy(ClusterAgent.TICK_INTERVAL); step > 0; step--) {
            runStep();
        }
    }

    private void runStep() {
        nowNanos += ClusterAgent.TICK_INTERVAL.toNanos();
        assignment = controller
                .planAssignment(createView(), this::getHealth, nowNanos)
                .orElse(assignment);
    }

    private ClusterView createView() {
        return new ClusterView(assignment, 0, registrations);
    }

    /** Models members that complete every takeover before the next step. */
    private PeerHealth getHealth(long member) {
        if (member == 0 || failures.containsKey(member)) {
            return failures.getOrDefault(member, PeerHealth.Missing.UNKNOWN);
        }
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setStoreHealth(storeHealths.getOrDefault(member, StoreHealth.REACHABLE))
                .setMaxAppendLatencyMillis(member == slowMember ? 5_000 : 200);
        for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
            ContainerEntry entry = assignment.getContainers(containerId);
            boolean isTarget = entry.getTarget() == member;
            if (isTarget || entry.getOwner() == member) {
                heartbeat
                        .addContainersBuilder()
                        .setContainerId(containerId)
                        .setState(isTarget ? targetState : HostedContainer.State.SERVING)
                        .setLoadBytesPerSecond(
                                loadsByContainer.getOrDefault(containerId, member == slowMember ? 1_000L : 2_000L))
                        .getPositionBuilder()
                        .setEpoch(isTarget ? entry.getEpoch() + 1 : Math.max(1, entry.getEpoch()))
                        .setLogOffset(nowNanos);
            }
        }
        return new PeerHealth.Alive(heartbeat.build());
    }
}
