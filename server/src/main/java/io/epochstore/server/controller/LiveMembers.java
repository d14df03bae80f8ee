package io.epochstore.server.controller;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.server.controller.MemberStateMachine.Suspicion;
import io.epochstore.server.health.CapacityEstimator;
import io.epochstore.server.health.HealthPolicy;
import io.epochstore.server.health.MemberHealth;
import io.epochstore.server.health.ProbeComparison;
import io.epochstore.server.heartbeat.PeerHealth;
import io.epochstore.server.placement.Availability;
import io.epochstore.server.placement.ContainerLimits;
import io.epochstore.server.placement.MemberPlacement;
import io.epochstore.server.placement.Uptime;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** The live members of one planned assignment. Derives the inputs of {@link HealthPolicy} and of placement. Not thread-safe. */
final class LiveMembers {
    private static final double MAX_WEIGHT_FACTOR = 2;

    private final Assignment.Builder assignment;
    private final Observation cluster;
    private final MembershipPolicy membership;
    private final ProbeComparison probes;
    private final CapacityEstimator capacities;

    /** The members whose commits show that they have less capacity than the others. */
    private final Set<Long> overloadedMembers;

    /** The owners of containers that do not serve yet. Empty while no member is overloaded. */
    private final Set<Long> openingMembers;

    private final Map<Long, MemberEntry.Builder> entries = new LinkedHashMap<>();
    private final Set<Long> suspects = new HashSet<>();
    private final Map<Long, Exclusion> faultsByMember = new HashMap<>();

    /** The members whose exclusion, and thus whose backoff, ends in this assignment. They share the load of its failovers. */
    private final Set<Long> readmittedMembers = new HashSet<>();

    /** The members that lack a token or a grant that another has. */
    private final Set<Long> refusingMembers;

    /** The members that clients report, if the cluster's own observations agree. See {@link #selectReportedMembers}. */
    private final Set<Long> reportedMembers;

    /** Creates a view of the members of {@code next}, whose entries it changes. */
    LiveMembers(
            Assignment.Builder next, MembershipPolicy membership, CapacityEstimator capacities, Observation cluster) {
        this.assignment = next;
        this.capacities = capacities;
        this.cluster = cluster;
        this.membership = membership;
        this.probes = cluster.compareProbes();
        for (MemberEntry.Builder entry : next.getMembersBuilderList()) {
            if (entry.getLive()) {
                entries.put(entry.getMember().getIncarnation(), entry);
            }
        }
        this.overloadedMembers =
                capacities.findOverloadedMembers(entries.keySet(), cluster::getHealth, cluster.nowNanos());
        this.openingMembers = overloadedMembers.isEmpty()
                ? Set.of()
                : next.getContainersList().stream()
                        .filter(entry -> !entry.getServing())
                        .map(ContainerEntry::getOwner)
                        .collect(Collectors.toSet());
        var credentials = new BitSet();
        entries.keySet().forEach(member -> credentials.or(getCredentials(member)));
        this.refusingMembers = selectMembers(member ->
                cluster.getHealth(member).isAlive() && !getCredentials(member).equals(credentials));
        this.reportedMembers = selectReportedMembers();
    }

    Set<Long> getIncarnations() {
        return entries.keySet();
    }

    /**
     * Omits the members that are excluded as slow, which thus fail over. Their handoffs would stall appends for longer. If the
     * others cannot hold all containers, a slow member drains instead, and keeps the rest.
     */
    Map<Long, MemberPlacement> getPlacements() {
        boolean avoidsRefusing = entries.keySet().stream()
                .anyMatch(
                        member -> !isRefusing(member) && getAvailability(member).isDestination());
        double weightFactor = computeWeightFactor();
        return Maps.toMap(
                selectMembers(member -> !isSlow(member)
                        || ContainerLimits.describeShortage(assignment).isPresent()),
                member -> {
                    Availability availability = getAvailability(member);
                    return new MemberPlacement(
                            avoidsRefusing && isRefusing(member) && availability.isDestination()
                                    ? Availability.DEGRADED
                                    : availability,
                            getUptime(member),
                            getPlacementWeight(member, weightFactor),
                            getFormatVersion(member),
                            ContainerLimits.getLimit(getEntry(member).getMember()));
                });
    }

    boolean isOverloaded(long member) {
        return overloadedMembers.contains(member);
    }

