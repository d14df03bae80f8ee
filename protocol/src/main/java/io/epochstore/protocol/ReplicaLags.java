package io.epochstore.protocol;

import io.epochstore.protocol.v1.NodeReport;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;

/** Combines the replica lags in the reports of nodes. */
public final class ReplicaLags {
    private ReplicaLags() {}

    /** Returns the lowest lag, which is that of the node to which the follower reported last. */
    public static Optional<Duration> findLag(Collection<NodeReport> reports) {
        return reports.stream()
                .filter(NodeReport::hasReplicaLagMillis)
                .map(report -> Duration.ofMillis(report.getReplicaLagMillis()))
                .min(Comparator.naturalOrder());
    }
}
