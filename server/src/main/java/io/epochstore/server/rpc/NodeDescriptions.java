package io.epochstore.server.rpc;

import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.DepartedMembers;
import io.epochstore.server.health.MemberHealth;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the members of an assignment for the operator API. */
final class NodeDescriptions {
    private NodeDescriptions() {}

    static List<NodeDescription> describeLiveNodes(ClusterView view) {
        return view.getLiveMembers().stream()
                .map(entry -> {
                    MemberHealth health = MemberHealth.readFrom(entry);
                    return describeNode(entry)
                            .setWeightPercent(health.isExcluded() ? 0 : health.weightPercent())
                            .setExclusion(health.describeExclusion())
                            .build();
                })
                .toList();
    }

    /** Returns one description for each node id that has no live process, unless it was drained. */
    static List<NodeDescription> describeFailedNodes(ClusterView view, long nowMillis) {
        Set<String> describedIds = view.getLiveMembers().stream()
                .map(entry -> entry.getMember().getNodeId())
                .collect(Collectors.toSet());
        return Stream.concat(
                        view.assignment().getMembersList().stream(),
                        DepartedMembers.listEntries(view.assignment(), nowMillis).stream())
                .filter(entry -> !entry.getDraining()
                        && describedIds.add(entry.getMember().getNodeId()))
                .map(entry -> describeNode(entry).build())
                .toList();
    }

    private static NodeDescription.Builder describeNode(MemberEntry entry) {
        return NodeDescription.newBuilder()
                .setNodeId(entry.getMember().getNodeId())
                .setAddress(entry.getMember().getClientAddress())
                .setZone(entry.getMember().getZone())
                .setDraining(entry.getDraining());
    }
}
