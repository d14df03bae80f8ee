package io.epochstore.server.controller;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.heartbeat.PeerHealth;
import io.epochstore.server.placement.Availability;
import io.epochstore.server.placement.Uptime;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Compares the live members of one planned assignment with each other, and excludes those that fail their clients. A
 * fault that most members share is the store's, the network's or a client's, and excludes nobody. Not thread-safe.
 */
final class LiveMembers {
    /** A member is slow if it is congested for this long, although it completes less than this share of the mean load. */
    private static final Duration SLOW_PERIOD = Duration.ofSeconds(16);

    private static final double MAX_SLOW_LOAD_RATIO = 0.65;

    private final Observation cluster;
    private final MembershipPolicy membership;
    private final Map<Long, MemberEntry.Builder> entries = new LinkedHashMap<>();
    private final Set<Long> suspects = new HashSet<>();

    /** The members that lack a token or a grant that another has. */
    private final Set<Long> refusingMembers;

    /** The members that clients report, if the cluster's own observations agree. See {@link #selectReportedMembers}. */
    private final Set<Long> reportedMembers;

    private final Set<Long> impairedMembers;

    /** The members that show that the cluster works: they receive appends, and are not impaired. */
    private final Set<Long> activeMembers;

    /** Creates a view of the members of {@code next}, whose entries it changes. */
    LiveMembers(Assignment.Builder next, MembershipPolicy membership, Observation cluster) {
        this.cluster = cluster;
        this.membership = membership;
        for (MemberEntry.Builder entry : next.getMembersBuilderList()) {
            if (entry.getLive()) {
                entries.put(entry.getMember().getIncarnation(), entry);
            }
        }
        var credentials = new BitSet();
        entries.keySet().forEach(member -> credentials.or(getCredentials(member)));
        this.refusingMembers = selectMembers(member ->
                cluster.getHealth(member).isAlive() && !getCredentials(member).equals(credentials));
        this.reportedMembers = selectReportedMembers();
        this.impairedMembers = selectMembers(this::isImpaired);
        this.activeMembers = selectMembers(member -> receivesAppends(member) && !isImpaired(member));
    }

    Set<Long> getIncarnations() {
        return entries.keySet();
    }

    Map<Long, Availability> getAvailabilities() {
        boolean avoidsRefusing = entries.keySet().stream()
                .anyMatch(
                        member -> !isRefusing(member) && getAvailability(member).isDestination());
        return Maps.toMap(entries.keySet(), member -> {
            Availability availability = getAvailability(member);
            return avoidsRefusing && isRefusing(member) && availability.isDestination()
                    ? Availability.DEGRADED
                    : availability;
        });
    }

    Uptime getUptime(long member) {
        return getState(member).getUptime(member, cluster.nowNanos());
    }

    boolean isDraining(long member) {
        return entries.containsKey(member) && getEntry(member).getDraining();
    }

    boolean isDamped() {
        return membership.isDamped(cluster.nowNanos());
    }

    /** Returns the other members that can take the containers of {@code member}. */
    List<Long> getAlternatives(long member) {
        return List.copyOf(selectMembers(other -> other != member
                && getAvailability(other).isDestination()
                && !cluster.getHealth(other).isCongested()));
    }

    /** Returns whether, apart from {@code member}, at least as many members are active as impaired. */
    boolean isFaultLocal(long member) {
        return countOthers(activeMembers, member) >= countOthers(impairedMembers, member);
    }

    /**
     * Like {@link #isFaultLocal}, but ignores reports. They are no evidence about the store, and any one client could otherwise
     * keep containers on a stalled {@code member} by reporting the others.
     */
    boolean isStallLocal(long member) {
        return countOthers(selectMembers(other -> receivesAppends(other) && !isFailedOrWaiting(other)), member)
                >= countOthers(selectMembers(this::isFailedOrWaiting), member);
    }

    /** Returns whether at least half of the other members are active. */
    boolean areOthersActive(long member) {
        return 2 * countOthers(activeMembers, member) >= entries.size() - 1;
    }

    /** Returns whether {@code member} does not see or complete all that clients offer, so that its load is too low. */
    boolean hasUnservedDemand(long member) {
        return (reportedMembers.contains(member) || cluster.getHealth(member).isStalled()) && isFaultLocal(member);
    }

    /** Ends the exclusions that are due, and excludes the members that are slow, get wrong reads or that clients report. */
    void updateExclusions() {
        long nowNanos = cluster.nowNanos();
        Set<Long> included = selectMembers(member -> !isExcluded(member));
        Set<Long> saturated = selectMembers(
                member -> !isExcluded(member) && getState(member).isCongestedFor(member, SLOW_PERIOD, nowNanos));
        boolean overloaded = 2 * saturated.size() > included.size();
        boolean noDestination =
                included.stream().allMatch(member -> getEntry(member).getDraining());
        double meanLoad =
                entries.keySet().stream().mapToLong(this::getLoad).average().orElse(0);
        entries.forEach((member, entry) -> {
            if (isExcluded(member)) {
                if (noDestination
                        || !(getState(member).isOnProbation(member, nowNanos) || hasWrongReads(member))
                        || (overloaded && entry.getExclusion() == Exclusion.SLOW)) {
                    entry.clearExclusion();
                }
            } else if (hasWrongReads(member)) {
                recordFault(member, Exclusion.WRONG_READS, /* mayWork= */ false);
            } else if (isUnusable(member)) {
                recordFault(member, Exclusion.UNUSABLE, /* mayWork= */ false);
            } else if (saturated.contains(member)
                    && !overloaded
                    && (double) getLoad(member) < MAX_SLOW_LOAD_RATIO * meanLoad
                    && isFaultLocal(member)) {
                recordFault(member, Exclusion.SLOW, /* mayWork= */ false);
            }
        });
    }

