package io.epochstore.server.controller;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.server.heartbeat.PeerHealth;
import org.junit.jupiter.api.Test;

/** Three members that hold five containers each, so that two cannot hold all twelve. */
class ContainerLimitTest extends ControllerFixture {
    private static final int LIMIT = 5;

    ContainerLimitTest() {
        maxContainerCount = LIMIT;
    }

    @Test
    void failoverLeavesExcessUnownedUntilAMemberJoins() {
        crashMember(3);

        assertThat(countContainers(1)).isEqualTo(LIMIT);
        assertThat(countContainers(2)).isEqualTo(LIMIT);
        assertThat(countContainers(NO_MEMBER)).isEqualTo(2);
        assertNothingMoves();

        registerMember(4, "node-4");
        runForSeconds(60);
        assertThat(countContainers(NO_MEMBER)).isZero();
        assertThat(countContainers(4)).as("balancing relieves full members").isGreaterThan(2);
    }

    @Test
    void drainingMemberKeepsWhatOthersCannotHold() {
        var builder = assignment.toBuilder();
        builder.getMembersBuilderList().stream()
                .filter(entry -> entry.getMember().getIncarnation() == 3)
                .forEach(entry -> entry.setDraining(true));
        assignment = builder.build();
        runForSeconds(30);

        assertThat(countContainers(3)).isEqualTo(2);
        assertNothingMoves();
    }

    @Test
    void slowMemberKeepsWhatOthersCannotHold() {
        probeMillis.put(3L, ProbeResult.Kind.CHUNK_STORE, 5_000L);
        runForSeconds(30);

        assertThat(createView().getExclusion(registrations.get(3L))).isEqualTo(Exclusion.SLOW);
        assertThat(countContainers(3)).isEqualTo(2);
        assertNothingMoves();
    }

    @Test
    void stalledContainersStayIfOtherMembersAreFull() {
        crashMember(3);
        heartbeatEdits.put(1L, heartbeat -> heartbeat.setReceivesAppends(true));
        heartbeatEdits.put(
                2L, heartbeat -> heartbeat.getContainersBuilderList().forEach(report -> report.setWaitMillis(60_000)));

        assertNothingMoves();
        assertThat(createView().getExclusion(registrations.get(2L))).isEqualTo(Exclusion.NOT_EXCLUDED);
    }

    @Test
    void balancingSkipsAFullMemberOfLowLoad() {
        maxContainerCount = 1;
        registerMember(4, "node-4");
        runForSeconds(60);
        maxContainerCount = LIMIT;
        registerMember(5, "node-5");
        runForSeconds(60);

        assertThat(countContainers(4)).isEqualTo(1);
        assertThat(countContainers(5)).isGreaterThan(1);
        assertNothingMoves();
    }

    private void crashMember(long member) {
        registrations.remove(member);
        failures.put(member, PeerHealth.Missing.SILENT);
        runForSeconds(30);
    }
}
