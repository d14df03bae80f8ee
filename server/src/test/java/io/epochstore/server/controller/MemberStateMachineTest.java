package io.epochstore.server.controller;

import static io.epochstore.server.placement.Uptime.COLD;
import static io.epochstore.server.placement.Uptime.RESTARTED;
import static io.epochstore.server.placement.Uptime.STARTING;
import static io.epochstore.server.placement.Uptime.WARM;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.PeerHealth;
import io.epochstore.server.placement.Uptime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemberStateMachineTest {
    private final MembershipPolicy membership = new MembershipPolicy();
    private List<MemberEntry> members = List.of();

    @Test
    void onlyProcessThatFollowsDrainCountsAsRestarted() {
        MemberEntry unchanged = createEntry(1, "unchanged", false);
        observeMembers(List.of(unchanged, createEntry(2, "drained", true), createEntry(3, "crashed", false)), 0);
        observeMembers(
                List.of(unchanged, createEntry(4, "drained", false), createEntry(5, "crashed", false)),
                SECONDS.toNanos(5));

        assertThat(getUptimes(9)).containsExactly(WARM, STARTING, STARTING);
        assertThat(getUptimes(34)).containsExactly(WARM, COLD, COLD);
        assertThat(getUptimes(35)).containsExactly(WARM, RESTARTED, WARM);
    }

    private Stream<Uptime> getUptimes(int nowSeconds) {
        return members.stream()
                .map(MemberEntry::getMember)
                .map(member ->
                        membership.getState(member).getUptime(member.getIncarnation(), SECONDS.toNanos(nowSeconds)));
    }

    private void observeMembers(List<MemberEntry> entries, long nowNanos) {
        members = entries;
        var view =
                new ClusterView(Assignment.newBuilder().addAllMembers(entries).build(), 0, Map.of());
        membership.observeMembers(new Observation(1, view, _ -> PeerHealth.Missing.UNKNOWN, nowNanos), List.of());
    }

    private static MemberEntry createEntry(long incarnation, String nodeId, boolean draining) {
        return MemberEntry.newBuilder()
                .setMember(Member.newBuilder().setIncarnation(incarnation).setNodeId(nodeId))
                .setDraining(draining)
                .build();
    }
}
