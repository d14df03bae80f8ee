package io.epochstore.server.assignment;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstore.protocol.v1.peer.MemberEntry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Remembers the nodes that have left the assignment without a drain, as a killed one does when its session expires. Thread-safe. */
public final class DepartedMembers {
    /** A node id may never return. */
    private static final Duration RETENTION = Duration.ofDays(1);

    private static final int MAX_NODE_COUNT = 1024;

    private final Cache<String, MemberEntry> entriesByNodeId = CacheBuilder.newBuilder()
            .expireAfterWrite(RETENTION)
            .maximumSize(MAX_NODE_COUNT)
            .build();

    private List<MemberEntry> previousEntries = List.of();

    public synchronized void observeView(ClusterView view) {
        Set<String> nodeIds = collectNodeIds(view);
        entriesByNodeId.invalidateAll(nodeIds);
        for (MemberEntry entry : previousEntries) {
            if (!entry.getDraining() && !nodeIds.contains(entry.getMember().getNodeId())) {
                entriesByNodeId.put(
                        entry.getMember().getNodeId(),
                        entry.toBuilder().setLive(false).build());
            }
        }
        previousEntries = view.assignment().getMembersList();
    }

    /** Returns an entry that is not live for each such node that {@code view} lacks. */
    public synchronized List<MemberEntry> listEntries(ClusterView view) {
        Set<String> nodeIds = collectNodeIds(view);
        return entriesByNodeId.asMap().values().stream()
                .filter(entry -> !nodeIds.contains(entry.getMember().getNodeId()))
                .toList();
    }

    private static Set<String> collectNodeIds(ClusterView view) {
        return view.assignment().getMembersList().stream()
                .map(entry -> entry.getMember().getNodeId())
                .collect(Collectors.toSet());
    }
}
