package io.epochstore.server.monitoring;

import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.host.HostContext;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The content of the status page.
 *
 * @param nodeId the node that collected the snapshot
 * @param viewStale whether that node cannot reach ZooKeeper
 */
record ClusterSnapshot(
        String clusterId,
        String nodeId,
        Instant time,
        ClusterView view,
        boolean viewStale,
        List<MemberReport> members) {
    /** A member and, if it has answered, its report. */
    record MemberReport(MemberEntry entry, Optional<NodeReport> report) {
        String getNodeId() {
            return entry.getMember().getNodeId();
        }
    }

    /** Blocks until each member has answered or timed out. */
    static ClusterSnapshot collectSnapshot(MonitoredNode node) {
        HostContext context = node.context();
        ClusterView view = context.coordinator().getView();
        List<CompletableFuture<MemberReport>> responses = view.assignment().getMembersList().stream()
                .map(entry -> node.reportSource()
                        .apply(entry.getMember())
                        .handle((report, _) -> new MemberReport(entry, Optional.ofNullable(report))))
                .toList();
        return new ClusterSnapshot(
                node.clusterId(),
                context.self().getNodeId(),
                Instant.now(),
                view,
                context.coordinator().isStale(),
                responses.stream().map(context.scheduler()::await).toList());
    }

    List<NodeReport> getReports() {
        return members.stream().flatMap(member -> member.report().stream()).toList();
    }
}
