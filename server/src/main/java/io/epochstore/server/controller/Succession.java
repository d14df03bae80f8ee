package io.epochstore.server.controller;

import com.google.common.math.LongMath;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.PeerHealth;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** The order in which the members of one view succeed the controller, and what follows from it for {@code self}. Immutable. */
final class Succession {
    /** Members besides the controller that monitor everyone, so that they can act as soon as they succeed it. */
    private static final int STANDBY_COUNT = 2;

    /** A controller that connected to hundreds of peers at once would miss its own heartbeats. */
    private static final int CONTROLLER_NEW_PEERS_PER_TICK = 64;

    /** A member becomes a standby during a failover, which its connections must not slow, and needs them only later. */
    private static final int STANDBY_NEW_PEERS_PER_TICK = 16;

    private final ClusterView view;
    private final long self;
    private final long controller;
    private final List<Member> successors;

    Succession(ClusterView view, long self) {
        this.view = view;
        this.self = self;
        this.controller = view.assignment().getController();
        this.successors = listSuccessors(view);
    }

    ClusterView getView() {
        return view;
    }

    boolean isControllerOrStandby() {
        return self == controller || streamStandbys().anyMatch(member -> member.getIncarnation() == self);
    }

    boolean isSuccessor() {
        return self != controller && view.isLive(self);
    }

    /**
     * Returns the peers that {@code self} monitors: the controller first, then all others if it controls or stands by.
     *
     * @param candidate whether {@code self} suspects the controller. It then monitors the standbys, which may have failed too
     */
    List<Member> selectMonitoredPeers(boolean candidate) {
        Stream<Member> others = isControllerOrStandby()
                ? view.assignment().getMembersList().stream()
                        .map(MemberEntry::getMember)
                        .filter(member -> member.getIncarnation() != controller)
                : streamStandbys().filter(_ -> candidate);
        return Stream.concat(view.findMember(controller).stream(), others)
                .filter(member -> member.getIncarnation() != self)
                .toList();
    }

    int getMaxNewPeersPerTick() {
        return self == controller ? CONTROLLER_NEW_PEERS_PER_TICK : STANDBY_NEW_PEERS_PER_TICK;
    }

    /** Returns how long {@code self} waits for the members that precede it to claim. Each tick doubles the claimants. */
    long getClaimDelayTicks(LongFunction<PeerHealth> peers) {
        int ownFormat = view.getFormatVersion(self);
        long predecessorCount = successors.stream()
                .takeWhile(member -> member.getIncarnation() != self)
                .filter(member -> member.getFormatVersion() >= ownFormat)
                .filter(member -> Election.mayControl(peers.apply(member.getIncarnation())))
                .count();
        return LongMath.log2(predecessorCount + 1, RoundingMode.CEILING);
    }

    private Stream<Member> streamStandbys() {
        return successors.stream().limit(STANDBY_COUNT);
    }

    /**
     * Returns the live members other than the controller, standbys first. Each zone other than the controller's has its first
     * member at the front, so that a lost zone takes at most one monitor with it. Slow members come last.
     */
    private static List<Member> listSuccessors(ClusterView view) {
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
                .toList();
    }
}
