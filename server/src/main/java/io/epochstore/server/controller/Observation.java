package io.epochstore.server.controller;

import com.google.common.base.Suppliers;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntryOrBuilder;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.health.ProbeComparison;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What the member {@code self} knows of its cluster at one instant. It is the only input of every decision. Each value that
 * depends on all members is computed once.
 */
final class Observation {
    /** The oldest stored format from which an upgrade is rolling. */
    private static final int OLDEST_ROLLING_FORMAT = 5;

    private final long self;
    private final ClusterView view;
    private final LongFunction<PeerHealth> peers;
    private final long nowNanos;
    private final Supplier<ProbeComparison> probes =
            Suppliers.memoize(() -> new ProbeComparison(streamLiveHealths().toList()));
    private final Supplier<Boolean> storeVerified = memoizeMatch(health -> health.hasStoreHealth(StoreHealth.VERIFIED));
    private final Supplier<Boolean> logVerified =
            memoizeMatch(health -> health.heartbeat().getLogHealth() == StoreHealth.VERIFIED);
    private final Supplier<Boolean> storeReached =
            memoizeMatch(health -> !health.isFailed() && !health.hasStoreHealth(StoreHealth.UNREACHABLE));

    Observation(long self, ClusterView view, LongFunction<PeerHealth> peers, long nowNanos) {
        this.self = self;
        this.view = view;
        this.peers = peers;
        this.nowNanos = nowNanos;
    }

    long self() {
        return self;
    }

    ClusterView view() {
        return view;
    }

    long nowNanos() {
        return nowNanos;
    }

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

    /** Returns the comparison of the live members' probes. */
    ProbeComparison compareProbes() {
        return probes.get();
    }

    /** Returns the containers that {@code member} reports, except for instances that predate an accepted restore. */
    List<HostedContainer> getReports(long member) {
        return getHealth(member).heartbeat().getContainersList().stream()
                .filter(report -> !report.hasPosition()
                        || report.getPosition().getRestoreCount()
                                >= view.assignment().getRestoreCount())
                .toList();
    }

    /** Returns whether a live member has just read from and written to every bucket, or to a log that {@code member} lacks. */
    boolean isStoreFailureLocal(Member member) {
        boolean lacksLog = getHealth(member.getIncarnation()).heartbeat().getLogHealth() == StoreHealth.UNREACHABLE;
        return storeVerified.get() || (lacksLog && logVerified.get());
    }

    /** Returns whether {@code member} lacks a bucket, unless it can commit appends and every live member lacks one too. */
    boolean lacksStore(Member member) {
        return getHealth(member.getIncarnation()).hasStoreHealth(StoreHealth.UNREACHABLE)
                && (!canCommit(member) || storeReached.get());
    }

    /** Returns whether {@code member} reaches the buckets that some appends need. */
    boolean canCommit(Member member) {
        StoreHealth logHealth = getHealth(member.getIncarnation()).heartbeat().getLogHealth();
        return logHealth == StoreHealth.VERIFIED || logHealth == StoreHealth.REACHABLE;
    }

    /** Returns whether {@code member} cannot read what the observer writes. */
    boolean hasOlderFormat(Member member) {
        return member.getFormatVersion() < view.getFormatVersion(self);
    }

    /** Returns whether {@code member} is too old to serve beside the observer. */
    boolean hasUnsupportedFormat(Member member) {
        return hasOlderFormat(member) && member.getFormatVersion() < OLDEST_ROLLING_FORMAT;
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
                && view.hasRegistrations()
                && (!view.registrations().containsKey(member.getIncarnation())
                        || view.registrations().values().stream()
                                .anyMatch(other ->
                                        other.getNodeId().equals(member.getNodeId()) && !other.equals(member)));
    }

    private Supplier<Boolean> memoizeMatch(Predicate<PeerHealth> predicate) {
        return Suppliers.memoize(() -> streamLiveHealths().anyMatch(predicate));
    }

    private Stream<PeerHealth> streamLiveHealths() {
        return view.getLiveMembers().stream().map(this::getHealth);
    }
}
