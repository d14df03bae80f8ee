package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Members 1 to 3 have format 7, and member 4 has joined with format 8. */
class UpgradePolicyTest extends ControllerFixture {
    @BeforeEach
    void startNewerMember() {
        registrations.replaceAll(
                (_, member) -> member.toBuilder().setFormatVersion(7).build());
        editAssignment(next -> next.getMembersBuilderList()
                .forEach(entry -> entry.getMemberBuilder().setFormatVersion(7)));
        formatVersion = 8;
        registerMember(4, "node-4");
        controller = new Controller(4);
        runForSeconds(60);
    }

    @Test
    void balancingUpgradesContainersOnlyOnceTwoMembersCanReadThem() {
        assertThat(createView().getLiveMembers()).hasSize(4);
        assertThat(countContainers(4)).isZero();

        registerMember(5, "node-5");
        runForSeconds(60);

        assertThat(List.of(4L, 5L)).allMatch(member -> countContainers(member) > 0);
        assertThat(assignment.getContainersList())
                .allMatch(entry -> entry.getFormatVersion() == (entry.getOwner() > 3 ? 8 : 7));
    }

    @Test
    void upgradedContainersWaitForNewerMemberEvenIfItIsInBackoff() {
        moveAllContainersToNewerMember();
        controller = new Controller(1);
        failures.put(4L, PeerHealth.Missing.SILENT);
        runForSeconds(30);
        assertThat(countContainers(0)).isEqualTo(CONTAINER_COUNT);

        failures.clear();
        runStep();
        assertThat(countContainers(4)).isEqualTo(CONTAINER_COUNT);
    }

    @Test
    void neitherBalancingNorDrainNorExclusionMovesUpgradedContainerToOlderMember() {
        moveAllContainersToNewerMember();
        probeMillis.put(4L, ProbeResult.Kind.SCHEDULING, 1_000L);
        assertNothingMoves();

        probeMillis.clear();
        editAssignment(next -> next.getMembersBuilder(0).setDraining(true));
        assertNothingMoves();

        registerMember(5, "node-5");
        registerMember(6, "node-6");
        runForSeconds(90);
        assertThat(countContainers(5) + countContainers(6)).isEqualTo(CONTAINER_COUNT);
    }

    @Test
    void decisionsOfControllerThatIgnoresFormatsAreRevoked() {
        moveAllContainersToNewerMember();
        heartbeatEdits.put(1L, heartbeat -> heartbeat.clearContainers());
        editAssignment(next -> {
            next.getContainersBuilder(0).setOwner(1).setServing(false);
            next.getContainersBuilder(1).setTarget(1);
        });

        runStep();

        assertThat(assignment.getContainersList()).allMatch(entry -> entry.getOwner() == 4 && entry.getTarget() == 0);
    }

    @Test
    void containerThatOlderMemberFailsToOpenMovesToNewerOne() {
        ContainerEntry entry = assignment.getContainers(0);
        heartbeatEdits.put(
                entry.getOwner(),
                heartbeat -> heartbeat.getContainersBuilderList().stream()
                        .filter(report -> report.getContainerId() == 0)
                        .forEach(report -> report.setState(HostedContainer.State.FAILED)));

        runStep();

        assertThat(assignment.getContainers(0).getOwner()).isEqualTo(4);
    }

    private void moveAllContainersToNewerMember() {
        editAssignment(next -> next.getContainersBuilderList().forEach(entry -> entry.setTarget(4)));
        runForSeconds(1);
        assertThat(countContainers(4)).isEqualTo(CONTAINER_COUNT);
    }

    private void editAssignment(Consumer<Assignment.Builder> change) {
        Assignment.Builder next = assignment.toBuilder();
        change.accept(next);
        assignment = next.build();
    }
}
