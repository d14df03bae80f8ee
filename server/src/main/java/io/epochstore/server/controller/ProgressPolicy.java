package io.epochstore.server.controller;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Moves the containers that make no progress on a member whose probes may succeed: after a defect, a fault of some keys, or one
 * between the member and clients that do not report it. Not thread-safe.
 *
 * <p>That does not show whether the owner, the container's objects or its clients are the cause. So the container is moved once,
 * as a <em>trial</em>. If it then makes progress, the fault was the previous owner's.
 */
final class ProgressPolicy {
    private final IntFunction<AppendArrivals> arrivals;
    private final Map<Integer, Trial> trialsByContainer = new TreeMap<>();

    /** After a fault that most members had, their retries succeed at different times. */
    private final Timer recoveryPeriod = new Timer();

    /**
     * @param suspect the previous owner, or {@code NO_MEMBER} once the next owner has stalled too
     * @param needsAppend whether only a committed append is progress, since the suspect had opened the container too
     * @param suspectMayWork whether the suspect keeps its other containers in any case, since the evidence is weak
     * @param idleTimeout ends a trial in which no append arrives
     */
    private record Trial(
            long suspect, Exclusion fault, boolean needsAppend, boolean suspectMayWork, Timer idleTimeout) {
        static Trial ofStall(long suspect, boolean needsAppend, boolean suspectMayWork) {
            return new Trial(suspect, Exclusion.STALLED, needsAppend, suspectMayWork, new Timer());
        }
    }

    ProgressPolicy(IntFunction<AppendArrivals> arrivals) {
        this.arrivals = arrivals;
    }

    /** Returns whether a trial awaits its result. */
    boolean hasTrials() {
        return !trialsByContainer.isEmpty();
    }

    /** Concludes and starts trials. A container that it leaves without an owner in {@code next} must be placed. */
    void updateTrials(Assignment.Builder next, LiveMembers members, Observation cluster) {
        for (int containerId : List.copyOf(trialsByContainer.keySet())) {
            long owner = next.getContainers(containerId).getOwner();
            cluster.getHealth(owner)
                    .findContainer(containerId)
                    .ifPresent(report -> trialsByContainer.computeIfPresent(
                            containerId,
                            (_, trial) -> advanceTrial(trial, owner, report, members, cluster.nowNanos())
                                    .orElse(null)));
        }
        for (long member : members.getIncarnations()) {
            startTrialsOfFailedHandoffs(next, member, cluster);
            failOverStalledContainers(next, member, members, cluster);
            handOffStoppedContainer(next, member, members, cluster);
            handOffOverdueCheckpoints(next, member, members, cluster);
        }
        trialsByContainer.values().forEach(trial -> members.addSuspect(trial.suspect()));
    }

    /** Returns what remains of {@code trial} after the {@code report} of the container's current {@code owner}. */
    private static Optional<Trial> advanceTrial(
            Trial trial, long owner, HostedContainer report, LiveMembers members, long nowNanos) {
        if (report.getWaitMillis() >= PeerHealth.STALL_TIMEOUT.toMillis()) {
            // Only stalls on two different owners show that the container is the cause. Otherwise it needs another
            // trial.
            return owner == trial.suspect() || trial.fault() != Exclusion.STALLED
                    ? Optional.empty()
                    : Optional.of(Trial.ofStall(NO_MEMBER, true, false));
        }
        if (report.getState() == HostedContainer.State.FAILED && report.getWaitMillis() == 0) {
            return Optional.empty(); // The container is damaged.
        }
        if (report.getState() != HostedContainer.State.SERVING
                || report.getWaitMillis() > PeerHealth.CONGESTED_LATENCY_MILLIS) {
            trial.idleTimeout().clear();
            return Optional.of(trial);
        }
        if (owner != trial.suspect() && (report.getAppendCount() > 0 || !trial.needsAppend())) {
            members.recordFault(trial.suspect(), trial.fault(), trial.suspectMayWork());
            return Optional.empty();
        }
        return Optional.of(trial).filter(_ -> !trial.idleTimeout().pollExpired(AppendArrivals.STOP_TIMEOUT, nowNanos));
    }

    /** An owner that has handed off reopens only without a target, so a drain must not choose {@code target} again at once. */
    private void startTrialsOfFailedHandoffs(Assignment.Builder next, long target, Observation cluster) {
        for (HostedContainer report : cluster.getReports(target)) {
            int containerId = report.getContainerId();
            long owner = next.getContainers(containerId).getOwner();
            if (report.getState() == HostedContainer.State.FAILED
                    && cluster.view().getContainer(containerId).getTarget() == target
                    && owner != target
                    && cluster.getHealth(owner)
                            .findContainer(containerId)
                            .filter(own -> own.getState() == HostedContainer.State.SERVING)
                            .isEmpty()) {
                trialsByContainer.putIfAbsent(containerId, Trial.ofStall(target, false, true));
            }
        }
    }