    /** Returns whether {@code member} is overloaded and has a long queue, so that its containers move by failover. */
    boolean isSaturated(long member) {
        return isOverloaded(member) && CapacityEstimator.hasLongQueue(cluster.getHealth(member));
    }

    /**
     * Returns by how much placement must raise the reduced weights. Otherwise the members of full weight would be overloaded in
     * turn, most of all after the loss of a zone.
     */
    private double computeWeightFactor() {
        Set<Long> serving = selectMembers(member -> !getHealth(member).isExcluded() && !isDraining(member));
        return DoubleStream.iterate(1, factor -> factor < MAX_WEIGHT_FACTOR, factor -> factor + 0.1)
                .filter(factor -> serving.stream()
                                        .mapToDouble(member -> getPlacementWeight(member, factor))
                                        .sum()
                                * CapacityEstimator.MAX_FULL_LOAD_RATIO
                        >= serving.size())
                .findFirst()
                .orElse(MAX_WEIGHT_FACTOR);
    }

    private double getPlacementWeight(long member, double weightFactor) {
        return isOverloaded(member)
                ? CapacityEstimator.computeReliefWeight(getWeight(member), cluster.getHealth(member))
                : Math.min(1, getWeight(member) * weightFactor);
    }

    /** The cost of a takeover shows only after it, and a member that is known to be slow cannot pay for several moves at once. */
    private boolean isAbsorbingMove(long member) {
        return openingMembers.contains(member)
                || (getEntry(member).getLoadLimitBytesPerSecond() > 0
                        && cluster.getHealth(member).heartbeat().getCommits().getCatchingUp());
    }

    private double getWeight(long member) {
        return (double) getHealth(member).weightPercent() / MemberHealth.FULL_PERCENT;
    }

    private int countFailedNodes() {
        Set<String> nodeIds = entries.values().stream()
                .map(entry -> entry.getMember().getNodeId())
                .collect(Collectors.toSet());
        return membership.countFailedNodes(nodeIds, cluster.nowNanos());
    }

    Uptime getUptime(long member) {
        return getState(member).getUptime(member, cluster.nowNanos());
    }

    /** Returns 0 unless {@code member} is live. */
    int getFormatVersion(long member) {
        return entries.containsKey(member) ? getEntry(member).getMember().getFormatVersion() : 0;
    }

    boolean hasReducedWeight(long member) {
        return entries.containsKey(member) && getEntry(member).getWeightReductionPercent() > 0;
    }

    boolean isDraining(long member) {
        return entries.containsKey(member) && getEntry(member).getDraining();
    }

    Duration getStoreFailoverDelay() {
        return membership.getFailoverDelay(Suspicion.STORE_FAILURE, cluster);
    }

    /** Returns whether the clients of {@code member} may have queued appends, which a new owner would receive at once. */
    boolean mayHaveBacklog(long member) {
        return cluster.getHealth(member).isCongested() || isSlow(member) || isOverloaded(member);
    }

    /** Returns the other members that can take the containers of {@code member}. */
    List<Long> getAlternatives(long member) {
        return getOtherDestinations(member).stream()
                .filter(other -> !cluster.getHealth(other).isCongested())
                .toList();
    }

    /** Returns whether, apart from {@code member}, at least as many members receive appends without delay as wait or have failed. */
    boolean isStallLocal(long member) {
        // The appends that waited for a failover from the stalled member are no sign of a shared fault.
        return isFaultLocal(
                member,
                // A member whose append memory is full alternates between fast commits and none.
                other -> isFailedOrWaiting(other) || capacities.hasQueue(cluster.getHealth(other)),
                other -> cluster.getHealth(other).isSlowOnlyFromCatchUp());
    }

    /** Returns whether the store and the network work for most other members, so that only clients can have left {@code member}. */
    boolean mayHaveLostClients(long member) {
        return !cluster.getHealth(member).isWaitingForStore()
                && membership.getFailoverDelay(Suspicion.SILENCE, cluster).isZero()
                && isFaultLocal(member, this::isImpaired);
    }

    /** Returns whether {@code member} receives no append, while at least half of the other members do. */
    boolean isOnlyIdleMember(long member) {
        return !receivesAppends(member)
                && 2
                                * selectMembers(other -> receivesAppends(other) && !isImpaired(other))
                                        .size()
                        >= entries.size() - 1;
    }

