package io.epochstore.server.controller;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.Optional;

/**
 * Takes a container from a member on which it does not open or commit. That is faster than the probes, and also covers a
 * defect that they cannot see. Not thread-safe.
 *
 * <p>The container itself may be the cause. So its timeout doubles with each move, and it makes at most half as many moves
 * as there are members.
 */
final class StallPolicy {
    private final ContainerReports reports;

    /** After a fault that most members had, their retries succeed at different times. */
    private final Timer recoveryPeriod = new Timer();

    StallPolicy(ContainerReports reports) {
        this.reports = reports;
    }

    /** A container that this leaves without an owner in {@code next} must be placed. */
    void moveStalledContainers(Assignment.Builder next, LiveMembers members, Observation cluster) {
        for (long member : members.getIncarnations()) {
            findFailedHandoff(next, member, cluster)
                    .ifPresent(containerId -> members.recordStall(member, containerId, /* mayExclude= */ false));
            if (!cluster.getHealth(member).isStalled()) {
                continue;
            }
            if (!members.isStallLocal(member)) {
                recoveryPeriod.extendDeadline(PeerHealth.STALL_TIMEOUT, cluster.nowNanos());
            }
            if (!recoveryPeriod.isRunning(cluster.nowNanos())) {
                revokeStalledContainers(next, member, members, cluster);
            }
        }
    }

    /** An owner that has handed off reopens only without a target, so a drain must not choose {@code target} again at once. */
    private static Optional<Integer> findFailedHandoff(Assignment.Builder next, long target, Observation cluster) {
        return cluster.getReports(target).stream()
                .filter(report -> report.getState() == HostedContainer.State.FAILED)
                .map(HostedContainer::getContainerId)
                .filter(containerId -> cluster.view().getContainer(containerId).getTarget() == target)
                .filter(containerId -> {
                    long owner = next.getContainers(containerId).getOwner();
                    return owner != target
                            && cluster.getHealth(owner)
                                    .findContainer(containerId)
                                    .filter(own -> own.getState() == HostedContainer.State.SERVING)
                                    .isEmpty();
                })
                .findFirst();
    }

    private void revokeStalledContainers(
            Assignment.Builder next, long member, LiveMembers members, Observation cluster) {
        boolean hasAlternative = !members.getAlternatives(member).isEmpty();
        Duration sharedFaultDelay = members.getStoreFailoverDelay();
        for (HostedContainer report : cluster.getHealth(member).heartbeat().getContainersList()) {
            ContainerEntry.Builder entry = next.getContainersBuilder(report.getContainerId());
            ContainerHistory history = reports.getHistory(report.getContainerId());
            int stallCount = history.getStallCount();
            Duration timeout = PeerHealth.STALL_TIMEOUT.multipliedBy(1L << stallCount);
            if (report.getWaitMillis() < timeout.plus(sharedFaultDelay).toMillis()
                    || stallCount >= members.getIncarnations().size() / 2) {
                continue;
            }
            if (entry.getOwner() == member && hasAlternative) {
                ContainerEntries.setOwner(entry, entry.getTarget());
            } else if (entry.getTarget() == member && (hasAlternative || members.isDraining(entry.getOwner()))) {
                // A draining owner is no destination, but it can resume a container whose handoff has stalled.
                entry.clearTarget();
            } else {
                continue;
            }
            history.recordStall();
            members.recordStall(member, report.getContainerId(), /* mayExclude= */ stallCount == 0);
        }
    }
}
