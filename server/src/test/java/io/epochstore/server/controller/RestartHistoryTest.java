package io.epochstore.server.controller;

import static io.epochstore.server.placement.Uptime.COLD;
import static io.epochstore.server.placement.Uptime.RESTARTED;
import static io.epochstore.server.placement.Uptime.STARTING;
import static io.epochstore.server.placement.Uptime.WARM;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.placement.Uptime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestartHistoryTest {
    private final RestartHistory history = new RestartHistory();

    @Test
    void onlyProcessThatFollowsDrainCountsAsRestarted() {
        MemberEntry unchanged = createEntry(1, "unchanged", false);
        history.observeMembers(
                List.of(unchanged, createEntry(2, "drained", true), createEntry(3, "crashed", false)), 0);
        history.observeMembers(
                List.of(unchanged, createEntry(4, "drained", false), createEntry(5, "crashed", false)),
                SECONDS.toNanos(5));

        assertThat(getUptimes(9)).containsExactly(WARM, STARTING, STARTING);
        assertThat(getUptimes(34)).containsExactly(WARM, COLD, COLD);
        assertThat(getUptimes(35)).containsExactly(WARM, RESTARTED, WARM);
    }

    private Stream<Uptime> getUptimes(int nowSeconds) {
        return Stream.of(1L, 4L, 5L).map(member -> history.getUptime(member, SECONDS.toNanos(nowSeconds)));
    }

    private static MemberEntry createEntry(long incarnation, String nodeId, boolean draining) {
        return MemberEntry.newBuilder()
                .setMember(Member.newBuilder().setIncarnation(incarnation).setNodeId(nodeId))
                .setDraining(draining)
                .build();
    }
}
