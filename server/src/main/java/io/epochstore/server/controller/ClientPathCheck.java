package io.epochstore.server.controller;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds a member that is unreachable for clients that neither forward nor report, such as Kafka's. No probe uses their network
 * path. So one container whose steady appends have stopped is handed off, and the member is at fault if they then resume while
 * those of its other containers do not. Not thread-safe.
 */
final class ClientPathCheck {
    /** A producer that has only paused resumes all its containers within this time. */
    private static final Duration RESUMPTION_TIMEOUT = Duration.ofSeconds(1);

    private final ContainerReports reports;
    private final Map<Long, Check> checksByMember = new TreeMap<>();

    /**
     * @param memberStopped whether all appends to the member had stopped, also those of a container that it keeps
     * @param idleTimeout ends a check in which no append arrives
     * @param resumptionTimeout starts when an append arrives
     */
    private record Check(int containerId, boolean memberStopped, Timer idleTimeout, Timer resumptionTimeout) {}

    ClientPathCheck(ContainerReports reports) {
        this.reports = reports;
    }

    boolean isRunning() {
        return !checksByMember.isEmpty();
    }

    /** Concludes checks, and starts at most one for each member. */
    void updateChecks(Assignment.Builder next, LiveMembers members, Observation cluster) {
        checksByMember
                .entrySet()
                .removeIf(check -> tryConcludeCheck(check.getKey(), check.getValue(), next, members, cluster));
        members.getIncarnations().stream()
                .filter(member -> !checksByMember.containsKey(member))
                .forEach(member -> startCheckIfStopped(member, next, members, cluster));
        checksByMember.keySet().forEach(members::addSuspect);
    }

    private static boolean tryConcludeCheck(
            long suspect, Check check, Assignment.Builder next, LiveMembers members, Observation cluster) {
        long owner = next.getContainers(check.containerId()).getOwner();
        HostedContainer report = cluster.getHealth(owner)
                .findContainer(check.containerId())
                .orElse(HostedContainer.getDefaultInstance());
        if (report.getState() != HostedContainer.State.SERVING
                || report.getWaitMillis() > PeerHealth.CONGESTED_LATENCY_MILLIS) {
            check.idleTimeout().clear();
            return report.getState() == HostedContainer.State.FAILED
                    || report.getWaitMillis() >= PeerHealth.STALL_TIMEOUT.toMillis();
        }
        if (owner != suspect && report.getAppendCount() > 0) {
            if (check.memberStopped()
                    && !check.resumptionTimeout().pollExpired(RESUMPTION_TIMEOUT, cluster.nowNanos())) {
                return false;
            }
            members.recordLostClients(suspect, check.memberStopped());
            return true;
        }
        return check.idleTimeout().pollExpired(AppendArrivals.STOP_TIMEOUT, cluster.nowNanos());
    }

    private void startCheckIfStopped(long member, Assignment.Builder next, LiveMembers members, Observation cluster) {
        List<HostedContainer> hosted = cluster.getReports(member);
        List<Integer> stoppedIds = hosted.stream()
                .map(HostedContainer::getContainerId)
                .filter(containerId -> getArrivals(containerId).hasStopped()
                        && ContainerEntries.isSettledOn(next.getContainers(containerId), member))
                .toList();
        // Segments are hashed to containers, so clients that finish rarely leave exactly one member without appends.
        boolean mostStopped = !stoppedIds.isEmpty() && stoppedIds.size() >= Math.min(2, hosted.size());
        boolean memberStopped = mostStopped && members.isOnlyIdleMember(member);
        stoppedIds.stream()
                .filter(containerId -> memberStopped || getArrivals(containerId).hasStoppedAtMove())
                .findFirst()
                .filter(_ -> members.mayHaveLostClients(member))
                .ifPresent(containerId -> members.getAlternatives(member).stream()
                        .min(compareByReachability(containerId, cluster))
                        .ifPresent(target -> {
                            next.getContainersBuilder(containerId)
                                    .setTarget(target)
                                    .setPinned(false);
                            checksByMember.put(
                                    member,
                                    new Check(
                                            containerId,
                                            memberStopped && stoppedIds.size() > 1,
                                            new Timer(),
                                            new Timer()));
                        }));
    }

    /** Orders first the members that the container's clients, or any clients, are known to reach. */
    private Comparator<Long> compareByReachability(int containerId, Observation cluster) {
        long lastActiveOwner = getArrivals(containerId).getLastActiveOwner();
        return Comparator.comparing((Long member) -> member != lastActiveOwner)
                .thenComparing(member -> !cluster.getHealth(member).heartbeat().getReceivesAppends())
                .thenComparingLong(member -> cluster.getHealth(member).getLoadBytesPerSecond());
    }

    private AppendArrivals getArrivals(int containerId) {
        return reports.getHistory(containerId).getArrivals();
    }
}
