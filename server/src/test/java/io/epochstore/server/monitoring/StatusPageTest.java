package io.epochstore.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.ContainerReport;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.TakeoverReport;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.monitoring.ClusterSnapshot.MemberReport;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StatusPageTest {
    private static final String MARKUP = "<b>\"&";

    @Test
    void escapesEveryReportedString() {
        assertThat(renderPage(createOwner(MARKUP, 1)))
                .contains("&lt;b&gt;&quot;&amp;")
                .doesNotContain("<b>");
    }

    @Test
    void showsHighestEpochAndUnassignedContainers() {
        assertThat(renderPage(createOwner("successor", 42), createOwner("fenced", 41)))
                .contains("1 of 2 containers serving", ">42<", ">unassigned<")
                .doesNotContain(">41<");
    }

    @Test
    void showsTheLagOfTheLatestReport() {
        assertThat(renderPage(createOwner("a", 1))).doesNotContain("Replica");
        assertThat(renderPage(
                        createOwner("a", 1),
                        withLag(createOwner("b", 2), 90_000),
                        withLag(createOwner("c", 3), 12_500)))
                .contains("Replica lag: 12 s");
    }

    private static MemberReport withLag(MemberReport member, long lagMillis) {
        return new MemberReport(
                member.entry(),
                member.report()
                        .map(report -> report.toBuilder()
                                .setReplicaLagMillis(lagMillis)
                                .build()));
    }

    private static MemberReport createOwner(String nodeId, long epoch) {
        MemberEntry entry = MemberEntry.newBuilder()
                .setMember(Member.newBuilder()
                        .setIncarnation(epoch)
                        .setNodeId(nodeId)
                        .setClientAddress(MARKUP))
                .setLive(true)
                .build();
        NodeReport report = NodeReport.newBuilder()
                .setNodeId(nodeId)
                .addContainers(ContainerReport.newBuilder().setEpoch(epoch))
                .addTakeovers(TakeoverReport.getDefaultInstance())
                .build();
        return new MemberReport(entry, Optional.of(report));
    }

    private static String renderPage(MemberReport... members) {
        Assignment assignment = Assignment.newBuilder()
                .addAllContainers(Collections.nCopies(2, ContainerEntry.getDefaultInstance()))
                .build();
        return StatusPage.renderPage(new ClusterSnapshot(
                MARKUP, MARKUP, Instant.EPOCH, new ClusterView(assignment, 0, Map.of()), false, List.of(members)));
    }
}