    private void failOverStalledContainers(
            Assignment.Builder next, long member, LiveMembers members, Observation cluster) {
        if (!cluster.getHealth(member).isStalled()) {
            return;
        }
        if (!members.isStallLocal(member)) {
            recoveryPeriod.extendDeadline(PeerHealth.STALL_TIMEOUT, cluster.nowNanos());
        }
        if (recoveryPeriod.isRunning(cluster.nowNanos())) {
            return;
        }
        boolean hasAlternative = !members.getAlternatives(member).isEmpty();
        Duration timeout = PeerHealth.STALL_TIMEOUT.plus(members.getStoreFailoverDelay());
        for (HostedContainer report : cluster.getHealth(member).heartbeat().getContainersList()) {
            ContainerEntry.Builder entry = next.getContainersBuilder(report.getContainerId());
            if (report.getWaitMillis() < timeout.toMillis()
                    || trialsByContainer.containsKey(report.getContainerId())
                    || (entry.getOwner() != member && entry.getTarget() != member)) {
                continue;
            }
            // A draining owner is no destination, but it can resume a container whose handoff has stalled.
            if (!hasAlternative && (entry.getOwner() == member || !members.isDraining(entry.getOwner()))) {
                continue;
            }
            if (entry.getOwner() == member) {
                ContainerEntries.setOwner(entry, entry.getTarget());
            } else {
                entry.clearTarget();
            }
            boolean serving = report.getState() == HostedContainer.State.SERVING;
            trialsByContainer.put(report.getContainerId(), Trial.ofStall(member, serving, false));
        }
    }

    /** Hands off one container whose steady appends have stopped. Its clients may just have finished, so nothing fails over. */
    private void handOffStoppedContainer(
            Assignment.Builder next, long member, LiveMembers members, Observation cluster) {
        List<HostedContainer> reports = cluster.getReports(member);
        List<Integer> stoppedIds = reports.stream()
                .map(HostedContainer::getContainerId)
                .filter(containerId -> arrivals.apply(containerId).hasStopped()
                        && ContainerEntries.isSettledOn(next.getContainers(containerId), member))
                .toList();
        // Segments are hashed to containers, so clients that finish rarely leave exactly one member without appends.
        boolean mostStopped = !stoppedIds.isEmpty() && stoppedIds.size() >= Math.min(2, reports.size());
        boolean memberStopped = mostStopped && members.isOnlyIdleMember(member);
        stoppedIds.stream()
                .filter(containerId ->
                        memberStopped || arrivals.apply(containerId).hasStoppedAtMove())
                .findFirst()
                .filter(_ -> members.mayHaveLostClients(member)
                        && trialsByContainer.values().stream().noneMatch(trial -> trial.suspect() == member))
                .ifPresent(containerId -> startHandoffTrial(
                        next,
                        containerId,
                        new Trial(member, Exclusion.UNUSABLE, true, !memberStopped, new Timer()),
                        members,
                        cluster));
    }

    /**
     * Moves the containers of {@code member} whose {@code checkpointWaitMillis} has reached the stall timeout, to a member
     * without such a container. Does not exclude {@code member}, because appends succeed on any member with free memory.
     */
    private void handOffOverdueCheckpoints(
            Assignment.Builder next, long member, LiveMembers members, Observation cluster) {
        for (HostedContainer report : cluster.getReports(member)) {
            int containerId = report.getContainerId();
            if (report.getCheckpointWaitMillis() >= PeerHealth.STALL_TIMEOUT.toMillis()
                    && !trialsByContainer.containsKey(containerId)
                    && ContainerEntries.isSettledOn(next.getContainers(containerId), member)
                    && !cluster.getHealth(member).hasStoreHealth(StoreHealth.UNREACHABLE)) {
                startHandoffTrial(next, containerId, Trial.ofStall(member, true, true), members, cluster);
            }
        }
    }

    /** Prefers a target that clients are known to reach. A member with an overdue checkpoint has no memory for the container. */
    private void startHandoffTrial(
            Assignment.Builder next, int containerId, Trial trial, LiveMembers members, Observation cluster) {
        long lastActiveOwner = arrivals.apply(containerId).getLastActiveOwner();
        members.getAlternatives(trial.suspect()).stream()
                .filter(member ->
                        cluster.getReports(member).stream().allMatch(report -> report.getCheckpointWaitMillis() == 0))
                .min(Comparator.comparing((Long member) -> member != lastActiveOwner)
                        .thenComparing(
                                member -> !cluster.getHealth(member).heartbeat().getReceivesAppends())
                        .thenComparingLong(member -> cluster.getHealth(member).getLoadBytesPerSecond()))
                .ifPresent(target -> {
                    next.getContainersBuilder(containerId).setTarget(target).setPinned(false);
                    trialsByContainer.put(containerId, trial);
                });
    }
}
