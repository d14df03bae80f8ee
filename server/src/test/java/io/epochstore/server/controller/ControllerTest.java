package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.DepartedMembers;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerTest extends ControllerFixture {
    @Test
    void staggeredColdStartOpensEachContainerOnce() {
        assertThat(assignment.getContainersList()).allMatch(entry -> entry.getServing() && entry.getEpoch() == 1);
        assertThat(List.of(1L, 2L, 3L)).allMatch(member -> countContainers(member) == 4);
    }

    @Test
    void coldStartEndsOnceAllMembersThatRegisteredEarlyAreLive() {
        controller = new Controller(1);
        assignment = ClusterView.createEmpty(CONTAINER_COUNT).assignment();
        controller.observeRegistrations(createView(), nowNanos);
        nowNanos += Duration.ofSeconds(5).toNanos();
        failures.put(3L, PeerHealth.Missing.UNKNOWN);
        runForSeconds(1);
        assertThat(countContainers(1)).isZero();

        failures.clear();
        runStep();

        assertThat(List.of(1L, 2L, 3L)).allMatch(member -> countContainers(member) == 4);
    }

    @Test
    void coldStartWaitsForAVerifiedNodeThatHasNotRegistered() {
        controller = new Controller(1);
        assignment = ClusterView.createEmpty(CONTAINER_COUNT).assignment();
        registrations.keySet().retainAll(List.of(1L));
        runForSeconds(1);
        runStep();

        controller.observeVerifiedJoin(nowNanos);
        runForSeconds(1);
        runStep();
        assertThat(countContainers(1)).isZero();

        registerMember(2, "node-2");
        runForSeconds(3);
        assertThat(List.of(1L, 2L)).allMatch(member -> countContainers(member) == 6);
    }

    @Test
    void coldStartAfterACrashEndsAsSoonAsTheLastKnownNodeIsLive() {
        controller = new Controller(11);
        registrations.clear();
        List.of(1L, 2L, 3L).forEach(member -> failures.put(member, PeerHealth.Missing.REFUSED));
        for (long member = 11; member <= 13; member++) {
            assertThat(countContainers(11)).isZero();
            registerMember(member, "node-" + (member - 10));
            for (int step = 0; step < 3; step++) {
                Assignment previous = assignment;
                runStep();
                assignment = DepartedMembers.recordDepartures(previous, assignment, /* nowMillis= */ 0);
            }
        }

        assertThat(List.of(11L, 12L, 13L)).allMatch(member -> countContainers(member) == 4);
    }

    @Test
    void stableClusterCausesNoWrite() {
        assertThat(controller.planAssignment(observeCluster())).isEmpty();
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finalPositionsOutlastOnlyAMemberThatHasRecordedItsStop(boolean stopped) {
        Assignment.Builder sealed = assignment.toBuilder();
        sealed.getContainersBuilderList()
                .forEach(entry -> entry.getHintBuilder().setEpoch(1).setSealed(true));
        sealed.getMembersBuilder(1)
                .setDraining(true)
                .setStopped(stopped)
                .getMemberBuilder()
                .setFormatVersion(4);
        assignment = sealed.build();
        failures.put(2L, PeerHealth.Missing.REFUSED);
        runStep();

        assertThat(countContainers(2)).isZero();
        assertThat(assignment.getContainersList())
                .allMatch(entry -> entry.getHint().getSealed() == stopped);
    }

    @Test
    void congestedMemberThatCompletesItsShareKeepsItsContainers() {
        storeHealths.put(2L, StoreHealth.SUSPECT);
        assertNothingMoves();
    }

    @Test
    void slowMemberIsRelievedAndLaterLoadedAgain() {
        runForSeconds(STARTUP_SECONDS);
        probeMillis.put(2L, ProbeResult.Kind.SCHEDULING, 700L);
        runForSeconds(1);
        assertThat(countContainers(2)).isZero();

        probeMillis.clear();
        assertNothingMoves();
        runForSeconds(60);
        assertThat(countContainers(2)).isGreaterThanOrEqualTo(3);
    }

    @Test
    void slowMemberStaysExcludedUntilItsProbesRecoverAndThenReturnsGradually() {
        runForSeconds(STARTUP_SECONDS);
        probeMillis.put(2L, ProbeResult.Kind.CHUNK_STORE, 2_000L);
        runForSeconds(1);
        for (int period = 0; period < 40; period++) {
            assertNothingMoves();
        }
        assertThat(countContainers(2)).isZero();

        probeMillis.clear();
        assertMemberTwoReturnsGradually();
    }

    @Test
    void failedMemberReturnsGradually() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        runForSeconds(30);

        failures.clear();
        assertMemberTwoReturnsGradually();
    }

    @Test
    void probesFromBeforeAReturnCauseNoExclusion() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        runForSeconds(30);
        failures.clear();
        probeMillis.put(2L, ProbeResult.Kind.PEER, 10_000L);
        runForSeconds(3);

        probeMillis.clear();
        assertMemberTwoReturnsGradually();
    }

    private void assertMemberTwoReturnsGradually() {
        runForSeconds(10);
        assertThat(countContainers(2)).isBetween(1L, 2L);
        runForSeconds(25);
        assertThat(countContainers(2)).isGreaterThanOrEqualTo(3);
    }

    @Test
    void memberThatHasJustPausedReceivesNoFailover() {
        heartbeatEdits.put(3L, heartbeat -> heartbeat.getProbesBuilder(0).setPeakMillis(700));
        failures.put(2L, PeerHealth.Missing.REFUSED);
        runStep();

        assertThat(List.of(1L, 2L, 3L)).map(this::countContainers).containsExactly(8L, 0L, 4L);
    }

    @Test
    void moderatelySlowMemberKeepsFewerContainers() {
        probeMillis.put(2L, ProbeResult.Kind.PEER, 1_000L);
        runForSeconds(30);

        assertThat(countContainers(2)).isBetween(2L, 3L);
        assertNothingMoves();
    }

    @ParameterizedTest
    @EnumSource(Stall.class)
    void slowProbesOfAllMembersMoveNothing(Stall stall) {
        startSharedFault(stall);
        assertNothingMoves();
    }

    @Test
    void overloadedClusterUsesRelievedMemberAgain() {
        probeMillis.put(2L, ProbeResult.Kind.SCHEDULING, 700L);
        runForSeconds(30);

        probeMillis.put(1L, ProbeResult.Kind.SCHEDULING, 700L);
        probeMillis.put(3L, ProbeResult.Kind.SCHEDULING, 700L);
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
    void slowHandoffPausesBalancing() {
        targetState = HostedContainer.State.STATE_UNSPECIFIED;
        registerMember(4, "node-4");
        runForSeconds(STARTUP_SECONDS + 4);
        targetState = HostedContainer.State.SERVING;

        runForSeconds(7);
        assertThat(countContainers(4)).isOne();
        runForSeconds(2);
        assertThat(countContainers(4)).isGreaterThan(1);
    }

    @Test
    void pauseOfBalancingDoesNotKeepLoadOnSlowMember() {
        runForSeconds(30);
        targetState = HostedContainer.State.STATE_UNSPECIFIED;
        Assignment.Builder next = assignment.toBuilder();
        next.getContainersBuilder(0).setTarget(3);
        assignment = next.build();
        runForSeconds(4);
        targetState = HostedContainer.State.SERVING;

        probeMillis.put(2L, ProbeResult.Kind.PEER, 1_000L);
        runForSeconds(2);

        assertThat(countContainers(2)).isLessThan(4);
    }

    @Test
    void failoverChangesOnlyEntriesOfFailedMember() {
        Assignment before = assignment;
        failures.put(2L, PeerHealth.Missing.REFUSED);
        runForSeconds(1);

        assertThat(ClusterView.findChangedContainers(before, assignment)).hasSize(4);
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
    void startingMemberReceivesNoHandoffAndDrainWaitsForIt() {
        registerMember(4, "node-4");
        startDrainOfMemberTwo();

        runForSeconds(STARTUP_SECONDS);
        assertThat(countContainers(2)).isEqualTo(4);
        assertThat(countContainers(4)).isZero();
        runForSeconds(1);
        assertThat(countContainers(2)).isZero();
        assertThat(countContainers(4)).isEqualTo(4);
    }

    @Test
    void drainOutlastsLossOfSessionAndEndsWithRestart() {
        startDrainOfMemberTwo();
        runForSeconds(5);
        for (long incarnation : List.of(2L, 4L)) {
            failures.put(2L, PeerHealth.Missing.SILENT);
            registrations.remove(2L);
            runForSeconds(12);
            failures.clear();
            registerMember(incarnation, "node-2");
            runForSeconds(60);

            assertThat(countContainers(incarnation) > 0).isEqualTo(incarnation == 4);
            assertThat(assignment.getDrainedMembersList()).isEmpty();
        }
    }

    @Test
    void drainAvoidsMemberThatLacksCredential() {
        for (long member = 1; member <= 3; member++) {
            byte[] bits = {(byte) (member == 3 ? 0b01 : 0b11)};
            heartbeatEdits.put(member, heartbeat -> heartbeat.setCredentialBits(ByteString.copyFrom(bits)));
        }
        runForSeconds(30);
        long expectedCount = countContainers(3);

        startDrainOfMemberTwo();
        runForSeconds(10);

        assertThat(countContainers(2)).isZero();
        assertThat(countContainers(3)).isEqualTo(expectedCount);
    }

    @Test
    void containerMovesOnlyOnceAPeerHasReadWhatItsOwnerCannot() {
        long owner = assignment.getContainers(0).getOwner();
        heartbeatEdits.put(
                owner,
                heartbeat -> heartbeat.getContainersBuilderList().stream()
                        .filter(container -> container.getContainerId() == 0)
                        .forEach(container -> container.setState(HostedContainer.State.FAILED)));

        runForSeconds(60);
        assertThat(assignment.getContainers(0).getOwner()).isEqualTo(owner);

        heartbeatEdits.merge(owner, heartbeat -> heartbeat.setWrongReads(true), Consumer::andThen);
        runForSeconds(5);
        assertThat(countContainers(owner)).isZero();
        runForSeconds(30);
        assertNothingMoves();

        heartbeatEdits.clear();
        runForSeconds(30);
        assertThat(countContainers(owner)).isPositive();
    }

    @Test
    void targetWithoutZooKeeperDoesNotSucceedFailedOwner() {
        Assignment.Builder moving = assignment.toBuilder();
        moving.getContainersBuilder(0).setOwner(2).setTarget(3);
        assignment = moving.build();
        targetState = HostedContainer.State.OPENING;
        heartbeatEdits.put(3L, heartbeat -> heartbeat.setZookeeperUnreachable(true));
        failures.put(2L, PeerHealth.Missing.REFUSED);

        runStep();

        assertThat(assignment.getContainers(0).getOwner()).isOne();
    }

    @Test
    void newMemberReceivesOnlyEqualShareOfFailover() {
        runForSeconds(30);
        registerMember(4, "node-4");
        failures.put(2L, PeerHealth.Missing.REFUSED);
        runStep();

        assertThat(List.of(1L, 3L, 4L)).map(this::countContainers).containsExactly(6L, 5L, 1L);
    }

    @Test
    void continualJoinsBlockNeitherDrainNorBalancing() {
        registerMember(4, "node-4");
        startDrainOfMemberTwo();
        for (long member = 5; member < 15; member++) {
            registerMember(member, "node-" + member);
            runForSeconds(1);
        }

        assertThat(countContainers(2)).isZero();
        assertThat(countContainers(1) + countContainers(3)).isLessThan(8);
    }

    @Test
    void restoreDiscardsEarlierReports() {
        Assignment.Builder restored = assignment.toBuilder().setRestoreCount(1);
        restored.getContainersBuilderList()
                .forEach(entry -> entry.clearEpoch().clearServing().clearHint());
        assignment = restored.build();
        assertNothingMoves();
    }

    @Test
    void ownerReopensAfterAnotherMemberClaimedAndStoppedLaterEpoch() {
        heartbeatEdits.put(
                2L,
                heartbeat -> heartbeat
                        .addContainersBuilder()
                        .setContainerId(0)
                        .setState(HostedContainer.State.STOPPED)
                        .getPositionBuilder()
                        .setEpoch(2));
        runStep();

        assertThat(assignment.getContainers(0))
                .extracting(ContainerEntry::getOwner, ContainerEntry::getEpoch, ContainerEntry::getServing)
                .containsExactly(1L, 3L, false);
    }

    @Test
    void ownerReopensAfterItsHandoffTargetFails() {
        moveAllContainers(2);
        failures.put(2L, PeerHealth.Missing.SILENT);
        runStep();

        assertThat(assignment.getContainers(0))
                .extracting(ContainerEntry::getOwner, ContainerEntry::getEpoch, ContainerEntry::getServing)
                .containsExactly(1L, 2L, false);
    }

    private void startDrainOfMemberTwo() {
        Assignment.Builder next = assignment.toBuilder();
        next.getMembersBuilder(1).setDraining(true);
        assignment = next.build();
    }

    private void moveAllContainers(long target) {
        Assignment.Builder next = assignment.toBuilder();
        next.getContainersBuilderList().stream()
                .filter(entry -> entry.getOwner() != target)
                .forEach(entry -> entry.setTarget(target).setPinned(true));
        assignment = next.build();
    }
}
