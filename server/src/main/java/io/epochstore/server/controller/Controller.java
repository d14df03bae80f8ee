package io.epochstore.server.controller;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.health.CapacityEstimator;
import io.epochstore.server.health.HealthPolicy;
import io.epochstore.server.heartbeat.PeerHealth;
import io.epochstore.server.placement.ContainerPlacement;
import io.epochstore.server.placement.MemberPlacement;
import io.epochstore.server.placement.Placement;
import io.epochstore.server.placement.Uptime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Computes the next assignment from the current one and the members' heartbeats. Not thread-safe; does no I/O.
 *
 * <p>Its only state is timers and recent reports, which a successor rebuilds, so any member can replace the controller at once.
 */
final class Controller {
    /** Added to each container's load, so that idle containers are spread by count and low rates move nothing. */
    private static final long BASE_LOAD_BYTES_PER_SECOND = 250_000;

    private static final Duration JOIN_QUIET_PERIOD = Duration.ofSeconds(2);

    /** How long measured loads take to settle after a cold start or an operator's move. It also bounds a cold start. */
    private static final Duration SETTLING_PERIOD = Duration.ofSeconds(15);

    /** A slow handoff indicates congestion, to which further moves add. Overloaded members still need some moves. */
    private static final Duration SLOW_HANDOFF_BACKOFF = Duration.ofSeconds(8);

    private final long self;
    private final MembershipPolicy membership = new MembershipPolicy();
    private final Election election = new Election(membership);

    private final CapacityEstimator capacities = new CapacityEstimator();
    private final ContainerReports reports = new ContainerReports();
    private final StallPolicy stalls = new StallPolicy(reports);
    private final ClientPathCheck clientPaths = new ClientPathCheck(reports);
    private final Timer weightRecovery = new Timer();
    private final Timer joinQuietPeriod = new Timer();
    private final Timer registrationQuietPeriod = new Timer();
    private final Timer coldStartTimeout = new Timer();
    private final Timer balancingPause = new Timer();
    private Map<Long, Member> registrations = Map.of();
    private ClusterView observedView = ClusterView.createEmpty(0);

    /** The last assignment that a pass over all containers left unchanged, and the members as placement then saw them. */
    private Assignment settledAssignment = Assignment.getDefaultInstance();

    private Map<Long, MemberPlacement> settledPlacements = Map.of();

    Controller(long self) {
        this.self = self;
    }

    long getSelf() {
        return self;
    }

    /**
     * Keeps a member ready to succeed the controller, with takeover hints and failure histories. Must precede each other use
     * of {@code cluster}. Takes time in proportion to {@code monitoredPeers} and their new reports, unless the view has changed.
     */
    void observeCluster(Observation cluster, Collection<Long> monitoredPeers) {
        observeRegistrations(cluster.view(), cluster.nowNanos());
        observeJoins(cluster);
        membership.observeMembers(cluster, monitoredPeers);
        election.observeController(cluster);
        List<Long> members = new ArrayList<>(monitoredPeers);
        members.add(self);
        reports.readHeartbeats(cluster, members);
    }

    /**
     * Returns the assignment to write, which names this member as controller, or empty if no change is due. While the cluster is
     * settled, it visits the containers only once in each {@link HealthPolicy#RECOVERY_INTERVAL}, for their loads and timeouts.
     */
    Optional<Assignment> planAssignment(Observation cluster) {
        ClusterView view = cluster.view();
        long nowNanos = cluster.nowNanos();
        Assignment.Builder next = view.assignment().toBuilder().setController(self);
        membership.updateMembers(next, cluster);
        var members = new LiveMembers(next, membership, capacities, cluster);
        boolean coldStartPending = isColdStartPending(cluster, next, members);
        boolean recoveryDue =
                !coldStartPending && weightRecovery.pollInterval(HealthPolicy.RECOVERY_INTERVAL, nowNanos);
        if (!coldStartPending && !recoveryDue && isSettled(next, members, cluster)) {
            return Optional.empty();
        }

        // The check of a settled cluster may have changed the healths.
        membership.updateMembers(next, cluster);
        return planContainers(
                next, new LiveMembers(next, membership, capacities, cluster), cluster, coldStartPending, recoveryDue);
    }

