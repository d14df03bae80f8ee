package io.epochstore.server.controller;

import com.google.common.math.LongMath;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.controller.MemberStateMachine.Suspicion;
import io.epochstore.server.heartbeat.FailureDetector;
import io.epochstore.server.heartbeat.PeerHealth;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The rules by which a member replaces the controller. The claim is a compare-and-set of the assignment, so it has one
 * winner, fences the old controller's writes, and does not wait for a session to expire. Not thread-safe.
 */
final class Election {
    /** Members besides the controller that monitor everyone, so that they can act as soon as they succeed it. */
    private static final int STANDBY_COUNT = 2;

    /** A controller that connected to hundreds of peers at once would miss its own heartbeats. */
    private static final int CONTROLLER_NEW_PEERS_PER_TICK = 64;

    /** A member becomes a standby during a failover, which its connections must not slow, and needs them only later. */
    private static final int STANDBY_NEW_PEERS_PER_TICK = 16;

    private final MembershipPolicy membership;

    /** A claim counts as a heartbeat of its author. Otherwise members that cannot hear each other would claim in turn. */
    private final Timer gracePeriod = new Timer();

    private long observedController;
    private boolean wasLive = true;

    Election(MembershipPolicy membership) {
        this.membership = membership;
    }

    static boolean isControllerOrStandby(ClusterView view, long self) {
        return self == view.assignment().getController()
                || streamSuccessors(view).limit(STANDBY_COUNT).anyMatch(member -> member == self);
    }

    static boolean isSuccessor(ClusterView view, long self) {
        return streamSuccessors(view).anyMatch(member -> member == self);
    }

    /**
     * Returns the peers that {@code self} monitors: the controller first, then all others if it controls or stands by.
     *
     * @param candidate whether {@code self} suspects the controller. It then monitors the standbys, which may have failed too
     */
    static List<Member> selectMonitoredPeers(ClusterView view, long self, boolean candidate) {
        long controller = view.assignment().getController();
        boolean monitorsAll = isControllerOrStandby(view, self);
        List<Long> standbys = streamSuccessors(view)
                .limit(candidate ? STANDBY_COUNT : 0)
                .boxed()
                .toList();
        return view.assignment().getMembersList().stream()
                .map(MemberEntry::getMember)
                .filter(member -> member.getIncarnation() != self)
                .filter(member -> monitorsAll
                        || member.getIncarnation() == controller
                        || standbys.contains(member.getIncarnation()))
                .sorted(Comparator.comparing(member -> member.getIncarnation() != controller))
                .toList();
    }

    static int getMaxNewPeersPerTick(ClusterView view, long self) {
        return self == view.assignment().getController() ? CONTROLLER_NEW_PEERS_PER_TICK : STANDBY_NEW_PEERS_PER_TICK;
    }

    /** Returns how long {@code self} waits for the members that precede it to claim. Each tick doubles the claimants. */
    static long getClaimDelayTicks(ClusterView view, long self, LongFunction<PeerHealth> peers) {
        long predecessorCount = streamSuccessors(view)
                .takeWhile(member -> member != self)
                .filter(member -> view.getFormatVersion(member) >= view.getFormatVersion(self))
                .filter(member -> mayControl(peers.apply(member)))
                .count();
        return LongMath.log2(predecessorCount + 1, RoundingMode.CEILING);
    }

    static boolean mayControl(PeerHealth health) {
        return !health.isFailed() && !health.heartbeat().getResigned();
    }

    void observeController(Observation cluster) {
        // A member that returns from a partition still holds the silences of that partition.
        boolean isLive = cluster.view().isLive(cluster.self());
        boolean hasReturned = isLive && !wasLive;
        wasLive = isLive;
        if (hasReturned || cluster.getController() != observedController) {
            observedController = cluster.getController();
            gracePeriod.extendDeadline(
                    ClusterAgent.TICK_INTERVAL.multipliedBy(FailureDetector.SILENCE_TICKS), cluster.nowNanos());
        }
    }

    /** Returns whether the observer, which is not the controller, may replace the controller. */
    boolean mayClaim(Observation cluster) {
        Optional<Member> controller = cluster.view().findMember(cluster.getController());
        if (controller.isEmpty() || cluster.hasExited(controller.get()) || cluster.hasOlderFormat(controller.get())) {
            return true;
        }
        return switch (cluster.getHealth(cluster.getController())) {
            case PeerHealth.Missing.UNKNOWN -> false;
            case PeerHealth.Missing.REFUSED -> true;
            case PeerHealth.Missing.SILENT ->
                !gracePeriod.isRunning(cluster.nowNanos())
                        && membership.isConfirmed(Suspicion.SILENCE, controller.get(), cluster);
            case PeerHealth.Alive health -> !mayControl(health) && mayControl(cluster.getHealth(cluster.self()));
        };
    }

    /**
     * Returns the live members other than the controller, standbys first. Each zone other than the controller's has its first
     * member at the front, so that a lost zone takes at most one monitor with it. Slow members come last.
     */
    private static LongStream streamSuccessors(ClusterView view) {
        long controller = view.assignment().getController();
        Set<String> zones = new HashSet<>();
        view.findMember(controller).map(Member::getZone).ifPresent(zones::add);
        List<Member> firstOfZones = new ArrayList<>();
        List<Member> others = new ArrayList<>();
        List<Member> slowMembers = new ArrayList<>();
        for (MemberEntry entry : view.getLiveMembers()) {
            Member member = entry.getMember();
            if (member.getIncarnation() == controller) {
                continue;
            }
            if (entry.getExclusion() == Exclusion.SLOW) {
                slowMembers.add(member);
            } else {
                (zones.add(member.getZone()) ? firstOfZones : others).add(member);
            }
        }
        return Stream.of(firstOfZones, others, slowMembers)
                .flatMap(List::stream)
                .mapToLong(Member::getIncarnation);
    }
}
