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
 * <p>A member is <em>saturated</em> while its commits are much slower than most members'. Its throughput then is its capacity, and
 * its load is limited to a part of that. The limit rises by a constant step until the member is saturated again, or no longer
 * needs one (additive increase, multiplicative decrease). The assignment stores it, so it outlasts an exclusion and an election.
 */
public final class CapacityEstimator {
    private static final Duration DELAY_TOLERANCE = Duration.ofMillis(500);

    /** Replaces that tolerance while moves take part of a member's capacity, or most members are slow. */
    private static final Duration TRANSIENT_TOLERANCE = Duration.ofSeconds(2);

    private static final int OUTLIER_FACTOR = 2;

    // A member whose mean delay exceeds this tolerance and this multiple of the median gets less load before it is
    // saturated.
    private static final Duration MEAN_DELAY_TOLERANCE = Duration.ofMillis(200);
    private static final double MEAN_OUTLIER_FACTOR = 1.5;

    /** After a shared fault, members finish their backlogs at different times, and the later the longer it has lasted. */
    private static final double BASELINE_DECAY_MILLIS_PER_SECOND = 500;

    /** Clients abandon older requests, so a longer fault leaves no larger backlog. */
    private static final Duration MAX_BASELINE = Duration.ofSeconds(30);

    /** The rest of the throughput drains the backlog. */
    private static final double LIMIT_RATIO = 0.7;

    /** A brief fault hardly shows any throughput, so only a lasting one sets a limit below this share of the mean load. */
    private static final double MIN_LIMIT_RATIO = 0.3;

    /** A member with a higher mean delay has no room for more load. */
    private static final Duration SPARE_CAPACITY_DELAY = Duration.ofMillis(300);

    /** A lower load delays no commit, so a limit could not help. */
    private static final long MIN_LOAD_BYTES_PER_SECOND = 1_000_000;

    /** Covers the failover of the excess load, and a new summary. */
    private static final Duration DECREASE_INTERVAL = Duration.ofSeconds(3);

    /** Covers a checkpoint, which sends the bytes of a new container again. */
    private static final Duration INCREASE_INTERVAL = Duration.ofSeconds(15);

    // Multiples of the mean load. The last bounds the load of a member of full weight, which must still afford moves.
    private static final double INCREASE_RATIO = 0.1;
    private static final double MAX_LIMIT_RATIO = 2;
    public static final double MAX_FULL_LOAD_RATIO = 1.4;

    private final Map<Long, Change> changesByMember = new HashMap<>();
    private double baselineMillis;
    private OptionalLong updateNanos = OptionalLong.empty();
    private long medianMeanDelayMillis;
    private double meanActiveLoad;

    /** The lowest recent median, which is that of the store without queues. It rises by 1 ms a second. */
    private double storeDelayMillis;

    /** When a limit was first seen in the assignment. A planned one may never be written. */
    private record Change(long limitBytesPerSecond, long timeNanos) {}

    /** Updates the medians that the other methods use, and returns the saturated members. One that commits nothing is stalled instead. */
    public Set<Long> findSaturatedMembers(Collection<Long> members, LongFunction<PeerHealth> peers, long nowNanos) {
        double elapsedSeconds = (double) (nowNanos - updateNanos.orElse(nowNanos)) / 1e9;
        List<PeerHealth> active = members.stream()
                .map(peers::apply)
                .filter(health -> getSummary(health).getPeakDelayMillis() > 0)
                .toList();
        medianMeanDelayMillis = computeMedian(active, CommitSummary::getMeanDelayMillis);
        meanActiveLoad = active.stream()
                .mapToLong(PeerHealth::getLoadBytesPerSecond)
                .average()
                .orElse(0);
        baselineMillis = Math.max(
                (double) Math.min(MAX_BASELINE.toMillis(), computeMedian(active, CommitSummary::getPeakDelayMillis)),
                baselineMillis - BASELINE_DECAY_MILLIS_PER_SECOND * elapsedSeconds);
        storeDelayMillis = Math.min((double) medianMeanDelayMillis, storeDelayMillis + elapsedSeconds);
        updateNanos = OptionalLong.of(nowNanos);
        return members.stream()
                .filter(member -> isSaturated(peers.apply(member)))
                .collect(Collectors.toSet());
    }

    private boolean isSaturated(PeerHealth member) {
        CommitSummary summary = getSummary(member);
        boolean isTransient = summary.getCatchingUp() || medianMeanDelayMillis > SPARE_CAPACITY_DELAY.toMillis();
        return carriesLoad(member)
                && (double) summary.getSustainedDelayMillis()
                        > Math.max(getDelayLimitMillis(), isTransient ? (double) TRANSIENT_TOLERANCE.toMillis() : 0);
    }

    private static boolean carriesLoad(PeerHealth member) {
        return getSummary(member).getThroughputBytesPerSecond() > 0
                && member.getLoadBytesPerSecond() >= MIN_LOAD_BYTES_PER_SECOND;
    }

    /**
     * Returns how long the transfer probes of {@code member} may take in any case. Behind its own queue they have no limit: an
     * exclusion would move all its containers at once, which can overload the next members.
     */
    public double getProbeLimitMillis(PeerHealth member) {
        return carriesLoad(member) && getSummary(member).getPeakDelayMillis() > DELAY_TOLERANCE.toMillis()
                ? Double.POSITIVE_INFINITY
                : getDelayLimitMillis();
    }

    /** Returns the highest delay that the recent commits of most members explain. */
    private double getDelayLimitMillis() {
        return Math.max((double) DELAY_TOLERANCE.toMillis(), OUTLIER_FACTOR * baselineMillis);
    }

