package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the controller keeps in service in a cluster of six members. */
class CapacityTest extends ControllerFixture {
    @BeforeEach
    void startSixMembers() {
        LongStream.rangeClosed(4, 6).forEach(member -> registerMember(member, "node-" + member));
        runForSeconds(90);
    }

    @Test
    void slowMembersShareFailoverOfLostZone() {
        List.of(3L, 4L).forEach(member -> probeMillis.put(member, ProbeResult.Kind.SCHEDULING, 450L));
        runForSeconds(1);
        assertThat(countContainers(3) + countContainers(4)).isZero();

        failures.putAll(Map.of(5L, PeerHealth.Missing.SILENT, 6L, PeerHealth.Missing.SILENT));
        runStep();

        assertThat(countExclusions()).isZero();
        assertThat(countContainers(3) + countContainers(4)).isPositive();
    }

    @Test
    void saturatedMembersThatStillCommitAreNotExcludedBeyondLimit() {
        failures.putAll(Map.of(5L, PeerHealth.Missing.SILENT, 6L, PeerHealth.Missing.SILENT));
        runForSeconds(5);

        probeMillis.put(4L, ProbeResult.Kind.PEER, 10_000L);
        runForSeconds(10);
        assertThat(countExclusions()).isZero();

        heartbeatEdits.put(4L, heartbeat -> heartbeat.clearMaxAppendLatencyMillis());
        runStep();
        assertThat(countExclusions()).isOne();
    }

    @Test
    void slowTransferProbesDoNotExcludeALoadedMemberWithAQueue() {
        IntStream.range(0, CONTAINER_COUNT).forEach(containerId -> loadsByContainer.put(containerId, 2_000_000L));
        heartbeatEdits.put(
                4L,
                heartbeat ->
                        heartbeat.getCommitsBuilder().setMeanDelayMillis(380).setPeakDelayMillis(60));
        probeMillis.put(4L, ProbeResult.Kind.CHUNK_STORE, 3_000L);

        runForSeconds(10);

        assertThat(countExclusions()).isZero();
    }

    @Test
    void drainingMemberWithoutHeartbeatIsNotFailedOver() {
        Assignment.Builder next = assignment.toBuilder();
        next.getMembersBuilder(1).setDraining(true);
        assignment = next.build();
        failures.put(2L, PeerHealth.Missing.UNKNOWN);

        runStep();

        assertThat(countExclusions()).isZero();
        assertThat(countContainers(2)).isPositive();
    }

    @Test
    void memberIsSuspectedFromItsReturnAfterStoreFailureUntilItsBackoffEnds() {
        storeHealths.putAll(Map.of(1L, StoreHealth.VERIFIED, 2L, StoreHealth.UNREACHABLE));
        runForSeconds(1);
        storeHealths.clear();

        runStep();
        assertThat(createView().findEntry(2)).hasValueSatisfying(entry -> {
            assertThat(entry.getLive()).isTrue();
            assertThat(entry.getSuspected()).isTrue();
        });
        runForSeconds(6);
        assertThat(assignment.getMembersList()).noneMatch(MemberEntry::getSuspected);
    }

    private long countExclusions() {
        return assignment.getMembersList().stream()
                .filter(entry -> entry.getExclusion() != Exclusion.NOT_EXCLUDED)
                .count();
    }
}
