package io.epochstore.server.controller;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import com.google.common.collect.Maps;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.PeerHealth;
import io.epochstore.server.placement.Availability;
import io.epochstore.server.placement.ContainerPlacement;
import io.epochstore.server.placement.MemberHistory;
import io.epochstore.server.placement.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next assignment from the current one and the members' heartbeats. Not thread-safe; does no I/O.
 *
 * <p>Its only state is timers and recent reports, which a successor rebuilds, so any member can replace the controller at once.
 */
final class Controller {
    /** Added to each container's load, so that idle containers are spread by count and low rates move nothing. */
    private static final long BASE_LOAD_BYTES_PER_SECOND = 250_000;

    private final long selfIncarnation;
    private final MembershipPolicy membership;
    private final RestartHistory restarts = new RestartHistory();
    private final LoadPenalties penalties = new LoadPenalties();
    private final Map<Integer, ContainerHistory> containers = new HashMap<>();
    private final Timer joinQuietPeriod = new Timer(Duration.ofSeconds(2));
    private final Timer coldStartTimeout = new Timer(Duration.ofSeconds(15));

    /** After a cold start or an operator's move, balancing waits for loads to settle, or until a join. */
    private final Timer balancingDelay = new Timer(Duration.ofSeconds(15));

    /** A slow handoff indicates congestion, to which further moves add. Overloaded members still need some moves. */
    private final Timer slowHandoffBackoff = new Timer(Duration.ofSeconds(8));

    private record ReportKey(long member, int containerId) {}

    Controller(long selfIncarnation) {
        this.selfIncarnation = selfIncarnation;
        this.membership = new MembershipPolicy(selfIncarnation);
    }

    /** Returns the assignment to write, which names this member as controller, or empty if no change is due. */
    Optional<Assignment> planAssignment(ClusterView view, LongFunction<PeerHealth> peers, long nowNanos) {
        membership.observeMembers(view, peers, nowNanos);
        restarts.observeMembers(view.assignment().getMembersList(), nowNanos);
        Assignment.Builder next = view.assignment().toBuilder().setController(selfIncarnation);
        Map<Long, Availability> liveMembers = membership.updateMembers(next, view.registrations(), peers, nowNanos);
        Map<ReportKey, HostedContainer> reports = collectReports(liveMembers.keySet(), peers);
        reports.forEach(
                (key, report) -> applyReport(next.getContainersBuilder(key.containerId()), key.member(), report));
        for (int containerId = 0; containerId < next.getContainersCount(); containerId++) {
            ContainerEntry.Builder entry = next.getContainersBuilder(containerId);
            updateTimers(containerId, entry, nowNanos);
            // An owner without a session cannot read the assignment, so it will never open the container.
            if (!view.registrations().containsKey(entry.getOwner())
                    && peers.apply(entry.getOwner()) instanceof PeerHealth.Alive
                    && !isServing(entry, reports.get(new ReportKey(entry.getOwner(), containerId)))) {
                setOwner(entry, entry.getTarget());
            }
        }
        if (isColdStartPending(view, liveMembers.keySet(), nowNanos)) {
            balancingDelay.restart(nowNanos);
        } else {
            placeContainers(next, liveMembers, peers, nowNanos);
        }
        refreshChangedEntries(view, next);
        return Optional.of(next.build()).filter(planned -> !planned.equals(view.assignment()));
    }

    /** Keeps a member ready to succeed the controller, with takeover hints and failure histories. */
    void observeCluster(ClusterView view, LongFunction<PeerHealth> peers, long nowNanos) {
        membership.observeMembers(view, peers, nowNanos);
        restarts.observeMembers(view.assignment().getMembersList(), nowNanos);
        for (MemberEntry entry : view.getLiveMembers()) {
            if (peers.apply(entry.getMember().getIncarnation()) instanceof PeerHealth.Alive(Heartbeat heartbeat)) {
                recordReports(heartbeat);
            }
        }
    }

    /** Returns whether this member, which is not the controller, may replace the controller. */
    boolean mayClaim(ClusterView view, LongFunction<PeerHealth> peers, long nowNanos) {
        return Election.mayClaim(
                view,
                selfIncarnation,
                peers.apply(view.assignment().getController()),
                membership.isControllerSilenceConfirmed(view.assignment(), peers, nowNanos));
    }

    private void recordReports(Heartbeat heartbeat) {
        for (HostedContainer report : heartbeat.getContainersList()) {
            getHistory(report.getContainerId()).recordReport(report);
        }
    }

    private Map<ReportKey, HostedContainer> collectReports(Set<Long> liveMembers, LongFunction<PeerHealth> peers) {
        Map<ReportKey, HostedContainer> reports = new HashMap<>();
        for (long member : liveMembers) {
            if (peers.apply(member) instanceof PeerHealth.Alive(Heartbeat heartbeat)) {
                recordReports(heartbeat);
                heartbeat
                        .getContainersList()
                        .forEach(report -> reports.put(new ReportKey(member, report.getContainerId()), report));
            }
        }
        return reports;
    }

