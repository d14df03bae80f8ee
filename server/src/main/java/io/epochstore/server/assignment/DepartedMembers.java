package io.epochstore.server.assignment;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.DepartedMember;
import io.epochstore.protocol.v1.peer.MemberEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The nodes that have left the assignment without a drain, as a killed one does when its session expires. The assignment
 * records them, so that a node that starts later knows them too.
 */
public final class DepartedMembers {
    /** A node id may never return. */
    private static final Duration RETENTION = Duration.ofDays(1);

    /** Bounds what these nodes add to each delta, and exceeds a third of 1,000 nodes. */
    private static final int MAX_NODE_COUNT = 400;

    private DepartedMembers() {}

    /** Returns {@code next} with the nodes that have departed since {@code previous}, and without those that have returned. */
    public static Assignment recordDepartures(Assignment previous, Assignment next, long nowMillis) {
        Set<String> knownIds = collectNodeIds(next);
        List<DepartedMember> departed =
                new ArrayList<>(streamCurrent(next, nowMillis).toList());
        departed.forEach(member -> knownIds.add(member.getNodeId()));
        for (MemberEntry entry : previous.getMembersList()) {
            if (!entry.getDraining() && knownIds.add(entry.getMember().getNodeId())) {
                departed.add(DepartedMember.newBuilder()
                        .setNodeId(entry.getMember().getNodeId())
                        .setClientAddress(entry.getMember().getClientAddress())
                        .setZone(entry.getMember().getZone())
                        .setTimeMillis(nowMillis)
                        .build());
            }
        }
        return next.toBuilder()
                .clearDepartedMembers()
                .addAllDepartedMembers(departed.subList(Math.max(0, departed.size() - MAX_NODE_COUNT), departed.size()))
                .build();
    }

    /** Returns an entry that is not live for each departed node. */
    public static List<MemberEntry> listEntries(Assignment assignment, long nowMillis) {
        return streamCurrent(assignment, nowMillis)
                .map(departed -> {
                    MemberEntry.Builder entry = MemberEntry.newBuilder();
                    entry.getMemberBuilder()
                            .setNodeId(departed.getNodeId())
                            .setClientAddress(departed.getClientAddress())
                            .setZone(departed.getZone());
                    return entry.build();
                })
                .toList();
    }

    private static Stream<DepartedMember> streamCurrent(Assignment assignment, long nowMillis) {
        Set<String> nodeIds = collectNodeIds(assignment);
        return assignment.getDepartedMembersList().stream()
                .filter(departed -> !nodeIds.contains(departed.getNodeId())
                        && nowMillis - departed.getTimeMillis() < RETENTION.toMillis());
    }

    private static Set<String> collectNodeIds(Assignment assignment) {
        return assignment.getMembersList().stream()
                .map(entry -> entry.getMember().getNodeId())
                .collect(Collectors.toCollection(HashSet::new));
    }
}
