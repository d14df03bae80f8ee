package io.epochstore.server.controller;

import com.google.common.collect.Maps;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Withholds containers from a node that has failed recently, for twice as long after each failure. Not thread-safe. */
final class ProbationPolicy {
    private static final Duration INITIAL_PROBATION = Duration.ofSeconds(5);
    private static final int MAX_PROBATION_DOUBLINGS = 6;
    private static final Duration FAILURE_HISTORY_RETENTION = Duration.ofMinutes(10);

    /** Keyed by node id, so that a crash loop counts although each process has a new incarnation. */
    private final Map<String, FailureHistory> failures = new HashMap<>();

    private Map<Long, MemberEntry> previouslyLive = Map.of();

    /**
     * The recent failures of one node.
     *
     * @param incarnation the process that failed last
     * @param lastEventNanos when that process failed or, if it became live again, when it did so
     */
    private record FailureHistory(int failureCount, long incarnation, long lastEventNanos) {
        /** A new process takes load at once after a first failure. A process that resumes may still be overloaded. */
        boolean isOnProbation(MemberEntry entry, long nowNanos) {
            long probationNanos = INITIAL_PROBATION.toNanos() << Math.min(failureCount - 1, MAX_PROBATION_DOUBLINGS);
            boolean recent = nowNanos - lastEventNanos < probationNanos;
            return entry.getMember().getIncarnation() == incarnation
                    ? recent || !entry.getLive()
                    : recent && failureCount >= 2;
        }
    }

    void observeMembers(ClusterView view, long nowNanos) {
        failures.values()
                .removeIf(history -> nowNanos - history.lastEventNanos() > FAILURE_HISTORY_RETENTION.toNanos());
        Map<Long, MemberEntry> live = Maps.uniqueIndex(
                view.getLiveMembers(), entry -> entry.getMember().getIncarnation());
        previouslyLive.forEach((incarnation, entry) -> {
            if (!live.containsKey(incarnation) && !entry.getDraining()) {
                failures.merge(
                        entry.getMember().getNodeId(),
                        new FailureHistory(1, incarnation, nowNanos),
                        (history, _) -> new FailureHistory(history.failureCount() + 1, incarnation, nowNanos));
            }
        });
        live.forEach((incarnation, entry) -> {
            String nodeId = entry.getMember().getNodeId();
            FailureHistory history = failures.get(nodeId);
            if (history != null && history.incarnation() == incarnation && !previouslyLive.containsKey(incarnation)) {
                failures.put(nodeId, new FailureHistory(history.failureCount(), incarnation, nowNanos));
            }
        });
        previouslyLive = live;
    }

    boolean isOnProbation(MemberEntry entry, long nowNanos) {
        FailureHistory history = failures.get(entry.getMember().getNodeId());
        return history != null && history.isOnProbation(entry, nowNanos);
    }
}