    /** Returns whether {@code member} does not see or complete all that clients offer, so that its load is too low. */
    private boolean hasUnservedDemand(long member) {
        return (reportedMembers.contains(member) && isReportedFaultLocal(member))
                || (cluster.getHealth(member).isStalled() && isFaultLocal(member, this::isImpaired));
    }

    /** Returns whether the load of {@code member} may fall although its clients offer no less. */
    boolean mayUnderstateLoad(long member) {
        return hasUnservedDemand(member) || CapacityEstimator.hasLongQueue(cluster.getHealth(member));
    }

    /** Gives {@code member} no container in this round, because a {@link ClientPathCheck} has yet to show whether clients reach it. */
    void addSuspect(long member) {
        suspects.add(member);
    }

    /** Starts the backoff of {@code member}. If {@code mayExclude}, a stall that follows a recent one of another container excludes the member. */
    void recordStall(long member, int containerId, boolean mayExclude) {
        // The load explains the stall of an overloaded member, and its limit removes that cause.
        if (isOverloaded(member)) {
            return;
        }
        boolean followsOther = getState(member).recordStalledContainer(containerId, cluster.nowNanos());
        recordFault(member, Exclusion.STALLED, mayExclude && followsOther);
    }

    /** Starts the backoff of {@code member}, which some clients cannot reach. Excludes it if {@code allStopped} and no append arrives. */
    void recordLostClients(long member, boolean allStopped) {
        if (entries.containsKey(member)) {
            recordFault(member, Exclusion.UNUSABLE, allStopped && !receivesAppends(member));
        }
    }

    private void recordFault(long member, Exclusion fault, boolean excludes) {
        if (getHealth(member).isExcluded()) {
            return;
        }
        boolean isCandidate = excludes && !getOtherDestinations(member).isEmpty();
        if (isCandidate) {
            faultsByMember.put(member, fault);
        }
        // The limit on exclusions may spare a member with stalls.
        if (!isCandidate || fault == Exclusion.STALLED) {
            getState(member).recordFault(fault, cluster.nowNanos());
        }
    }

    /** Writes each member's next weight and exclusion into its entry. Weights rise only if {@code recoveryDue}. */
    void updateHealths(boolean recoveryDue) {
        List<HealthPolicy.Input> inputs = entries.keySet().stream()
                .map(member -> new HealthPolicy.Input(
                        member,
                        getHealth(member),
                        computeScorePercent(member),
                        findFault(member),
                        getStatus(member),
                        getFormatVersion(member)))
                .toList();
        Set<Long> limitedMembers = new HashSet<>(overloadedMembers);
        HealthPolicy.planHealth(inputs, countFailedNodes(), recoveryDue).forEach((member, health) -> {
            if (getHealth(member).isExcluded() && !health.isExcluded()) {
                readmittedMembers.add(member);
            } else if (!getHealth(member).isExcluded() && health.exclusion() == Exclusion.SLOW) {
                // Its probes will succeed once it is idle, also if its load was the cause.
                limitedMembers.add(member);
            }
            health.writeTo(getEntry(member))
                    .setSuspected(
                            suspects.contains(member) || getState(member).mayFailCommits(member, cluster.nowNanos()));
        });
        capacities.updateLimits(entries.values(), limitedMembers, cluster::getHealth, cluster.nowNanos());
    }

    /** A new controller has no heartbeats yet, which must not turn a drain into a failover. */
    private int computeScorePercent(long member) {
        PeerHealth health = cluster.getHealth(member);
        return health.isAlive() || !isDraining(member)
                ? probes.computeScorePercent(health, capacities.getProbeLimitMillis(getEntry(member), health))
                : MemberHealth.FULL_PERCENT;
    }

    private Exclusion findFault(long member) {
        if (hasWrongReads(member)) {
            return Exclusion.WRONG_READS;
        }
        return faultsByMember.getOrDefault(member, isUnusable(member) ? Exclusion.UNUSABLE : Exclusion.NOT_EXCLUDED);
    }

    private HealthPolicy.Status getStatus(long member) {
        if (getEntry(member).getDraining()) {
            return HealthPolicy.Status.DRAINING;
        }
        // The probes of a member that has just returned still describe its failure.
        boolean returning = !getHealth(member).isExcluded()
                && getState(member).isInBackoff(member, cluster.nowNanos())
                && !getState(member).isInBackoffAfterStall(member, cluster.nowNanos())
                && !cluster.view().hasContainers(member);
        if (returning) {
            return HealthPolicy.Status.RETURNING;
        }
        if (!cluster.getHealth(member).isAlive()) {
            return HealthPolicy.Status.UNKNOWN;
        }
        return getAvailabilityIfIncluded(member).isDestination()
                ? HealthPolicy.Status.ACCEPTING
                : HealthPolicy.Status.UNAVAILABLE;
    }

