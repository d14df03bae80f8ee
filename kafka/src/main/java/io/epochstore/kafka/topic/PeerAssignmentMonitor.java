package io.epochstore.kafka.topic;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.HostContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the {@link ClusterMap} the assignment of a peer while this node cannot reach ZooKeeper. A Kafka client keeps asking the node to
 * which it is connected, and would otherwise never learn of a failover.
 */
public final class PeerAssignmentMonitor implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final ClusterMap cluster;
    private final ClusterSegments segments;
    private final CompletableFuture<Void> closure = new CompletableFuture<>();

    /** Advances past each peer that does not answer. Confined to the monitor's task. */
    private int peerIndex;

    public PeerAssignmentMonitor(ClusterMap cluster, ClusterSegments segments) {
        this.cluster = cluster;
        this.segments = segments;
    }

    public void start() {
        Scheduler scheduler = cluster.context().scheduler();
        scheduler.start("kafka-assignment-monitor", () -> {
            while (!scheduler.awaitCompletion(closure, INTERVAL)) {
                updateAssignment();
            }
        });
    }

    @Override
    public void close() {
        closure.complete(null);
    }

    private void updateAssignment() {
        HostContext context = cluster.context();
        if (!context.coordinator().isStale()) {
            cluster.setPeerAssignment(Optional.empty());
            return;
        }
        List<Member> peers = cluster.listLiveMembers().stream()
                .filter(member -> !member.getNodeId().equals(context.self().getNodeId()))
                .toList();
        if (!peers.isEmpty()) {
            peerIndex %= peers.size();
            Optional<Assignment> assignment = segments.findAssignment(peers.get(peerIndex));
            if (assignment.isPresent()) {
                cluster.setPeerAssignment(assignment);
            } else {
                peerIndex++;
            }
        }
    }
}
