package io.epochstore.server.monitoring;

import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.DepartedMembers;
import io.epochstore.server.host.HostContext;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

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
        Stream<MemberReport> departed =
                DepartedMembers.listEntries(view.assignment(), context.clock().currentTimeMillis()).stream()
                        .map(entry -> new MemberReport(entry, Optional.empty()));
        return new ClusterSnapshot(
                node.clusterId(),
                context.self().getNodeId(),
                Instant.now(),
                view,
                context.coordinator().isStale(),
                Stream.concat(responses.stream().map(context.scheduler()::await), departed)
                        .toList());
    }

    List<NodeReport> getReports() {
        return members.stream().flatMap(member -> member.report().stream()).toList();
    }
}
