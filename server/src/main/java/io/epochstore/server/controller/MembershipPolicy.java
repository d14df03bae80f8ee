package io.epochstore.server.controller;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.FailureDetector;
import io.epochstore.server.heartbeat.PeerHealth;
import io.epochstore.server.placement.Availability;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The controller's rules for admitting, failing and removing members. Not thread-safe. */
final class MembershipPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipPolicy.class);

    private final ProbationPolicy probation = new ProbationPolicy();

    /** Runs from the end of a minority: peers reconnect one by one over the detector's 2 s retry interval. */
    private final Timer reconnectionPeriod = new Timer(Duration.ofSeconds(3));

    /** A claim shows that its author is alive. Otherwise members that cannot hear each other would claim in turn. */
    private final Timer electionGracePeriod =
            new Timer(ClusterAgent.TICK_INTERVAL.multipliedBy(FailureDetector.SILENCE_TICKS));

    // Separate, so that a congested path to the store does not delay the failover of a paused member.
    private final SuspicionHistory silences = new SuspicionHistory();
    private final SuspicionHistory storeFailures = new SuspicionHistory();

    private final long selfIncarnation;
    private long observedController;

    MembershipPolicy(long selfIncarnation) {
        this.selfIncarnation = selfIncarnation;
    }

    /** Records failures, suspicions and recoveries. Every member calls this, so an election keeps them. */
    void observeMembers(ClusterView view, LongFunction<PeerHealth> peers, long nowNanos) {
        probation.observeMembers(view, nowNanos);
        recordSuspicions(view.assignment(), peers, nowNanos);
        if (view.assignment().getController() != observedController) {
            observedController = view.assignment().getController();
            electionGracePeriod.restart(nowNanos);
        }
    }

    /** Returns whether the controller is silent, and this member may replace it although it still has a session. */
    boolean isControllerSilenceConfirmed(Assignment assignment, LongFunction<PeerHealth> peers, long nowNanos) {
        long controller = assignment.getController();
        return peers.apply(controller).equals(PeerHealth.Missing.SILENT)
                && controller == observedController
                && !electionGracePeriod.isRunning(nowNanos)
                && silences.isConfirmed(controller, nowNanos)
                // The silence is more likely due to a congested member's own link.
                && (!peers.apply(selfIncarnation).isCongested() || silences.hasOutlastedDelay(controller, nowNanos))
                && !Connectivity.measure(assignment.getMembersList(), peers).observerInMinority();
    }

    private void recordSuspicions(Assignment assignment, LongFunction<PeerHealth> peers, long nowNanos) {
        if (assignment.getController() != selfIncarnation) {
            silences.inheritDamping(assignment.getSilenceFailoverDamped(), nowNanos);
            storeFailures.inheritDamping(assignment.getStoreFailoverDamped(), nowNanos);
        }
        for (MemberEntry entry : assignment.getMembersList()) {
            long member = entry.getMember().getIncarnation();
            PeerHealth health = peers.apply(member);
            if (health.equals(PeerHealth.Missing.SILENT)) {
                silences.recordSuspicion(member, nowNanos);
            } else if (health instanceof PeerHealth.Alive(Heartbeat heartbeat)) {
                // A silence that the controller did not act on may be this member's own overload, as when a new
                // standby opens its connections. It must not damp the failovers of the whole cluster after an election.
                if (assignment.getController() == selfIncarnation || !entry.getLive()) {
                    silences.recordRecovery(member, nowNanos);
                }
                if (heartbeat.getStoreHealth() != StoreHealth.UNREACHABLE) {
                    storeFailures.recordRecovery(member, nowNanos);
                } else if (Connectivity.measure(assignment.getMembersList(), peers)
                        .storeVerified()) {
                    storeFailures.recordSuspicion(member, nowNanos);
                }
            }
        }
        silences.retainMembers(member -> peers.apply(member).equals(PeerHealth.Missing.SILENT));
        storeFailures.retainMembers(member -> peers.apply(member) instanceof PeerHealth.Alive);
    }

    /** Rewrites the members of {@code next}, and returns the availability of the live ones. */
    Map<Long, Availability> updateMembers(
            Assignment.Builder next, Map<Long, Member> registrations, LongFunction<PeerHealth> peers, long nowNanos) {
        next.setSilenceFailoverDamped(silences.isDamped(nowNanos))
                .setStoreFailoverDamped(storeFailures.isDamped(nowNanos));
        List<MemberEntry> entries = admitMembers(next.getMembersList(), registrations);
        Connectivity connectivity = Connectivity.measure(entries, peers);
        if (connectivity.observerInMinority()) {
            reconnectionPeriod.restart(nowNanos);
        }
        Map<Long, Availability> liveMembers = new HashMap<>();
        next.clearMembers();
        for (MemberEntry entry : entries) {
            long incarnation = entry.getMember().getIncarnation();
            boolean registered = registrations.containsKey(incarnation);
            PeerHealth health = peers.apply(incarnation);
            boolean live = isLive(entry, registered, health, connectivity, nowNanos);
            if (live) {
                liveMembers.put(incarnation, getAvailability(entry, registered, health, nowNanos));
            } else if (entry.getLive()
                    && next.getContainersList().stream().anyMatch(container -> container.getOwner() == incarnation)) {
                LOG.info(
                        "Failing over node {}: {}",
                        entry.getMember().getNodeId(),
                        health instanceof PeerHealth.Alive
                                ? "it cannot reach the store"
                                : "its heartbeat stream is " + health);
            }
            if (live || registered) {
                next.addMembers(entry.toBuilder().setLive(live));
            }
        }

        return liveMembers;
    }

    /** Appends the newly registered members, which are not live before their first heartbeat. */
    private static List<MemberEntry> admitMembers(List<MemberEntry> admitted, Map<Long, Member> registrations) {
        Map<Long, MemberEntry> entries = new LinkedHashMap<>();
        admitted.forEach(entry -> entries.put(entry.getMember().getIncarnation(), entry));
        registrations.forEach((incarnation, member) -> entries.computeIfAbsent(
                incarnation, _ -> MemberEntry.newBuilder().setMember(member).build()));
        return List.copyOf(entries.values());
    }

    /** A lost session alone never fails a member, because a ZooKeeper outage ends every session. */
    private boolean isLive(
            MemberEntry entry, boolean registered, PeerHealth health, Connectivity connectivity, long nowNanos) {
        long member = entry.getMember().getIncarnation();
        return switch (health) {
            case PeerHealth.Alive(Heartbeat heartbeat) ->
                heartbeat.getStoreHealth() != StoreHealth.UNREACHABLE
                        || (entry.getLive()
                                && !(connectivity.storeVerified() && storeFailures.isConfirmed(member, nowNanos)));
            case PeerHealth.Missing.UNKNOWN -> entry.getLive();
            case PeerHealth.Missing.SILENT ->
                entry.getLive()
                        && registered
                        && (reconnectionPeriod.isRunning(nowNanos) || !silences.isConfirmed(member, nowNanos));
            case PeerHealth.Missing.REFUSED -> false;
        };
    }

    private Availability getAvailability(MemberEntry entry, boolean registered, PeerHealth health, long nowNanos) {
        if (entry.getDraining()) {
            return Availability.DRAINING;
        }
        if (!registered
                || probation.isOnProbation(entry, nowNanos)
                || health.isFailed()
                || health.hasStoreHealth(StoreHealth.UNREACHABLE)) {
            return Availability.DEGRADED;
        }
        return health.isCongested() ? Availability.CONGESTED : Availability.ACCEPTING;
    }

    /**
     * Tells the failure of one member from a failure of the store or of the observer's own network.
     *
     * @param observerInMinority more live members are silent than alive
     * @param storeVerified a live member has just read from and written to every bucket
     */
    private record Connectivity(boolean observerInMinority, boolean storeVerified) {
        static Connectivity measure(List<MemberEntry> entries, LongFunction<PeerHealth> peers) {
            List<PeerHealth> healths = entries.stream()
                    .filter(MemberEntry::getLive)
                    .map(entry -> peers.apply(entry.getMember().getIncarnation()))
                    .toList();
            long aliveCount =
                    healths.stream().filter(PeerHealth.Alive.class::isInstance).count();
            return new Connectivity(
                    Collections.frequency(healths, PeerHealth.Missing.SILENT) > aliveCount,
                    healths.stream().anyMatch(health -> health.hasStoreHealth(StoreHealth.VERIFIED)));
        }
    }
}
