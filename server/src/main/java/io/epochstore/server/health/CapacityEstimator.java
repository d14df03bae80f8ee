package io.epochstore.server.health;

import com.google.common.primitives.Doubles;
import io.epochstore.protocol.v1.peer.CommitSummary;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Measures the capacity of members under load, which the probes of an idle member cannot show. Not thread-safe.
 *
 * <p>A member is <em>overloaded</em> while its commits take much longer than the median member's over a whole period of checkpoints,
 * although it completes no more than another carries without delay. The assignment stores its throughput as its load limit, so that
 * outlasts an exclusion and an election. The limit rises by a constant step while the member is as fast as the others, until it no
 * longer needs one.
 */
public final class CapacityEstimator {
    /** Bounds the load of a member of full weight, as a multiple of the mean, since it must still afford moves. */
    public static final double MAX_FULL_LOAD_RATIO = 1.4;

    /** The lowest limit, and the step by which a limit rises, as weights. */
    private static final double WEIGHT_STEP = (double) MemberHealth.STEP_PERCENT / MemberHealth.FULL_PERCENT;

    /** Without a long queue, the throughput of a member is merely its load, and more than it can carry without delay. */
    private static final double RELIEF_RATIO = 0.7;

    /** Leaves a member without a backlog some load, whose delays show when it has recovered. */
    private static final double MIN_WEIGHT_WITHOUT_BACKLOG = 0.2;

    /** Too low for any container, but positive, as placement requires. */
    private static final double MIN_WEIGHT_WITH_BACKLOG = 0.01;

    /** Delays are compared with at least this one, because a small multiple of a lower one is not worth a move. */
    private static final double MIN_REFERENCE_DELAY_MILLIS = 145;

    // Multiples of the median delay. The gap between them keeps load from returning to a member that is still slower.
    private static final double OVERLOAD_DELAY_RATIO = 1.4;
    private static final double SPARE_DELAY_RATIO = 1.2;

    /** The queues of equal members differ by up to this factor, since they depend on small differences of their loads. */
    private static final double SHARED_QUEUE_RATIO = 4;

    /** The time constant with which a queue of most members is forgotten. The last of them need that long to finish their backlogs. */
    private static final double SHARED_QUEUE_DECAY_SECONDS = 60;

    // Multiples of the highest load that a member carries with spare capacity. The second leaves room for the cost of
    // moves.
    private static final double MAX_THROUGHPUT_RATIO = 1.1;
    private static final double MAX_CATCH_UP_THROUGHPUT_RATIO = 0.7;

    /** A member with a higher delay has a queue, unless the store itself is that slow. */
    private static final long QUEUE_DELAY_MILLIS = 300;

    /** A member whose mean delay is this multiple of a queue's has just finished a backlog, and still has its checkpoints to write. */
    private static final int BACKLOG_DELAY_RATIO = 3;

    /** A handoff takes about four of its owner's commit delays, and times out after 2 s. */
    public static final long LONG_QUEUE_DELAY_MILLIS = 500;

    /** A member with a higher delay may lose all its containers. */
    private static final long BACKLOG_DELAY_MILLIS = 2_000;

    /** A lower load delays no commit, so a limit could not help. */
    private static final long MIN_LOAD_BYTES_PER_SECOND = 1_000_000;

    /** Covers the moves of the excess load, and a new summary. */
    private static final Duration DECREASE_INTERVAL = Duration.ofSeconds(3);

    /** Covers a checkpoint, which sends the bytes of a new container again. */
    private static final Duration INCREASE_INTERVAL = Duration.ofSeconds(15);

    /** The multiple of the mean load that a member of full weight is taken to carry: its load after the loss of a zone. */
    private static final double FULL_CAPACITY_RATIO = 1.5;

    /** The time constant with which that capacity follows a falling load. A slow member regains no weight by the end of a burst. */
    private static final double FULL_CAPACITY_DECAY_SECONDS = 120;

    private final Map<Long, Change> changesByMember = new HashMap<>();
    private OptionalLong updateNanos = OptionalLong.empty();
    private double fullCapacity;
    private double medianMeanDelayMillis;

    /** The higher of the medians of the peak and the mean delay. A shared fault raises the first at once, and the second outlasts it. */
    private double medianDelayMillis;

    /** The highest recent median of the mean delays. */
    private double sharedQueueDelayMillis;

    /** The lowest recent median, which is that of the store without queues. It rises by 1 ms a second. */
    private double storeDelayMillis = MIN_REFERENCE_DELAY_MILLIS;

    /** When a limit was first seen in the assignment. A planned one may never be written. */
    private record Change(long limitBytesPerSecond, long timeNanos) {}

