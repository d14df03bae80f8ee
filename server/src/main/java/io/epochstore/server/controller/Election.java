package io.epochstore.server.controller;

import com.google.common.math.LongMath;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.PeerHealth;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * The rules by which a member replaces a failed controller. The claim is a compare-and-set of the assignment, so it
 * has one winner, fences the old controller's writes, and does not wait for a session to expire.
 */
final class Election {
    /** Members besides the controller that monitor everyone, so that they can act as soon as they succeed it. */
    private static final int STANDBY_COUNT = 2;

    private Election() {}

    static boolean isControllerOrStandby(ClusterView view, long self) {
        return self == view.assignment().getController()
                || streamSuccessors(view).limit(STANDBY_COUNT).anyMatch(member -> member == self);
    }

    static boolean isSuccessor(ClusterView view, long self) {
        return streamSuccessors(view).anyMatch(member -> member == self);
    }

    /** Returns the peers that {@code self} monitors: all of them for the controller and standbys, else the controller. */
    static List<Member> selectMonitoredPeers(ClusterView view, long self) {
        long controller = view.assignment().getController();
        boolean monitorsAll = isControllerOrStandby(view, self);
        return view.assignment().getMembersList().stream()
                .map(MemberEntry::getMember)
                .filter(member ->
                        member.getIncarnation() != self && (monitorsAll || member.getIncarnation() == controller))
                .toList();
    }

    /**
     * Returns whether {@code self} may replace the controller, whose health it observes as {@code controllerHealth}.
     *
     * @param silenceConfirmed whether a silence suffices while the controller still has a session
     */
    static boolean mayClaim(ClusterView view, long self, PeerHealth controllerHealth, boolean silenceConfirmed) {
        long controller = view.assignment().getController();
        if (controllerHealth.equals(PeerHealth.Missing.SILENT)) {
            // A member that the controller cannot hear either is probably the partitioned side.
            return (silenceConfirmed && isSuccessor(view, self))
                    || (view.hasRegistrations() && !view.registrations().containsKey(controller));
        }
        return controllerHealth.isFailed() || view.findMember(controller).isEmpty();
    }

    /** Returns how long {@code self} waits for the members that precede it to claim. Each tick doubles the claimants. */
    static long getClaimDelayTicks(ClusterView view, long self, LongFunction<PeerHealth> peers) {
        long predecessorCount = streamSuccessors(view)
                .takeWhile(member -> member != self)
                .filter(member -> !peers.apply(member).isFailed())
                .count();
        return LongMath.log2(predecessorCount + 1, RoundingMode.CEILING);
    }

    private static LongStream streamSuccessors(ClusterView view) {
        return view.getLiveMembers().stream()
                .mapToLong(entry -> entry.getMember().getIncarnation())
                .filter(member -> member != view.assignment().getController());
    }
}