    /** Records when the latest process registered. This member may call it before it has sent a heartbeat. */
    void observeRegistrations(ClusterView view, long nowNanos) {
        if (!view.registrations().equals(registrations)
                && !registrations.keySet().containsAll(view.registrations().keySet())) {
            registrationQuietPeriod.extendDeadline(JOIN_QUIET_PERIOD, nowNanos);
        }
        registrations = ImmutableMap.copyOf(view.registrations());
    }

    /** Records that a starting node passed its verification at {@code verifiedNanos}, and so will register soon. Idempotent. */
    void observeVerifiedJoin(long verifiedNanos) {
        joinQuietPeriod.extendDeadline(JOIN_QUIET_PERIOD, verifiedNanos);
        registrationQuietPeriod.extendDeadline(JOIN_QUIET_PERIOD, verifiedNanos);
    }

    /** Lets a successor of the controller continue its wait in a cold start. */
    private void observeJoins(Observation cluster) {
        if (cluster.getController() != self
                && !cluster.view().assignment().equals(observedView.assignment())
                && cluster.view().getLiveMembers().stream()
                        .anyMatch(
                                entry -> !observedView.isLive(entry.getMember().getIncarnation()))) {
            joinQuietPeriod.extendDeadline(JOIN_QUIET_PERIOD, cluster.nowNanos());
        }
        observedView = cluster.view();
    }

    /** See {@link Election#recordEarlierSilence}. */
    void recordEarlierSilence(long controller) {
        election.recordEarlierSilence(controller);
    }

    /** Returns whether this member, which is not the controller, may replace the controller. */
    boolean mayClaim(Observation cluster) {
        return election.mayClaim(cluster);
    }

    /** Returns whether {@code member} may fail as its predecessor did, so that any other member would be a better controller. */
    boolean mayBeInCrashLoop(Member member, long nowNanos) {
        return membership.mayBeInCrashLoop(member, nowNanos);
    }

    /** Returns whether a pass over the containers would change nothing, apart from loads and timeouts. Visits no container. */
    private boolean isSettled(Assignment.Builder next, LiveMembers members, Observation cluster) {
        if (reports.hasUnsettledReport()
                || clientPaths.isRunning()
                || !cluster.view().assignment().equals(settledAssignment)) {
            return false;
        }
        members.updateHealths(/* recoveryDue= */ false);
        return next.build().equals(settledAssignment) && members.getPlacements().equals(settledPlacements);
    }

    private Optional<Assignment> planContainers(
            Assignment.Builder next,
            LiveMembers members,
            Observation cluster,
            boolean coldStartPending,
            boolean recoveryDue) {
        ClusterView view = cluster.view();
        long nowNanos = cluster.nowNanos();
        clearFinalPositionsAfterCrash(view, next, members);
        UpgradePolicy.raiseFormats(next, cluster);
        applyReports(next, members, cluster);
        UpgradePolicy.revokeUnreadableContainers(next, members, cluster);
        applyTimeouts(next, nowNanos);
        if (coldStartPending) {
            balancingPause.extendDeadline(SETTLING_PERIOD, nowNanos);
        } else {
            stalls.moveStalledContainers(next, members, cluster);
            clientPaths.updateChecks(next, members, cluster);
            members.updateHealths(recoveryDue);
            settledPlacements = members.getPlacements();
            placeContainers(next, members, cluster);
        }
        UpgradePolicy.raiseFormats(next, cluster);
        refreshChangedEntries(view, next);

        Assignment planned = next.build();
        boolean changed = !planned.equals(view.assignment());
        boolean settled = !changed
                && !balancingPause.isRunning(nowNanos)
                && planned.getContainersList().stream()
                        .allMatch(entry -> ContainerEntries.isSettledOn(entry, entry.getOwner()));
        settledAssignment = settled ? view.assignment() : Assignment.getDefaultInstance();
        return Optional.of(planned).filter(_ -> changed);
    }

