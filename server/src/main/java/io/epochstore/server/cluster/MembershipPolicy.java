package io.epochstore.server.cluster;

import com.google.common.collect.Maps;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.placement.Availability;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The controller's rules for admitting, failing and removing members. Not thread-safe. */
final class MembershipPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipPolicy.class);
    private static final Duration INITIAL_PROBATION = Duration.ofSeconds(5);
    private static final int MAX_PROBATION_DOUBLINGS = 6;
    /** After a partition, peers reconnect one by one over the detector's 2 s retry interval. */
    private static final Duration RECONNECTION_PERIOD = Duration.ofSeconds(3);

    private static final Duration FAILURE_HISTORY_RETENTION = Duration.ofMinutes(10);

    /** Keyed by node id, so that a crash loop counts although each process has a new incarnation. */
    private final Map<String, FailureHistory> failures = new HashMap<>();

    private Map<Long, MemberEntry> previouslyLive = Map.of();
    private OptionalLong lastMinorityNanos = OptionalLong.empty();

    /**
     * The recent failures of one node.
     *
     * @param incarnation the process that failed last
     * @param lastEventNanos when that process failed or, if it became live again, when it did so
     */
    private record FailureHistory(int failureCount, long incarnation, long lastEventNanos) {
        /** A new process takes load at once after a first failure. A process that resumes may still be overloaded. */
        boolean isOnProbation(MemberEntry entry, long nowNanos) {
            long probationNanos = INITIAL_PROBATION.toNanos() << Math.min(failureCount - 1, MAX_PROBATION_DOUBLINGS);
            boolean recent = nowNanos - lastEventNanos < probationNanos;
            return entry.getMember().getIncarnation() == incarnation
                    ? recent || !entry.getLive()
                    : recent && failureCount >= 2;
        }
    }

    /** Records the failures and recoveries in {@code view}. A standby calls this too, so an election keeps probations. */
    void observeMembers(ClusterView view, long nowNanos) {
        failures.values()
                .removeIf(history -> nowNanos - history.lastEventNanos() > FAILURE_HISTORY_RETENTION.toNanos());
        Map<Long, MemberEntry> live = Maps.uniqueIndex(
                view.getLiveMembers(), entry -> entry.getMember().getIncarnation());
        previouslyLive.forEach((incarnation, entry) -> {
            if (!live.containsKey(incarnation) && !entry.getDraining()) {
                failures.merge(
                        entry.getMember().getNodeId(),
                        new FailureHistory(1, incarnation, nowNanos),
                        (history, _) -> new FailureHistory(history.failureCount() + 1, incarnation, nowNanos));
            }
        });
        live.forEach((incarnation, entry) -> {
            String nodeId = entry.getMember().getNodeId();
            FailureHistory history = failures.get(nodeId);
            if (history != null && history.incarnation() == incarnation && !previouslyLive.containsKey(incarnation)) {
                failures.put(nodeId, new FailureHistory(history.failureCount(), incarnation, nowNanos));
            }
        });
        previouslyLive = live;
    }

    /** Rewrites the members of {@code next}, and returns the availability of the live ones. */
    Map<Long, Availability> updateMembers(
            Assignment.Builder next, Map<Long, Member> registrations, LongFunction<PeerHealth> peers, long nowNanos) {

        List<MemberEntry> entries = admitMembers(next.getMembersList(), registrations);
        Connectivity connectivity = Connectivity.measure(entries, peers);
        if (connectivity.controllerInMinority()) {
            lastMinorityNanos = OptionalLong.of(nowNanos);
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
            } else if (entry.getLive()) {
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
        return switch (health) {
            case PeerHealth.Alive(Heartbeat heartbeat) ->
                heartbeat.getStoreHealth() != StoreHealth.UNREACHABLE
                        || (entry.getLive() && !connectivity.storeVerified());
            case PeerHealth.Missing.UNKNOWN -> entry.getLive();
            case PeerHealth.Missing.SILENT -> entry.getLive() && registered && wasRecentlyInMinority(nowNanos);
            case PeerHealth.Missing.REFUSED -> false;
        };
    }

    private boolean wasRecentlyInMinority(long nowNanos) {
        return lastMinorityNanos.isPresent()
                && nowNanos - lastMinorityNanos.getAsLong() < RECONNECTION_PERIOD.toNanos();
    }

    private Availability getAvailability(MemberEntry entry, boolean registered, PeerHealth health, long nowNanos) {
        if (entry.getDraining()) {
            return Availability.DRAINING;
        }
        FailureHistory history = failures.get(entry.getMember().getNodeId());
        boolean onProbation = history != null && history.isOnProbation(entry, nowNanos);
        boolean healthy = health.hasStoreHealth(StoreHealth.REACHABLE, StoreHealth.VERIFIED)
                || health.equals(PeerHealth.Missing.UNKNOWN);
        return registered && healthy && !onProbation ? Availability.ACCEPTING : Availability.DEGRADED;
    }

    /**
     * Tells the failure of one member from a failure of the store or of the controller's own network.
     *
     * @param controllerInMinority more live members are silent than alive
     * @param storeVerified a live member has just read from and written to every bucket
     */
    private record Connectivity(boolean controllerInMinority, boolean storeVerified) {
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
