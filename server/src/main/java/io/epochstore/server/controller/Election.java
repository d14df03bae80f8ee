package io.epochstore.server.controller;

import com.google.common.math.LongMath;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.FailureDetector;
import io.epochstore.server.heartbeat.PeerHealth;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * The rules by which a member replaces a failed controller. The claim is a compare-and-set of the assignment, so it
 * has one winner, fences the old controller's writes, and does not wait for a session to expire.
 */
final class Election {
    /** Members besides the controller that monitor everyone, so that they can act as soon as they succeed it. */
    private static final int STANDBY_COUNT = 2;

    /** A controller that connected to hundreds of peers at once would miss its own heartbeats. */
    private static final int CONTROLLER_NEW_PEERS_PER_TICK = 64;

    /** A member becomes a standby during a failover, which its connections must not slow, and needs them only later. */
    private static final int STANDBY_NEW_PEERS_PER_TICK = 16;

    private Election() {}

    static boolean isControllerOrStandby(ClusterView view, long self) {
        return self == view.assignment().getController()
                || streamSuccessors(view).limit(STANDBY_COUNT).anyMatch(member -> member == self);
    }

    static boolean isSuccessor(ClusterView view, long self) {
        return streamSuccessors(view).anyMatch(member -> member == self);
    }

    /** Returns the peers that {@code self} monitors: the controller first, then all others if it controls or stands by. */
    static List<Member> selectMonitoredPeers(ClusterView view, long self) {
        long controller = view.assignment().getController();
        boolean monitorsAll = isControllerOrStandby(view, self);
        return view.assignment().getMembersList().stream()
                .map(MemberEntry::getMember)
                .filter(member ->
                        member.getIncarnation() != self && (monitorsAll || member.getIncarnation() == controller))
                .sorted(Comparator.comparing(member -> member.getIncarnation() != controller))
                .toList();
    }

    static int getMaxNewPeersPerTick(ClusterView view, long self) {
        return self == view.assignment().getController() ? CONTROLLER_NEW_PEERS_PER_TICK : STANDBY_NEW_PEERS_PER_TICK;
    }

    /**
     * Returns whether {@code self} may replace the controller, whose health it observes as {@code controllerHealth}.
     *
     * @param silenceConfirmed whether a silence suffices while the controller still has a session
     */
    static boolean mayClaim(ClusterView view, long self, PeerHealth controllerHealth, boolean silenceConfirmed) {
        Optional<Member> controller = view.findMember(view.assignment().getController());
        if (controller.isEmpty() || !controllerHealth.isFailed()) {
            return controller.isEmpty();
        }
        if (view.hasRegistrations()
                && !view.registrations().containsKey(controller.get().getIncarnation())) {
            return true;
        }
        // A member that the controller cannot hear either is probably the faulty side. If it claimed, the two would
        // replace each other in turn.
        return controllerHealth.equals(PeerHealth.Missing.SILENT)
                ? isSuccessor(view, self) && silenceConfirmed
                : isSuccessor(view, self) || hasRestarted(view, controller.get());
    }

    /** Returns how long {@code self} waits for the members that precede it to claim. Each tick doubles the claimants. */
    static long getClaimDelayTicks(ClusterView view, long self, LongFunction<PeerHealth> peers) {
        long predecessorCount = streamSuccessors(view)
                .takeWhile(member -> member != self)
                .filter(member -> !peers.apply(member).isFailed())
                .count();
        // A member that monitors only the controller cannot tell that member's silence from its own isolation. The
        // delay lets a healthy controller fail it over first.
        boolean mayBeIsolated = !isControllerOrStandby(view, self)
                && peers.apply(view.assignment().getController()).equals(PeerHealth.Missing.SILENT);
        long isolationDelayTicks = mayBeIsolated ? FailureDetector.SILENCE_TICKS : 0;
        return isolationDelayTicks + LongMath.log2(predecessorCount + 1, RoundingMode.CEILING);
    }

    private static boolean hasRestarted(ClusterView view, Member member) {
        return view.registrations().values().stream()
                .anyMatch(other -> other.getNodeId().equals(member.getNodeId()) && !other.equals(member));
    }

    private static LongStream streamSuccessors(ClusterView view) {
        return view.getLiveMembers().stream()
                .mapToLong(entry -> entry.getMember().getIncarnation())
                .filter(member -> member != view.assignment().getController());
    }
}
