package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Containers that stall, or whose appends stop, on members whose probes succeed. */
class ContainerProgressTest extends ControllerFixture {
    private final long[] owners = new long[CONTAINER_COUNT];
    private final long[] appendCounts = new long[CONTAINER_COUNT];
    private final long[] waitMillis = new long[CONTAINER_COUNT];

    // Both take a member and a container id.
    private BiPredicate<Long, Integer> receivesAppends = (_, _) -> true;
    private BiPredicate<Long, Integer> stalls = (_, _) -> false;

    private HostedContainer.State stalledState = HostedContainer.State.SERVING;

    @BeforeEach
    void runUntilMembersAreWarm() {
        runForSeconds(30);
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVING", "OPENING", "FAILED"})
    void stalledMemberLosesItsContainersAndIsLaterLoadedAgain(HostedContainer.State state) {
        stalledState = state;
        stalls = (member, _) -> member == 2;
        runForSeconds(5);
        assertThat(countContainers(2)).isEqualTo(4);
        runForSeconds(2);
        assertThat(countContainers(2)).isZero();
        assertThat(getExclusions()).containsExactly(Exclusion.STALLED);

        stalls = (_, _) -> false;
        assertNothingMoves();
        runForSeconds(30);
        assertThat(countContainers(2)).isGreaterThanOrEqualTo(3);
    }

    @Test
    void repeatedStallsOfOneContainerExcludeNoMember() {
        for (int round = 0; round < 2; round++) {
            Assignment.Builder next = assignment.toBuilder();
            next.getContainersBuilder(0).setTarget(owners[0] == 2 ? 0 : 2).setPinned(true);
            assignment = next.build();
            runForSeconds(5);
            assertThat(owners[0]).isEqualTo(2);

            stalls = (member, containerId) -> member == 2 && containerId == 0;
            runForSeconds(7);

            assertThat(owners[0]).isNotEqualTo(2);
            assertThat(getExclusions()).isEmpty();
            stalls = (_, _) -> false;
            runForSeconds(45);
        }
    }

    @Test
    void stallsExcludeNoMemberBeyondAThirdOfTheCluster() {
        failures.put(3L, PeerHealth.Missing.REFUSED);
        runForSeconds(1);
        int[] stalledIds = IntStream.range(0, CONTAINER_COUNT)
                .filter(id -> owners[id] == 2)
                .limit(2)
                .toArray();
        stalls = (member, containerId) -> member == 2 && (containerId == stalledIds[0] || containerId == stalledIds[1]);

        runForSeconds(30);

        assertThat(getExclusions()).isEmpty();
        assertThat(countContainers(2)).isEqualTo(4);
    }

    /** Member 1 has had slow appends, and member 3 is idle. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowAppendsOfAnotherMemberDelayAFailoverUnlessItIsCatchingUp(boolean isCatchingUp) {
        receivesAppends = (member, _) -> member != 3;
        heartbeatEdits.put(
                1L,
                heartbeat -> heartbeat
                        .setMaxAppendLatencyMillis(1200)
                        .getCommitsBuilder()
                        .setCatchingUp(isCatchingUp));
        stalls = (member, _) -> member == 2;
        runForSeconds(7);

        assertThat(countContainers(2) == 0).isEqualTo(isCatchingUp);
    }

    @Test
    void stallOfAllMembersMovesNothingEvenIfTheyRecoverInTurn() {
        stalls = (_, _) -> true;
        runForSeconds(60);
        stalls = (member, _) -> member == 2;
        runForSeconds(5);

        assertThat(countMoves()).isZero();
    }

    @Test
    void containerThatStallsEverywhereMovesOnceAndExcludesNobody() {
        stalls = (_, containerId) -> containerId == 0;
        runForSeconds(300);
        stalls = (_, _) -> false;
        runForSeconds(1);

        assertThat(assignment.getContainers(0).getEpoch()).isEqualTo(2);
        assertThat(getExclusions()).isEmpty();
    }

    @Test
    void containerThatStallsOnTwoMembersReachesAThird() {
        registerMember(4, "node-4");
        registerMember(5, "node-5");
        runForSeconds(60);
        Set<Long> faultyMembers = new HashSet<>();
        stalls = (member, containerId) -> {
            if (containerId == 0 && faultyMembers.size() < 2) {
                faultyMembers.add(member);
            }
            return containerId == 0 && faultyMembers.contains(member);
        };
        runForSeconds(19);

        assertThat(faultyMembers).hasSize(2);
        assertThat(assignment.getContainers(0).getOwner()).isNotIn(faultyMembers);
        assertThat(getExclusions()).isEmpty();
    }

    @Test
    void containerThatStallsEverywhereVisitsOnlyMostMembers() {
        LongStream.rangeClosed(4, 6).forEach(member -> registerMember(member, "node-" + member));
        runForSeconds(60);
        long initialEpoch = assignment.getContainers(0).getEpoch();
        Set<Long> visitedMembers = new HashSet<>();
        stalls = (member, containerId) -> {
            if (containerId == 0) {
                visitedMembers.add(member);
            }
            return containerId == 0;
        };
        for (int second = 0; second < 600; second++) {
            runForSeconds(1);
            assertThat(getExclusions()).isEmpty();
        }

        assertThat(visitedMembers).hasSize(4);
        assertThat(assignment.getContainers(0).getEpoch()).isEqualTo(initialEpoch + 3);
    }

    @Test
    void containerThatHasCommittedSinceItsLastStallMovesAgain() {
        for (int round = 0; round < 2; round++) {
            long owner = assignment.getContainers(0).getOwner();
            stalls = (member, containerId) -> member == owner && containerId == 0;
            runForSeconds(7);

            assertThat(assignment.getContainers(0).getOwner()).isNotEqualTo(owner);
        }
    }

    @Test
    void stalledMemberReceivesNoContainerAlthoughNoAppendFollows() {
        Assignment initial = assignment;
        stalls = (member, _) -> member == 2;
        receivesAppends = (_, containerId) -> initial.getContainers(containerId).getOwner() != 2;
        runForSeconds(8);

        assertThat(countContainers(2)).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"OPENING", "FAILED"})
    void drainToOnlyDestinationIsCancelledIfItStallsAndLaterRepeated(HostedContainer.State state) {
        failures.put(3L, PeerHealth.Missing.REFUSED);
        runForSeconds(5);
        targetState = state;
        // The owner has handed off, and serves a container again only once it has no target.
        heartbeatEdits.put(
                1L,
                heartbeat -> heartbeat.getContainersBuilderList().stream()
                        .filter(report -> assignment
                                        .getContainers(report.getContainerId())
                                        .getTarget()
                                != 0)
                        .forEach(report -> report.setState(HostedContainer.State.STOPPED)));
        heartbeatEdits.put(
                2L,
                heartbeat -> heartbeat.getContainersBuilderList().stream()
                        .filter(report -> report.getState() == HostedContainer.State.OPENING)
                        .forEach(report -> report.setWaitMillis(PeerHealth.STALL_TIMEOUT.toMillis())));
        Assignment.Builder next = assignment.toBuilder();
        next.getMembersBuilder(0).setDraining(true);
        assignment = next.build();
        runForSeconds(1);

        assertThat(assignment.getContainersList()).allMatch(entry -> entry.getTarget() == 0);
        assertNothingMoves();

        targetState = HostedContainer.State.SERVING;
        runForSeconds(15);
        assertThat(countContainers(1)).isZero();
    }

    @Test
    void sharedStoreFaultDelaysFailoverOfStalledContainers() {
        startSharedFault(Stall.STORE);
        runForSeconds(15);
        stalls = (member, _) -> member == 3;
        runForSeconds(20);
        assertThat(countContainers(3)).isPositive();

        runForSeconds(2);
        assertThat(countContainers(3)).isZero();
    }

    @Test
    void reportAloneNeitherExcludesMemberNorKeepsItEmpty() {
        receivesAppends = (_, _) -> false;
        heartbeatEdits.put(3L, heartbeat -> heartbeat.addReportedMembers(2));
        assertNothingMoves();
        heartbeatEdits.put(3L, heartbeat -> heartbeat.addReportedMembers(4));
        registerMember(4, "node-4");
        runForSeconds(30);
        assertThat(countContainers(4)).isPositive();

        assertThat(getExclusions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost peer", "missing credential"})
    void reportedMemberLosesItsContainersOnlyIfNoClientReachesIt(String secondSource) {
        heartbeatEdits.put(3L, heartbeat -> {
            heartbeat.addReportedMembers(2);
            if (secondSource.equals("lost peer")) {
                heartbeat.addLostPeers(2);
            } else {
                heartbeat.setCredentialBits(ByteString.copyFrom(new byte[] {1}));
            }
        });
        assertNothingMoves();

        receivesAppends = (member, _) -> member != 2;
        runForSeconds(1);
        assertThat(countContainers(2)).isZero();
        assertThat(getExclusions()).containsExactly(Exclusion.UNUSABLE);
    }

    @Test
    void reportedZoneLosesItsContainersAlthoughNoMemberReceivesAppends() {
        receivesAppends = (_, _) -> false;
        LongStream.rangeClosed(4, 6).forEach(member -> registerMember(member, "node-" + member));
        runForSeconds(60);
        assertThat(countContainers(2)).isPositive();

        heartbeatEdits.put(1L, heartbeat -> addConfirmedReports(heartbeat, 2L, 3L));
        runForSeconds(1);

        assertThat(countContainers(2) + countContainers(3)).isZero();
        assertThat(getExclusions()).containsOnly(Exclusion.UNUSABLE);
    }

    @Test
    void clientThatReportsMostMembersMovesNothing() {
        receivesAppends = (_, _) -> false;
        heartbeatEdits.put(3L, heartbeat -> addConfirmedReports(heartbeat, 1L, 2L));
        assertNothingMoves();
    }

    @Test
    void reportsOfOtherMembersDoNotPreventFailoverOfStalledContainers() {
        heartbeatEdits.put(3L, heartbeat -> addConfirmedReports(heartbeat, 1L, 3L));
        stalls = (member, _) -> member == 2;
        runForSeconds(7);

        assertThat(countContainers(2)).isZero();
        assertThat(getExclusions()).containsExactly(Exclusion.STALLED);
        assertNothingMoves();
    }

    @Test
    void memberWhoseAppendsStopLosesItsContainersWithoutReport() {
        receivesAppends = (member, _) -> member != 2;
        runForSeconds(5);

        assertThat(countContainers(2)).isZero();
        assertThat(getExclusions()).containsExactly(Exclusion.UNUSABLE);
    }

    /** The appends of the container that was handed off resume 0.6 s before the others. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void pauseOfTheOnlyProducerOfAMemberExcludesNobody(int containerCount) {
        List<Integer> ownedIds = IntStream.range(0, CONTAINER_COUNT)
                .filter(id -> owners[id] == 2)
                .boxed()
                .toList();
        Assignment.Builder next = assignment.toBuilder();
        IntStream.range(0, CONTAINER_COUNT)
                .forEach(id -> next.getContainersBuilder(id).setPinned(true));
        ownedIds.stream()
                .skip(containerCount)
                .forEach(id -> next.getContainersBuilder(id).setTarget(3));
        assignment = next.build();
        runForSeconds(10);
        assertThat(countContainers(2)).isEqualTo(containerCount);

        receivesAppends = (_, id) -> !ownedIds.subList(0, containerCount).contains(id);
        runForSeconds(4);
        assertThat(countContainers(2)).isEqualTo(containerCount - 1);
        receivesAppends = (member, _) -> member != 2;
        for (int step = 0; step < 20; step++) {
            if (step == 3) {
                receivesAppends = (_, _) -> true;
            }
            runStep();
            assertThat(getExclusions()).isEmpty();
        }
    }

    @Test
    void moveThatStopsAppendsIsUndoneAndItsTargetKeepsOtherClients() {
        int movedId = moveContainerFromOneToTwo();
        receivesAppends = (member, containerId) -> member != 2 || containerId != movedId;
        runForSeconds(2);
        assertThat(assignment.getContainers(movedId).getOwner()).isEqualTo(2);
        runForSeconds(3);

        assertThat(assignment.getContainers(movedId).getOwner()).isOne();
        failures.put(3L, PeerHealth.Missing.REFUSED);
        runForSeconds(30);
        assertThat(countContainers(2)).isEqualTo(4);
    }

    @Test
    void endOfAllAppendsMovesNothing() {
        receivesAppends = (_, _) -> false;
        assertNothingMoves();
    }

    @Test
    void endOfAppendsToOneMemberMovesOneContainerAndExcludesNobody() {
        Assignment initial = assignment;
        receivesAppends = (_, containerId) -> initial.getContainers(containerId).getOwner() != 2;
        runForSeconds(30);

        assertThat(countMoves()).isOne();
        assertThat(getExclusions()).isEmpty();
    }

    @Test
    void containerThatMovedForStoppedAppendsMovesAgainIfItStalls() {
        Assignment initial = assignment;
        receivesAppends = (_, containerId) -> initial.getContainers(containerId).getOwner() != 2;
        stalls = (member, containerId) ->
                member != initial.getContainers(containerId).getOwner();
        runForSeconds(20);

        assertThat(countMoves()).isGreaterThan(1);
    }

    @Test
    void moveBetweenBurstsOfAppendsIsNotUndone() {
        for (int burst = 0; burst < 3; burst++) {
            receivesAppends = (_, _) -> false;
            runForSeconds(5);
            receivesAppends = (_, _) -> true;
            runForSeconds(3);
        }
        receivesAppends = (_, _) -> false;
        moveContainerFromOneToTwo();
        runForSeconds(10);

        assertThat(countMoves()).isOne();
    }

    @Test
    void stalledContainerMovesToTheOnlyOtherMemberAlthoughItLacksCredential() {
        failures.put(3L, PeerHealth.Missing.REFUSED);
        registrations.remove(3L);
        heartbeatEdits.put(1L, heartbeat -> heartbeat.setCredentialBits(ByteString.copyFrom(new byte[] {0b11})));
        heartbeatEdits.put(2L, heartbeat -> heartbeat.setCredentialBits(ByteString.copyFrom(new byte[] {0b01})));
        runForSeconds(30);
        assertThat(countContainers(1)).isPositive();

        stalls = (owner, _) -> owner == 1;
        runForSeconds(15);

        assertThat(countContainers(1)).isZero();
    }

    @Test
    void balancingAvoidsMemberThatLacksCredential() {
        for (long member = 1; member <= 3; member++) {
            byte[] bits = {(byte) (member == 2 ? 0b01 : 0b11)};
            heartbeatEdits.put(member, heartbeat -> heartbeat.setCredentialBits(ByteString.copyFrom(bits)));
        }
        IntStream.range(0, CONTAINER_COUNT)
                .filter(containerId -> owners[containerId] != 2)
                .forEach(containerId -> loadsByContainer.put(containerId, 10_000_000L));
        assertNothingMoves();

        heartbeatEdits.clear();
        runForSeconds(1);
        assertThat(countMoves()).isPositive();
    }

    @Override
    void runStep() {
        for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
            long owner = assignment.getContainers(containerId).getOwner();
            if (owner != owners[containerId]) {
                owners[containerId] = owner;
                appendCounts[containerId] = 0;
                waitMillis[containerId] = 0;
            }
            boolean stalled = stalls.test(owner, containerId);
            waitMillis[containerId] = stalled ? waitMillis[containerId] + ClusterAgent.TICK_INTERVAL.toMillis() : 0;
            appendCounts[containerId] += !stalled && receivesAppends.test(owner, containerId) ? 1 : 0;
        }
        super.runStep();
    }

    @Override
    PeerHealth getHealth(long member) {
        PeerHealth health = super.getHealth(member);
        Heartbeat.Builder heartbeat = health.heartbeat().toBuilder();
        for (HostedContainer.Builder report : heartbeat.getContainersBuilderList()) {
            int containerId = report.getContainerId();
            if (owners[containerId] == member) {
                report.setAppendCount(appendCounts[containerId])
                        .setWaitMillis(waitMillis[containerId])
                        .setState(waitMillis[containerId] > 0 ? stalledState : report.getState());
                heartbeat.setReceivesAppends(
                        heartbeat.getReceivesAppends() || receivesAppends.test(member, containerId));
            }
        }
        return health.isAlive() ? new PeerHealth.Alive(heartbeat.build()) : health;
    }

    private static void addConfirmedReports(Heartbeat.Builder heartbeat, Long... members) {
        heartbeat.addAllReportedMembers(List.of(members)).addAllLostPeers(List.of(members));
    }

    private int moveContainerFromOneToTwo() {
        int containerId = IntStream.range(0, CONTAINER_COUNT)
                .filter(id -> owners[id] == 1)
                .findFirst()
                .orElseThrow();
        Assignment.Builder next = assignment.toBuilder();
        next.getContainersBuilder(containerId).setTarget(2).setPinned(true);
        assignment = next.build();
        return containerId;
    }

    private long countMoves() {
        return assignment.getContainersList().stream()
                        .mapToLong(ContainerEntry::getEpoch)
                        .sum()
                - CONTAINER_COUNT;
    }

    private List<Exclusion> getExclusions() {
        return assignment.getMembersList().stream()
                .map(MemberEntry::getExclusion)
                .filter(exclusion -> exclusion != Exclusion.NOT_EXCLUDED)
                .toList();
    }
}