    /** Returns a weight in inverse proportion to the mean commit delay, which never excludes. A larger load may take longer. */
    public int computeScorePercent(PeerHealth member) {
        long load = member.getLoadBytesPerSecond();
        if (load < MIN_LOAD_BYTES_PER_SECOND || getSummary(member).getCatchingUp()) {
            return MemberHealth.FULL_PERCENT;
        }
        double limitMillis = Math.max(1, (double) load / Math.max(1, meanActiveLoad))
                * Doubles.max(
                        (double) MEAN_DELAY_TOLERANCE.toMillis(),
                        MEAN_OUTLIER_FACTOR * (double) medianMeanDelayMillis,
                        baselineMillis);
        double weight = limitMillis / (double) Math.max(1, getSummary(member).getMeanDelayMillis());
        return Math.max(
                HealthPolicy.MIN_SCORE_PERCENT,
                MemberHealth.HEALTHY.limitWeight(Math.min(1, weight)).weightPercent());
    }

    /** Returns whether {@code member} is idle or commits quickly. During a catch-up, its earlier moves must have delayed no recent commit. */
    public static boolean hasSpareCapacity(PeerHealth member) {
        CommitSummary summary = getSummary(member);
        long recentDelayMillis =
                summary.getCatchingUp() ? summary.getPeakDelayMillis() : summary.getSustainedDelayMillis();
        return Math.max(summary.getMeanDelayMillis(), recentDelayMillis) <= SPARE_CAPACITY_DELAY.toMillis();
    }

    /** Returns whether {@code member} commits much more slowly than the store allows. If all do, any move adds to an overload. */
    public boolean isDelayed(PeerHealth member) {
        CommitSummary summary = getSummary(member);
        return carriesLoad(member)
                && (double) Math.max(summary.getMeanDelayMillis(), summary.getSustainedDelayMillis())
                        > Math.max((double) SPARE_CAPACITY_DELAY.toMillis(), MEAN_OUTLIER_FACTOR * storeDelayMillis);
    }

    /** Lowers the limits of {@code overloadedMembers}, raises the others, and reduces each weight in {@code entries} to its limit. */
    public void updateLimits(
            Collection<MemberEntry.Builder> entries,
            Set<Long> overloadedMembers,
            LongFunction<PeerHealth> peers,
            long nowNanos) {
        List<MemberEntry.Builder> serving =
                entries.stream().filter(CapacityEstimator::isServing).toList();
        double meanLoad = (double) entries.stream()
                        .mapToLong(entry -> peers.apply(getId(entry)).getLoadBytesPerSecond())
                        .sum()
                / Math.max(1, serving.size());
        changesByMember
                .keySet()
                .retainAll(entries.stream().map(CapacityEstimator::getId).collect(Collectors.toSet()));
        for (MemberEntry.Builder entry : entries) {
            long limit = entry.getLoadLimitBytesPerSecond();
            Duration age = Duration.ofNanos(nowNanos - observeLimit(getId(entry), limit, nowNanos));
            if (overloadedMembers.contains(getId(entry))) {
                if (limit == 0 || age.compareTo(DECREASE_INTERVAL) >= 0) {
                    entry.setLoadLimitBytesPerSecond(decreaseLimit(limit, peers.apply(getId(entry)), meanLoad));
                }
            } else if (limit > 0
                    && age.compareTo(INCREASE_INTERVAL) >= 0
                    && isServing(entry)
                    && computeScorePercent(peers.apply(getId(entry))) == MemberHealth.FULL_PERCENT) {
                double raised = (double) limit + INCREASE_RATIO * meanLoad;
                entry.setLoadLimitBytesPerSecond(raised < MAX_LIMIT_RATIO * meanLoad ? (long) Math.ceil(raised) : 0);
            }
        }
        double fullLoad = computeFullLoad(serving, meanLoad);
        serving.forEach(entry -> MemberHealth.readFrom(entry)
                .limitWeight(computeWeight(entry, fullLoad))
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

    private static long decreaseLimit(long limit, PeerHealth health, double meanLoad) {
        long load = health.getLoadBytesPerSecond();
        if (load < MIN_LOAD_BYTES_PER_SECOND) {
            return limit;
        }
        CommitSummary summary = getSummary(health);
        boolean isLasting =
                !summary.getCatchingUp() && summary.getSustainedDelayMillis() > TRANSIENT_TOLERANCE.toMillis();
        long decreased = (long) Math.max(
                LIMIT_RATIO * (double) summary.getThroughputBytesPerSecond(),
                (isLasting ? INCREASE_RATIO : MIN_LIMIT_RATIO) * meanLoad);
        return limit == 0 ? decreased : Math.min(limit, decreased);
    }

    /** Returns the load of a member of full weight, which takes what the limits leave. Beyond its bound, all exceed their share alike. */
    private static double computeFullLoad(List<MemberEntry.Builder> serving, double meanLoad) {
        double fullLoad = meanLoad;
        for (int round = 0; round < 4; round++) {
            double previous = fullLoad;
            double meanWeight = serving.stream()
                    .mapToDouble(entry -> computeWeight(entry, previous))
                    .average()
                    .orElse(1);
            fullLoad = meanLoad * Math.min(MAX_FULL_LOAD_RATIO, 1 / meanWeight);
        }
        return fullLoad;
    }

    private static double computeWeight(MemberEntry.Builder entry, double fullLoad) {
        long limit = entry.getLoadLimitBytesPerSecond();
        return limit == 0 ? 1 : Math.min(1, (double) limit / fullLoad);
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