    /** Gives {@code member} no container in this round, because a trial has yet to show whether it works. */
    void addSuspect(long member) {
        suspects.add(member);
    }

    /** Excludes {@code member}, if it is live. If it {@code mayWork}, or some clients use it, it keeps its containers. */
    void recordFault(long member, Exclusion fault, boolean mayWork) {
        if (!entries.containsKey(member) || isExcluded(member)) {
            return;
        }
        boolean keepsContainers = mayWork || (fault == Exclusion.UNUSABLE && receivesAppends(member));
        if (!keepsContainers
                && !selectMembers(other ->
                                other != member && getAvailability(other).isDestination())
                        .isEmpty()) {
            getEntry(member).setExclusion(fault);
        } else if (fault == Exclusion.STALLED
                ? !getState(member).isOnProbationAfterStall(member, cluster.nowNanos())
                : keepsContainers) {
            getState(member).recordFault(fault, cluster.nowNanos());
        }
    }

    /**
     * A report may be wrong, and its sender can have its calls forwarded. So it counts only if forwarding may fail too,
     * because a monitor has lost the member or the member lacks a credential, or if its sender could also drain the member
     * and no client reaches that.
     */
    private Set<Long> selectReportedMembers() {
        Set<Long> reported = collectMembers(Heartbeat::getReportedMembersList);
        Set<Long> adminReported = collectMembers(Heartbeat::getAdminReportedMembersList);
        Set<Long> lost = collectMembers(Heartbeat::getLostPeersList);
        return selectMembers(
                member -> (reported.contains(member) && (lost.contains(member) || refusingMembers.contains(member)))
                        || (adminReported.contains(member)
                                && !cluster.getHealth(member).heartbeat().getReceivesCalls()));
    }

    private Set<Long> collectMembers(Function<Heartbeat, List<Long>> field) {
        return entries.keySet().stream()
                .flatMap(member -> field.apply(cluster.getHealth(member).heartbeat()).stream())
                .collect(Collectors.toSet());
    }

    /** A report about a starting process may concern its predecessor, and one during damping may be due to congestion. */
    private boolean isUnusable(long member) {
        return reportedMembers.contains(member)
                && cluster.getHealth(member).heartbeat().getContainersCount() > 0
                && !receivesAppends(member)
                && getUptime(member) != Uptime.STARTING
                && !isDamped()
                && isFaultLocal(member);
    }

    private Availability getAvailability(long member) {
        PeerHealth health = cluster.getHealth(member);
        if (getEntry(member).getDraining() || isExcluded(member)) {
            return Availability.DRAINING;
        }
        if (suspects.contains(member) || getState(member).isOnProbationAfterStall(member, cluster.nowNanos())) {
            return Availability.STALLED;
        }
        if (!cluster.reachesZooKeeper(member)
                || getState(member).isOnProbation(member, cluster.nowNanos())
                || health.isFailed()
                || health.hasStoreHealth(StoreHealth.UNREACHABLE)
                || hasUnservedDemand(member)) {
            return Availability.DEGRADED;
        }
        return health.isCongested() || isRefusing(member) ? Availability.CONGESTED : Availability.ACCEPTING;
    }

    /** During a rolling change of credentials, failover and drain need the members that lack one if they are the majority. */
    private boolean isRefusing(long member) {
        return refusingMembers.contains(member) && 2 * refusingMembers.size() <= entries.size();
    }

    private BitSet getCredentials(long member) {
        return BitSet.valueOf(
                cluster.getHealth(member).heartbeat().getCredentialBits().asReadOnlyByteBuffer());
    }

    private boolean isImpaired(long member) {
        return isFailedOrWaiting(member) || reportedMembers.contains(member);
    }

    private boolean isFailedOrWaiting(long member) {
        PeerHealth health = cluster.getHealth(member);
        return health.isFailed() || health.isWaitingForStore();
    }

    private boolean isExcluded(long member) {
        return getEntry(member).getExclusion() != Exclusion.NOT_EXCLUDED;
    }

    private boolean hasWrongReads(long member) {
        return cluster.getHealth(member).heartbeat().getWrongReads();
    }

    private boolean receivesAppends(long member) {
        return cluster.getHealth(member).heartbeat().getReceivesAppends();
    }

    private long getLoad(long member) {
        return cluster.getHealth(member).getLoadBytesPerSecond();
    }

    private MemberEntry.Builder getEntry(long member) {
        return requireNonNull(entries.get(member));
    }

    private MemberStateMachine getState(long member) {
        return membership.getState(getEntry(member).getMember());
    }

    private Set<Long> selectMembers(LongPredicate predicate) {
        return entries.keySet().stream().filter(predicate::test).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private static int countOthers(Set<Long> members, long member) {
        return members.size() - (members.contains(member) ? 1 : 0);
    }
}