    /**
     * Updates the medians that the other methods use, and returns the overloaded members. There are none while no member has spare
     * capacity, since equal members finish their backlogs at different times. One that commits nothing is stalled instead.
     */
    public Set<Long> findOverloadedMembers(Collection<Long> members, LongFunction<PeerHealth> peers, long nowNanos) {
        List<PeerHealth> healths =
                members.stream().map(peers::apply).filter(PeerHealth::isAlive).toList();
        List<PeerHealth> active = healths.stream()
                .filter(health -> getSummary(health).getPeakDelayMillis() > 0)
                .toList();
        medianMeanDelayMillis = (double) computeMedian(active, CommitSummary::getMeanDelayMillis);
        medianDelayMillis =
                Math.max(medianMeanDelayMillis, (double) computeMedian(active, CommitSummary::getPeakDelayMillis));
        double elapsedSeconds = (double) (nowNanos - updateNanos.orElse(nowNanos)) / 1e9;
        storeDelayMillis = Math.min(getReferenceDelayMillis(), storeDelayMillis + elapsedSeconds);
        sharedQueueDelayMillis = Math.max(
                medianMeanDelayMillis,
                Math.min(BACKLOG_DELAY_MILLIS, sharedQueueDelayMillis)
                        * Math.exp(-elapsedSeconds / SHARED_QUEUE_DECAY_SECONDS));
        fullCapacity *= Math.exp(-elapsedSeconds / FULL_CAPACITY_DECAY_SECONDS);
        updateNanos = OptionalLong.of(nowNanos);
        OptionalLong maxSpareLoad = healths.stream()
                .filter(this::hasSpareCapacity)
                .mapToLong(PeerHealth::getLoadBytesPerSecond)
                .max();
        return members.stream()
                .filter(member ->
                        maxSpareLoad.isPresent() && isOverloaded(peers.apply(member), maxSpareLoad.getAsLong()))
                .collect(Collectors.toSet());
    }

    /** A member whose recent delays are all below their mean is recovering, which a move would only delay. */
    private boolean isOverloaded(PeerHealth member, long maxSpareLoad) {
        CommitSummary summary = getSummary(member);
        double maxDelayMillis = Doubles.max(
                OVERLOAD_DELAY_RATIO * getReferenceDelayMillis(),
                storeDelayMillis + SHARED_QUEUE_RATIO * (sharedQueueDelayMillis - storeDelayMillis),
                medianDelayMillis);
        double maxThroughput = (summary.getCatchingUp() ? MAX_CATCH_UP_THROUGHPUT_RATIO : MAX_THROUGHPUT_RATIO)
                * (double) maxSpareLoad;
        return carriesLoad(member)
                && summary.getThroughputBytesPerSecond() > 0
                && (double) summary.getMeanDelayMillis() > maxDelayMillis
                && summary.getPeakDelayMillis() >= summary.getMeanDelayMillis()
                && (double) summary.getThroughputBytesPerSecond() < maxThroughput;
    }

    /** Returns whether the queue of {@code member} is so long that a handoff, which waits for it, takes longer than a failover. */
    public static boolean hasLongQueue(PeerHealth member) {
        return getSummary(member).getSustainedDelayMillis() > LONG_QUEUE_DELAY_MILLIS;
    }

    /** Returns the weight to which an overloaded {@code member} of {@code weight} is relieved, so that one round of moves suffices. */
    public static double computeReliefWeight(double weight, PeerHealth member) {
        return hasBacklog(member) && weight <= MIN_WEIGHT_WITHOUT_BACKLOG
                ? MIN_WEIGHT_WITH_BACKLOG
                : Math.max(
                        MIN_WEIGHT_WITHOUT_BACKLOG, (weight - WEIGHT_STEP) * (hasLongQueue(member) ? 1 : RELIEF_RATIO));
    }

    private static boolean hasBacklog(PeerHealth member) {
        return getSummary(member).getSustainedDelayMillis() > BACKLOG_DELAY_MILLIS;
    }

    /** Returns whether {@code member} has hardly any load, or has recently committed about as quickly as the median member. */
    public boolean hasSpareCapacity(PeerHealth member) {
        return !carriesLoad(member)
                || (!hasQueue(member) && !member.isWaitingForStore() && isMeanDelayWithin(SPARE_DELAY_RATIO, member));
    }

    /** An idle member reports only its scheduling delays and the rest of its earlier ones, to which commits would add. */
    private boolean hasRecovered(PeerHealth member) {
        boolean idle = getSummary(member).getPeakDelayMillis() == 0;
        return hasSpareCapacity(member) && isMeanDelayWithin(idle ? SPARE_DELAY_RATIO - 1 : SPARE_DELAY_RATIO, member);
    }

    private boolean isMeanDelayWithin(double ratio, PeerHealth member) {
        return (double) getSummary(member).getMeanDelayMillis() <= ratio * getReferenceDelayMillis();
    }

    private double getReferenceDelayMillis() {
        return Math.max(MIN_REFERENCE_DELAY_MILLIS, medianMeanDelayMillis);
    }

    /** Returns whether {@code member} has a queue now, or has just had a backlog. During a catch-up, any recent commit counts. */
    public boolean hasQueue(PeerHealth member) {
        CommitSummary summary = getSummary(member);
        long delayMillis = Math.max(
                summary.getMeanDelayMillis() / BACKLOG_DELAY_RATIO,
                summary.getCatchingUp() ? summary.getPeakDelayMillis() : summary.getSustainedDelayMillis());
        return carriesLoad(member)
                && (double) delayMillis > Math.max(QUEUE_DELAY_MILLIS, OVERLOAD_DELAY_RATIO * storeDelayMillis);
    }