    /** A failed member may have served a later epoch that it never reported, so no recorded position is known to be final. */
    private static void clearFinalPositionsAfterCrash(ClusterView view, Assignment.Builder next, LiveMembers members) {
        if (view.getUnstoppedMembers().stream()
                .anyMatch(entry ->
                        !members.getIncarnations().contains(entry.getMember().getIncarnation()))) {
            next.getContainersBuilderList().stream()
                    .filter(entry -> entry.getHint().getSealed())
                    .forEach(entry -> entry.getHintBuilder().clearSealed());
        }
    }

    private static void applyReports(Assignment.Builder next, LiveMembers members, Observation cluster) {
        for (long member : members.getIncarnations()) {
            for (HostedContainer report : cluster.getReports(member)) {
                ContainerEntries.applyReport(next.getContainersBuilder(report.getContainerId()), member, report);
            }
        }
        for (int containerId = 0; containerId < next.getContainersCount(); containerId++) {
            ContainerEntry.Builder entry = next.getContainersBuilder(containerId);
            if (!members.getIncarnations().contains(entry.getOwner())
                    && mayHaveMissedAssignment(entry.getTarget(), containerId, entry, cluster)) {
                // It would otherwise succeed the failed owner.
                entry.clearTarget();
            }
            if (mayHaveMissedAssignment(entry.getOwner(), containerId, entry, cluster)) {
                ContainerEntries.setOwner(entry, entry.getTarget());
            }
        }
    }

    /** A member that cannot read the assignment will never open the container. */
    private static boolean mayHaveMissedAssignment(
            long member, int containerId, ContainerEntry.Builder entry, Observation cluster) {
        PeerHealth health = cluster.getHealth(member);
        return health.isAlive()
                && !cluster.reachesZooKeeper(member)
                && health.findContainer(containerId)
                        .filter(report -> ContainerEntries.isServing(entry, report))
                        .isEmpty();
    }

    private void applyTimeouts(Assignment.Builder next, long nowNanos) {
        for (int containerId = 0; containerId < next.getContainersCount(); containerId++) {
            ContainerEntry.Builder entry = next.getContainersBuilder(containerId);
            if (entry.getTarget() != NO_MEMBER && entry.getPinned()) {
                balancingPause.extendDeadline(SETTLING_PERIOD, nowNanos);
            }
            reports.getHistory(containerId).applyTimeouts(entry, nowNanos);
            if (reports.getHistory(containerId).isHandoffSlow(nowNanos)) {
                balancingPause.extendDeadline(SLOW_HANDOFF_BACKOFF, nowNanos);
            }
        }
    }

    /**
     * Returns whether members are still joining a cluster in which no container had an owner that sends heartbeats. Placing now would
     * give every container to the first member and then move most of them.
     */
    private boolean isColdStartPending(Observation cluster, Assignment.Builder next, LiveMembers members) {
        ClusterView view = cluster.view();
        long nowNanos = cluster.nowNanos();
        Set<Long> joined = new HashSet<>(members.getIncarnations());
        view.getLiveMembers().forEach(entry -> joined.remove(entry.getMember().getIncarnation()));
        if (!joined.isEmpty()) {
            joinQuietPeriod.extendDeadline(JOIN_QUIET_PERIOD, nowNanos);
        }
        // A new process needs containers. One that resumes may indicate congestion.
        if (joined.stream().anyMatch(member -> members.getUptime(member) == Uptime.STARTING)) {
            balancingPause.clear();
        }
        boolean allJoined = !registrationQuietPeriod.isRunning(nowNanos)
                && members.getIncarnations().containsAll(registrations.keySet());
        if (allJoined || !joinQuietPeriod.isRunning(nowNanos) || haveCrashedNodesReturned(cluster, next)) {
            coldStartTimeout.clear();
        } else if (!coldStartTimeout.isStarted()
                && view.assignment().getContainersList().stream()
                        .noneMatch(entry -> members.getIncarnations().contains(entry.getOwner())
                                && cluster.getHealth(entry.getOwner()).isAlive())) {
            coldStartTimeout.extendDeadline(SETTLING_PERIOD, nowNanos);
        }
        return coldStartTimeout.isRunning(nowNanos);
    }

