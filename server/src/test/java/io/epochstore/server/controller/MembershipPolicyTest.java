package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipPolicyTest extends ControllerFixture {
    @Test
    void onlyConfirmedFailuresMoveContainers() {
        failures.putAll(Map.of(2L, PeerHealth.Missing.UNKNOWN, 3L, PeerHealth.Missing.UNKNOWN));
        assertNothingMoves();

        failures.putAll(Map.of(2L, PeerHealth.Missing.SILENT, 3L, PeerHealth.Missing.REFUSED));
        runStep();
        assertThat(countContainers(1)).isEqualTo(CONTAINER_COUNT);
    }

    @Test
    void memberOfOlderFormatIsNotAdmittedAgain() {
        Assignment.Builder upgraded = assignment.toBuilder();
        upgraded.getMembersBuilder(0).getMemberBuilder().setFormatVersion(2);
        upgraded.getMembersBuilder(2).getMemberBuilder().setFormatVersion(2);
        assignment = upgraded.build();
        failures.put(2L, PeerHealth.Missing.SILENT);
        runForSeconds(30);

        failures.remove(2L);
        runForSeconds(120);

        assertThat(createView().getLiveMembers()).hasSize(2);
        assertThat(countContainers(2)).isZero();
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
    void resumedMemberReceivesNoContainerUntilBackoffEnds() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        runForSeconds(30);
        failures.remove(2L);

        runForSeconds(4);
        assertThat(countContainers(2)).isZero();
        runForSeconds(2);
        assertThat(countContainers(2)).isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "SILENCE, true, 1, 2",
        "SILENCE, true, 5, 6",
        "STORE, false, 1, 2",
        "STORE, false, 5, 6",
        "STORE, true, 1, 1",
        "STORE, true, 5, 4"
    })
    void recurringStallsCauseBoundedFailoversUntilTheyCease(
            Stall stall, boolean canCommit, int seconds, int expectedFailoverCount) {
        if (!canCommit) {
            for (long member = 2; member <= 3; member++) {
                heartbeatEdits.put(member, heartbeat -> heartbeat.setLogHealth(heartbeat.getStoreHealth()));
            }
        }
        assertThat(IntStream.range(0, 100).filter(index -> causesFailover(stall, 2 + index % 2, seconds)))
                .hasSize(expectedFailoverCount);

        runForSeconds(60);
        assertThat(causesFailover(stall, 2, 1)).isTrue();
    }

    @Test
    void longOrSimultaneousPausesDoNotDelayLaterFailover() {
        assertThat(IntStream.range(0, 10).filter(_ -> causesFailover(Stall.SILENCE, 2, 15)))
                .hasSize(10);
        failures.put(3L, PeerHealth.Missing.SILENT);
        causesFailover(Stall.SILENCE, 2, 1);

        runForSeconds(5);

        assertThat(causesFailover(Stall.SILENCE, 3, 1)).isTrue();
    }

    @Test
    void failoverDuringSharedFaultStillFollowsRefusalExpiredSessionAndLongSilence() {
        startSharedFault(Stall.SILENCE);
        assertThat(causesFailover(Stall.SILENCE, 3, 14)).isFalse();
        assertThat(causesFailover(Stall.SILENCE, 3, 16)).isTrue();

        failures.putAll(Map.of(2L, PeerHealth.Missing.SILENT, 3L, PeerHealth.Missing.REFUSED));
        registrations.remove(2L);
        runStep();
        assertThat(createView().getLiveMembers()).hasSize(1);
    }

    @Test
    void memberThatRegainsItsLogRejoinsWhileChunkBucketIsDownForAll() {
        for (long member = 1; member <= 3; member++) {
            storeHealths.put(member, StoreHealth.UNREACHABLE);
            StoreHealth logHealth = member == 2 ? StoreHealth.UNREACHABLE : StoreHealth.VERIFIED;
            heartbeatEdits.put(member, heartbeat -> heartbeat.setLogHealth(logHealth));
        }
        runForSeconds(4);
        assertThat(getLiveIncarnations()).containsExactly(1L, 3L);

        heartbeatEdits.put(2L, heartbeat -> heartbeat.setLogHealth(StoreHealth.VERIFIED));
        runForSeconds(1);

        assertThat(getLiveIncarnations()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void memberWithoutLogFailsOverWhileChunkBucketIsDownForAll() {
        for (long member = 1; member <= 3; member++) {
            storeHealths.put(member, StoreHealth.UNREACHABLE);
            heartbeatEdits.put(member, heartbeat -> heartbeat.setLogHealth(StoreHealth.VERIFIED));
        }
        assertNothingMoves();

        heartbeatEdits.put(2L, heartbeat -> heartbeat.setLogHealth(StoreHealth.UNREACHABLE));
        runStep();

        assertThat(getLiveIncarnations()).containsExactly(1L, 3L);
        assertThat(countContainers(2)).isZero();
    }

    @Test
    void storeCongestionDelaysOnlyStoreFailover() {
        startSharedFault(Stall.STORE);

        assertThat(causesFailover(Stall.SILENCE, 3, 1)).isTrue();
        assertThat(causesFailover(Stall.STORE, 3, 14)).isFalse();
        assertThat(causesFailover(Stall.STORE, 3, 16)).isTrue();
    }

    @Test
    void failuresWithinABackoffDoNotLengthenIt() {
        for (int index = 0; index < 6; index++) {
            assertThat(causesFailover(Stall.SILENCE, 2, 2)).isTrue();
            assertThat(countContainers(2)).isZero();
        }

        runForSeconds(10);

        assertThat(countContainers(2)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void membersThatCanCommitFailOverBeyondAThirdOnlyAfterADelay(boolean firstHasReturned) {
        if (firstHasReturned) {
            assertThat(causesFailover(Stall.STORE, 2, 1)).isTrue();
        } else {
            storeHealths.put(2L, StoreHealth.UNREACHABLE);
        }
        storeHealths.putAll(Map.of(1L, StoreHealth.VERIFIED, 3L, StoreHealth.UNREACHABLE));

        runForSeconds(3);
        assertThat(countContainers(2)).isZero();
        assertThat(countContainers(3)).isGreaterThanOrEqualTo(4);

        runForSeconds(13);
        assertThat(countContainers(3)).isZero();
    }

    @Test
    void secondCrashStartsBackoff() {
        crashAndRestart(2, 4, "node-2");
        assertThat(countContainers(4)).isPositive();

        crashAndRestart(4, 5, "node-2");
        assertThat(countContainers(5)).isZero();
        runForSeconds(10);
        assertThat(countContainers(5)).isPositive();
    }

    @Test
    void resumedProcessIsNotLiveWhileItsReplacementIs() {
        failures.put(2L, PeerHealth.Missing.SILENT);
        registerMember(4, "node-2");
        runForSeconds(1);
        failures.clear();
        runForSeconds(60);
        assertThat(getLiveIncarnations()).containsExactly(1L, 3L, 4L);

        failures.put(4L, PeerHealth.Missing.REFUSED);
        runStep();
        assertThat(getLiveIncarnations()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void secondProcessDisplacesOnlyDrainedOne() {
        registerMember(4, "node-2");
        assertNothingMoves();
        assertThat(getLiveIncarnations()).containsExactly(1L, 2L, 3L);

        Assignment.Builder next = assignment.toBuilder();
        next.getMembersBuilder(1).setDraining(true);
        assignment = next.build();
        runStep();
        assertThat(getLiveIncarnations()).containsExactly(1L, 2L, 3L);
        runForSeconds(1);
        assertThat(getLiveIncarnations()).containsExactly(1L, 3L, 4L);
    }

    private List<Long> getLiveIncarnations() {
        return createView().getLiveMembers().stream()
                .map(entry -> entry.getMember().getIncarnation())
                .toList();
    }

    private void crashAndRestart(long oldIncarnation, long newIncarnation, String nodeId) {
        failures.put(oldIncarnation, PeerHealth.Missing.REFUSED);
        runForSeconds(1);
        registerMember(newIncarnation, nodeId);
        runForSeconds(STARTUP_SECONDS + 1);
    }
}
