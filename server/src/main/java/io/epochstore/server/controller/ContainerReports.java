package io.epochstore.server.controller;

import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Reads each heartbeat's reports once, into the containers' histories, and finds those that need a decision. Not thread-safe. */
final class ContainerReports {
    private final Map<Integer, ContainerHistory> historiesByContainer = new HashMap<>();
    private final Map<Long, Heartbeat> heartbeatsByMember = new HashMap<>();

    /** The members whose last heartbeat differs from the assignment, or shows a container without progress. */
    private final Set<Long> unsettledMembers = new HashSet<>();

    private long restoreCount;

    ContainerHistory getHistory(int containerId) {
        return historiesByContainer.computeIfAbsent(containerId, _ -> new ContainerHistory());
    }

    boolean hasUnsettledReport() {
        return !unsettledMembers.isEmpty();
    }

    @SuppressWarnings("ReferenceEquality") // A comparison of the content would visit every report.
    void readHeartbeats(Observation cluster, Collection<Long> members) {
        if (cluster.view().assignment().getRestoreCount() != restoreCount) {
            restoreCount = cluster.view().assignment().getRestoreCount();
            historiesByContainer.values().forEach(history -> history.applyRestoreCount(restoreCount));
        }
        heartbeatsByMember.keySet().removeIf(member -> !cluster.view().isLive(member));
        unsettledMembers.removeIf(member -> !cluster.view().isLive(member));
        for (long member : members) {
            Heartbeat heartbeat = cluster.getHealth(member).heartbeat();
            if (cluster.view().isLive(member) && heartbeatsByMember.put(member, heartbeat) != heartbeat) {
                readReports(member, cluster);
            }
        }
    }

    private void readReports(long member, Observation cluster) {
        unsettledMembers.remove(member);
        for (HostedContainer report : cluster.getReports(member)) {
            ContainerHistory history = getHistory(report.getContainerId());
            history.recordReport(member, report, cluster.nowNanos());
            if (!isSettled(report, member, cluster.view().getContainer(report.getContainerId()))
                    || history.getArrivals().hasStopped()) {
                unsettledMembers.add(member);
            }
        }
    }

    private static boolean isSettled(HostedContainer report, long member, ContainerEntry entry) {
        return ContainerEntries.isSettledOn(entry, member)
                && report.getState() == HostedContainer.State.SERVING
                && report.getPosition().getEpoch() == entry.getEpoch()
                && report.getWaitMillis() <= PeerHealth.CONGESTED_LATENCY_MILLIS;
    }
}