    /** Records a completed takeover, cancels a failed handoff, and adopts an owner that the assignment has lost. */
    private static void applyReport(ContainerEntry.Builder entry, long member, HostedContainer report) {
        if (isServing(entry, report)) {
            if (member == entry.getTarget() || entry.getOwner() == NO_MEMBER) {
                entry.setOwner(member).clearTarget();
            }
            if (member == entry.getOwner()) {
                entry.setEpoch(report.getPosition().getEpoch()).setServing(true);
            }
        } else if (report.getState() == HostedContainer.State.FAILED) {
            applyOpenFailure(entry, member);
        }
    }

    private static void applyOpenFailure(ContainerEntry.Builder entry, long member) {
        if (member == entry.getTarget() && entry.getServing()) {
            entry.clearTarget();
        } else if (member == entry.getTarget() || (member == entry.getOwner() && entry.getServing())) {
            // Nobody can serve it. The handoff still completes, so that a corrupt container does not block a drain.
            setOwner(entry, member);
        }
    }

    private static boolean isServing(ContainerEntry.Builder entry, @Nullable HostedContainer report) {
        return report != null
                && report.getState() == HostedContainer.State.SERVING
                && report.getPosition().getEpoch() >= entry.getEpoch();
    }

    private void updateTimers(int containerId, ContainerEntry.Builder entry, long nowNanos) {
        ContainerHistory history = getHistory(containerId);
        if (entry.getTarget() != NO_MEMBER) {
            if (entry.getPinned()) {
                balancingDelay.restart(nowNanos);
            }
            if (history.pollHandoffSlow(nowNanos)) {
                slowHandoffBackoff.restart(nowNanos);
            }
        }
        history.applyTimeouts(entry, nowNanos);
    }

    /**
     * Returns whether members are still joining a cluster in which no container had a live owner. Placing now would
     * give every container to the first member and then move most of them.
     */
    private boolean isColdStartPending(ClusterView view, Set<Long> liveMembers, long nowNanos) {
        long alreadyLiveCount = view.getLiveMembers().stream()
                .filter(entry -> liveMembers.contains(entry.getMember().getIncarnation()))
                .count();
        if (alreadyLiveCount < liveMembers.size()) {
            joinQuietPeriod.restart(nowNanos);
            balancingDelay.clear();
        }
        if (!joinQuietPeriod.isRunning(nowNanos)) {
            coldStartTimeout.clear();
        } else if (!coldStartTimeout.isStarted()
                && view.assignment().getContainersList().stream()
                        .noneMatch(entry -> liveMembers.contains(entry.getOwner()))) {
            coldStartTimeout.restart(nowNanos);
        }
        return coldStartTimeout.isRunning(nowNanos);
    }

    private void placeContainers(
            Assignment.Builder next,
            Map<Long, Availability> liveMembers,
            LongFunction<PeerHealth> peers,
            long nowNanos) {
        List<ContainerPlacement> current = createPlacements(next, peers, nowNanos);
        penalties.updatePenalties(
                Maps.toMap(liveMembers.keySet(), member -> peers.apply(member).getLoadBytesPerSecond()),
                peers,
                nowNanos);
        for (ContainerPlacement placement : Placement.planPlacement(
                current,
                liveMembers,
                member -> new MemberHistory(restarts.getUptime(member, nowNanos), penalties.getRatio(member)))) {
            ContainerEntry.Builder entry = next.getContainersBuilder(placement.containerId());
            if (placement.owner() != entry.getOwner()) {
                setOwner(entry, placement.owner());
            }
            if (placement.target() != entry.getTarget()) {
                entry.setTarget(placement.target()).setPinned(false);
            }
        }
    }

    private List<ContainerPlacement> createPlacements(
            Assignment.Builder next, LongFunction<PeerHealth> peers, long nowNanos) {
        boolean balancing = !balancingDelay.isRunning(nowNanos) && !slowHandoffBackoff.isRunning(nowNanos);
        List<ContainerPlacement> placements = new ArrayList<>();
        for (ContainerEntry.Builder entry : next.getContainersBuilderList()) {
            int containerId = placements.size();
            ContainerHistory history = getHistory(containerId);
            long load = BASE_LOAD_BYTES_PER_SECOND
                    + history.estimateLoad(entry, peers.apply(entry.getOwner()).isCongested(), nowNanos);
            boolean movable =
                    balancing && entry.getServing() && !entry.getPinned() && !history.hasMovedRecently(nowNanos);
            placements.add(
                    new ContainerPlacement(containerId, entry.getOwner(), entry.getTarget(), (double) load, movable));
        }
        return placements;
    }

    /** Replaces the owner without a handoff. The raised epoch makes the new route supersede the old one. */
    private static void setOwner(ContainerEntry.Builder entry, long owner) {
        if (entry.getServing()) {
            entry.setEpoch(entry.getEpoch() + 1).setServing(false);
        }
        entry.setOwner(owner).clearTarget().setPinned(false);
    }

    /** Only a new owner or target needs the hint and load. Refreshing every entry would make each delta complete. */
    private void refreshChangedEntries(ClusterView view, Assignment.Builder next) {
        containers.forEach((containerId, history) -> {
            if (!next.getContainers(containerId).equals(view.getContainer(containerId))) {
                history.refreshEntry(next.getContainersBuilder(containerId));
            }
        });
    }

    private ContainerHistory getHistory(int containerId) {
        return containers.computeIfAbsent(containerId, _ -> new ContainerHistory());
    }
}
