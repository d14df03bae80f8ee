package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObservationTest {
    @ParameterizedTest
    @CsvSource({"2, 1, false", "3, 1, false", "3, 2, true", "4, 2, true", "5, 2, false", "6, 3, true"})
    void observerSuspectsItselfIfMostPeersFail(int memberCount, int failedCount, boolean expected) {
        Assignment.Builder assignment = Assignment.newBuilder();
        for (long member = 1; member <= memberCount; member++) {
            assignment.addMembersBuilder().setLive(true).getMemberBuilder().setIncarnation(member);
        }
        var alive = new PeerHealth.Alive(Heartbeat.getDefaultInstance());
        var observation = new Observation(
                memberCount,
                new ClusterView(assignment.build(), 0, Map.of()),
                member -> member <= failedCount ? PeerHealth.Missing.SILENT : alive,
                0);

        assertThat(observation.isInMinority()).isEqualTo(expected);
    }
}
