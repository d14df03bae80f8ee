package io.epochstore.server.controller;

import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntryOrBuilder;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/** What the member {@code self} knows of its cluster at one instant. It is the only input of every decision. */
record Observation(long self, ClusterView view, LongFunction<PeerHealth> peers, long nowNanos) {
    /** Returns an observation of the live members that stays unchanged, and that any thread may read. */
    Observation copyHealths() {
        Map<Long, PeerHealth> healths = new HashMap<>();
        view.getLiveMembers().forEach(entry -> healths.put(entry.getMember().getIncarnation(), getHealth(entry)));
        return new Observation(
                self, view, member -> healths.getOrDefault(member, PeerHealth.Missing.UNKNOWN), nowNanos);
    }

    long getController() {
        return view.assignment().getController();
    }

    PeerHealth getHealth(long member) {
        return peers.apply(member);
    }

    PeerHealth getHealth(MemberEntryOrBuilder entry) {
        return getHealth(entry.getMember().getIncarnation());
    }

    /** Returns the containers that {@code member} reports, except for instances that predate an accepted restore. */
    List<HostedContainer> getReports(long member) {
        return getHealth(member).heartbeat().getContainersList().stream()
                .filter(report -> !report.hasPosition()
                        || report.getPosition().getRestoreCount()
                                >= view.assignment().getRestoreCount())
                .toList();
    }

    /** Returns whether most live peers seem to have failed, so that the fault is probably the observer's own. */
    boolean isInMinority() {
        return isTrueOfMostPeers(PeerHealth::isFailed);
    }

    /** In a cluster of two members, the store is the only third party. */
    boolean hasLostStoreAndOnlyPeer() {
        return getHealth(self).hasStoreHealth(StoreHealth.SUSPECT, StoreHealth.UNREACHABLE)
                && view.getLiveMembers().size() == 2
                && view.getLiveMembers().stream()
                        .anyMatch(entry -> getHealth(entry).isSilent());
    }

    /** Returns whether another observer hears a member that this one does not. */
    boolean hasUnreachableMember() {
        return view.assignment().getMembersList().stream()
                .anyMatch(entry -> getHealth(entry).equals(PeerHealth.Missing.UNREACHABLE));
    }

    /** Unlike {@link #isInMinority}, this counts the members whose first heartbeat is not due yet as failed. */
    boolean hearsHalfOfPeers() {
        return !isTrueOfMostPeers(health -> !health.isAlive());
    }

    /** Returns whether a live member has just read from and written to every bucket. */
    boolean isStoreVerified() {
        return view.getLiveMembers().stream().anyMatch(entry -> getHealth(entry).hasStoreHealth(StoreHealth.VERIFIED));
    }

    /** Returns whether {@code member} will read the next assignment. Requires the registrations. */
    boolean reachesZooKeeper(long member) {
        return view.registrations().containsKey(member)
                && !getHealth(member).heartbeat().getZookeeperUnreachable();
    }

    /** Returns whether ZooKeeper confirms the failure of {@code member}: it has no session, or its node id has another. */
    boolean hasExited(Member member) {
        PeerHealth health = getHealth(member.getIncarnation());
        return health.isFailed()
                && !health.equals(PeerHealth.Missing.UNREACHABLE)
                && view.hasRegistrations()
                && (!view.registrations().containsKey(member.getIncarnation())
                        || view.registrations().values().stream()
                                .anyMatch(other ->
                                        other.getNodeId().equals(member.getNodeId()) && !other.equals(member)));
    }

    /** A single peer is never a majority, since its failure says nothing about the observer. */
    private boolean isTrueOfMostPeers(Predicate<PeerHealth> predicate) {
        List<PeerHealth> healths = view.getLiveMembers().stream()
                .filter(entry -> entry.getMember().getIncarnation() != self && !hasExited(entry.getMember()))
                .map(this::getHealth)
                .toList();
        return healths.stream().filter(predicate).count() > Math.max(1, healths.size() / 2);
    }
}