    /**
     * A report may be wrong, and its sender can have its calls forwarded. So it counts only if forwarding may fail too,
     * because a monitor has lost the member or the member lacks a credential.
     */
    private Set<Long> selectReportedMembers() {
        Set<Long> reported = collectMembers(Heartbeat::getReportedMembersList);
        Set<Long> lost = collectMembers(Heartbeat::getLostPeersList);
        return selectMembers(
                member -> reported.contains(member) && (lost.contains(member) || refusingMembers.contains(member)));
    }

    private boolean isFaultLocal(long member, LongPredicate isImpaired) {
        return isFaultLocal(member, isImpaired, _ -> false);
    }

    /** An impaired member that {@code isExplained} counts for neither side. */
    private boolean isFaultLocal(long member, LongPredicate isImpaired, LongPredicate isExplained) {
        return selectMembers(other -> other != member && receivesAppends(other) && !isImpaired.test(other))
                        .size()
                >= selectMembers(other -> other != member && isImpaired.test(other) && !isExplained.test(other))
                        .size();
    }

    private Set<Long> collectMembers(Function<Heartbeat, List<Long>> field) {
        return entries.keySet().stream()
                .flatMap(member -> field.apply(cluster.getHealth(member).heartbeat()).stream())
                .collect(Collectors.toSet());
    }

    /** A report about a starting process may concern its predecessor, and one during a shared fault may be due to that. */
    private boolean isUnusable(long member) {
        return reportedMembers.contains(member)
                && cluster.getHealth(member).heartbeat().getContainersCount() > 0
                && !receivesAppends(member)
                && getUptime(member) != Uptime.STARTING
                && membership.getFailoverDelay(Suspicion.SILENCE, cluster).isZero()
                && isReportedFaultLocal(member);
    }

    /** Clients report each member that they cannot reach, so one that runs and has no report is usable even without appends. */
    private boolean isReportedFaultLocal(long member) {
        return isFaultLocal(member, this::isImpaired)
                || selectMembers(other -> cluster.getHealth(other).isAlive() && !isImpaired(other))
                                .size()
                        >= selectMembers(this::isImpaired).size();
    }

    private Set<Long> getOtherDestinations(long member) {
        return selectMembers(other -> other != member
                && getFormatVersion(other) >= getFormatVersion(member)
                && getAvailability(other).isDestination()
                && !ContainerLimits.isAtLimit(getEntry(other).getMember(), assignment));
    }

    private Availability getAvailability(long member) {
        return getEntry(member).getDraining() || getHealth(member).isExcluded()
                ? Availability.DRAINING
                : getAvailabilityIfIncluded(member);
    }

    private Availability getAvailabilityIfIncluded(long member) {
        PeerHealth health = cluster.getHealth(member);
        if (isSaturated(member)) {
            return Availability.SATURATED;
        }
        if (suspects.contains(member) || getState(member).isInBackoffAfterStall(member, cluster.nowNanos())) {
            return Availability.STALLED;
        }
        if (!cluster.reachesZooKeeper(member)
                || (getState(member).isInBackoff(member, cluster.nowNanos()) && !readmittedMembers.contains(member))
                || health.isFailed()
                || probes.hasPausedOnce(health)
                || health.hasStoreHealth(StoreHealth.UNREACHABLE)
                || hasUnservedDemand(member)) {
            return Availability.DEGRADED;
        }
        return health.isCongested()
                        || !capacities.hasSpareCapacity(health)
                        || isAbsorbingMove(member)
                        || isRefusing(member)
                ? Availability.CONGESTED
                : Availability.ACCEPTING;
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

    private boolean isSlow(long member) {
        return entries.containsKey(member) && getHealth(member).exclusion() == Exclusion.SLOW;
    }

    private MemberHealth getHealth(long member) {
        return MemberHealth.readFrom(getEntry(member));
    }

    private boolean hasWrongReads(long member) {
        return cluster.getHealth(member).heartbeat().getWrongReads();
    }

    private boolean receivesAppends(long member) {
        return cluster.getHealth(member).heartbeat().getReceivesAppends();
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
}