    private static boolean carriesLoad(PeerHealth member) {
        return member.getLoadBytesPerSecond() >= MIN_LOAD_BYTES_PER_SECOND;
    }

    /**
     * Returns how long the transfer probes of {@code member} may take in any case. Behind its own queue they have no limit: an
     * exclusion would move all its containers at once, which can overload the next members.
     */
    public double getProbeLimitMillis(MemberEntry.Builder entry, PeerHealth member) {
        CommitSummary summary = getSummary(member);
        // A member that has been relieved still uploads what its containers left behind.
        return (carriesLoad(member) || entry.getLoadLimitBytesPerSecond() > 0)
                        && (summary.getPeakDelayMillis() > ProbeComparison.TRANSFER_TOLERANCE.toMillis()
                                || summary.getMeanDelayMillis() > QUEUE_DELAY_MILLIS)
                ? Double.POSITIVE_INFINITY
                : ProbeComparison.OUTLIER_FACTOR * medianDelayMillis;
    }

    /** Lowers the limits of {@code overloadedMembers}, raises the others, and reduces each weight in {@code entries} to its limit. */
    public void updateLimits(
            Collection<MemberEntry.Builder> entries,
            Set<Long> overloadedMembers,
            LongFunction<PeerHealth> peers,
            long nowNanos) {
        List<MemberEntry.Builder> serving =
                entries.stream().filter(CapacityEstimator::isServing).toList();
        long totalLoad = entries.stream()
                .mapToLong(entry -> peers.apply(getId(entry)).getLoadBytesPerSecond())
                .sum();
        fullCapacity = Math.max(fullCapacity, FULL_CAPACITY_RATIO * (double) totalLoad / Math.max(1, serving.size()));
        changesByMember
                .keySet()
                .retainAll(entries.stream().map(CapacityEstimator::getId).collect(Collectors.toSet()));
        // So many limits are more likely the effect of a backlog that moved around, and they overload the other
        // members.
        long reducedCount = entries.stream()
                .filter(entry -> entry.getLoadLimitBytesPerSecond() > 0
                        || MemberHealth.readFrom(entry).isExcluded())
                .count();
        Duration increaseInterval = reducedCount > HealthPolicy.getMaxUnavailableCount(entries.size())
                ? DECREASE_INTERVAL
                : INCREASE_INTERVAL;
        for (MemberEntry.Builder entry : entries) {
            PeerHealth health = peers.apply(getId(entry));
            long limit = entry.getLoadLimitBytesPerSecond();
            Duration age = Duration.ofNanos(nowNanos - observeLimit(getId(entry), limit, nowNanos));
            if (overloadedMembers.contains(getId(entry))) {
                if (limit == 0 || age.compareTo(DECREASE_INTERVAL) >= 0) {
                    entry.setLoadLimitBytesPerSecond(decreaseLimit(limit, health));
                }
            } else if (limit > 0 && age.compareTo(increaseInterval) >= 0 && isServing(entry) && hasRecovered(health)) {
                double raised = (double) limit + WEIGHT_STEP * fullCapacity;
                entry.setLoadLimitBytesPerSecond(raised < fullCapacity ? (long) Math.ceil(raised) : 0);
            }
        }
        serving.stream()
                .filter(entry -> entry.getLoadLimitBytesPerSecond() > 0)
                .forEach(entry -> MemberHealth.readFrom(entry)
                        .limitWeight(Math.clamp(
                                (double) entry.getLoadLimitBytesPerSecond() / fullCapacity,
                                MIN_WEIGHT_WITHOUT_BACKLOG,
                                1))
                        .writeTo(entry));
    }

    /** Returns since when the assignment has had {@code limit}. */
    private long observeLimit(long member, long limit, long nowNanos) {
        return changesByMember
                .merge(
                        member,
                        new Change(limit, nowNanos),
                        (known, seen) -> known.limitBytesPerSecond() == limit ? known : seen)
                .timeNanos();
    }

    private long decreaseLimit(long limit, PeerHealth health) {
        if (!carriesLoad(health)) {
            return limit;
        }
        double minLimit = WEIGHT_STEP * fullCapacity;
        long decreased = Math.max(getSummary(health).getThroughputBytesPerSecond(), (long) minLimit);
        return limit == 0 ? decreased : Math.min(limit, decreased);
    }

    /** Returns the lower median, so that one of two members can be an outlier. */
    private static long computeMedian(List<PeerHealth> members, ToLongFunction<CommitSummary> field) {
        long[] sorted = members.stream()
                .map(CapacityEstimator::getSummary)
                .mapToLong(field)
                .sorted()
                .toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }

    private static boolean isServing(MemberEntry.Builder entry) {
        return !MemberHealth.readFrom(entry).isExcluded() && !entry.getDraining();
    }

    private static CommitSummary getSummary(PeerHealth health) {
        return health.heartbeat().getCommits();
    }

    private static long getId(MemberEntry.Builder entry) {
        return entry.getMember().getIncarnation();
    }
}