    /**
     * Returns whether the cluster has served without a graceful stop since, and {@code next} has a running process of every node that
     * it has known. No further node is then expected.
     */
    private static boolean haveCrashedNodesReturned(Observation cluster, Assignment.Builder next) {
        Assignment previous = cluster.view().assignment();
        Set<String> missingNodeIds = new HashSet<>();
        previous.getMembersList()
                .forEach(entry -> missingNodeIds.add(entry.getMember().getNodeId()));
        previous.getDepartedMembersList().forEach(member -> missingNodeIds.add(member.getNodeId()));
        previous.getDrainedMembersList().forEach(member -> missingNodeIds.add(member.getNodeId()));
        next.getMembersList().stream()
                .filter(entry -> entry.getLive() && cluster.getHealth(entry).isAlive())
                .forEach(entry -> missingNodeIds.remove(entry.getMember().getNodeId()));
        return missingNodeIds.isEmpty()
                && previous.getContainersList().stream()
                        .anyMatch(entry -> entry.getHint().getEpoch() > 0
                                && !entry.getHint().getSealed());
    }

    private void placeContainers(Assignment.Builder next, LiveMembers members, Observation cluster) {
        List<ContainerPlacement> current = createPlacements(next, members, cluster);
        for (ContainerPlacement placement : Placement.planPlacement(current, settledPlacements)) {
            ContainerEntry.Builder entry = next.getContainersBuilder(placement.containerId());
            // A failed target may have fenced the owner and drawn its clients away, so the owner must reopen.
            boolean targetFailed =
                    entry.getTarget() != NO_MEMBER && !members.getIncarnations().contains(entry.getTarget());
            if (targetFailed || placement.owner() != entry.getOwner()) {
                ContainerEntries.setOwner(entry, placement.owner());
            }
            if (placement.target() != entry.getTarget()) {
                entry.setTarget(placement.target()).setPinned(false);
            }
        }
    }

    private List<ContainerPlacement> createPlacements(
            Assignment.Builder next, LiveMembers members, Observation cluster) {
        long nowNanos = cluster.nowNanos();
        boolean balancing = !balancingPause.isRunning(nowNanos);
        Set<Long> unserved = Set.copyOf(Sets.filter(members.getIncarnations(), members::mayUnderstateLoad));
        List<ContainerPlacement> placements = new ArrayList<>();
        for (ContainerEntry.Builder entry : next.getContainersBuilderList()) {
            int containerId = placements.size();
            long owner = entry.getOwner();
            ContainerHistory history = reports.getHistory(containerId);
            long load = BASE_LOAD_BYTES_PER_SECOND
                    + history.estimateLoad(entry, members.mayHaveBacklog(owner), unserved.contains(owner), nowNanos);
            // Handoffs from a member of reduced weight are slow too, and must not delay the following ones.
            boolean due = members.isOverloaded(owner)
                    ? !history.wasSlowOnTwoMembers(nowNanos)
                    : (balancing || members.hasReducedWeight(owner)) && !history.hasMovedRecently(nowNanos);
            boolean movable = due && entry.getServing() && (!entry.getPinned() || members.isSaturated(owner));
            placements.add(new ContainerPlacement(
                    containerId, owner, entry.getTarget(), (double) load, movable, entry.getFormatVersion()));
        }
        return placements;
    }

    /** Only a new owner or target needs the hint and load. Refreshing every entry would make each delta complete. */
    private void refreshChangedEntries(ClusterView view, Assignment.Builder next) {
        for (int containerId = 0; containerId < next.getContainersCount(); containerId++) {
            if (!next.getContainers(containerId).equals(view.getContainer(containerId))) {
                reports.getHistory(containerId).refreshEntry(next.getContainersBuilder(containerId));
            }
        }
    }
}
