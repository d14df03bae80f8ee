package io.epochstore.server.controller;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Heartbeat;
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
 * Finds the members that send heartbeats but do not serve their containers. Not thread-safe.
 *
 * <p>A container without progress does not show whether its owner, its objects or its clients are the cause. So it is
 * moved once, as a <em>trial</em>. If it then makes progress, the fault was the previous owner's.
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
            long suspect, Exclusion fault, boolean needsAppend, boolean suspectMayWork, Timer idleTimeout) {}

    ProgressPolicy(IntFunction<AppendArrivals> arrivals) {
        this.arrivals = arrivals;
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
                    : Optional.of(new Trial(NO_MEMBER, trial.fault(), true, false, new Timer()));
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
                trialsByContainer.putIfAbsent(
                        containerId, new Trial(target, Exclusion.STALLED, false, true, new Timer()));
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
        Duration timeout =
                PeerHealth.STALL_TIMEOUT.plus(members.isDamped() ? FailoverDamping.DAMPED_DELAY : Duration.ZERO);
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
            trialsByContainer.put(
                    report.getContainerId(), new Trial(member, Exclusion.STALLED, serving, false, new Timer()));
        }
    }

    /** Moves at most one container, because its clients may just have finished. */
    private void handOffStoppedContainer(
            Assignment.Builder next, long member, LiveMembers members, Observation cluster) {
        Heartbeat heartbeat = cluster.getHealth(member).heartbeat();
        List<Integer> stoppedIds = heartbeat.getContainersList().stream()
                .map(HostedContainer::getContainerId)
                .filter(containerId -> arrivals.apply(containerId).hasStopped()
                        && ContainerEntries.isSettledOn(next.getContainers(containerId), member))
                .toList();
        if (stoppedIds.isEmpty()
                || cluster.getHealth(member).isWaitingForStore()
                || members.isDamped()
                || !members.isFaultLocal(member)
                || trialsByContainer.values().stream().anyMatch(trial -> trial.suspect() == member)) {
            return;
        }
        // Segments are hashed to containers, so clients that finish rarely leave exactly one member without appends.
        boolean memberStopped = stoppedIds.size() >= Math.min(2, heartbeat.getContainersCount())
                && !heartbeat.getReceivesAppends()
                && members.areOthersActive(member);
        stoppedIds.stream()
                .filter(containerId ->
                        memberStopped || arrivals.apply(containerId).hasStoppedAtMove())
                .findFirst()
                .ifPresent(containerId -> startHandoffTrial(
                        next,
                        containerId,
                        members,
                        cluster,
                        new Trial(member, Exclusion.UNUSABLE, true, heartbeat.getReceivesCalls(), new Timer())));
    }

    /** The next owner has free memory, so its appends do not show that it can checkpoint, and exclude nobody. */
    private void handOffOverdueCheckpoints(
            Assignment.Builder next, long member, LiveMembers members, Observation cluster) {
        for (HostedContainer report : cluster.getReports(member)) {
            int containerId = report.getContainerId();
            if (report.getCheckpointWaitMillis() >= PeerHealth.STALL_TIMEOUT.toMillis()
                    && !trialsByContainer.containsKey(containerId)
                    && ContainerEntries.isSettledOn(next.getContainers(containerId), member)
                    && !cluster.getHealth(member).hasStoreHealth(StoreHealth.UNREACHABLE)) {
                startHandoffTrial(
                        next,
                        containerId,
                        members,
                        cluster,
                        new Trial(member, Exclusion.STALLED, true, true, new Timer()));
            }
        }
    }

    /** Does nothing if every other member has an overdue checkpoint, and so no memory for the container. */
    private void startHandoffTrial(
            Assignment.Builder next, int containerId, LiveMembers members, Observation cluster, Trial trial) {
        List<Long> candidates = members.getAlternatives(trial.suspect()).stream()
                .filter(member ->
                        cluster.getReports(member).stream().allMatch(report -> report.getCheckpointWaitMillis() == 0))
                .toList();
        selectTarget(containerId, candidates, cluster).ifPresent(target -> {
            next.getContainersBuilder(containerId).setTarget(target).setPinned(false);
            trialsByContainer.put(containerId, trial);
        });
    }

    /** Prefers the members that clients are known to reach. */
    private Optional<Long> selectTarget(int containerId, List<Long> candidates, Observation cluster) {
        long lastActiveOwner = arrivals.apply(containerId).getLastActiveOwner();
        return candidates.stream()
                .min(Comparator.comparing((Long member) -> member != lastActiveOwner)
                        .thenComparing(
                                member -> !cluster.getHealth(member).heartbeat().getReceivesAppends())
                        .thenComparingLong(member -> cluster.getHealth(member).getLoadBytesPerSecond()));
    }
}
