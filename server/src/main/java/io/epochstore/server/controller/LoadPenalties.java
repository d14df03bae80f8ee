package io.epochstore.server.controller;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.math.Stats;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * Finds the members that are slower than the rest. Not thread-safe.
 *
 * <p>Measured load is completed work, so a member that cannot keep up appears lightly loaded, and balancing would add to
 * it. A member is slow if it stays congested although it completes much less than the mean. Its penalty then rises in
 * steps until balancing has relieved it, and falls slowly to test whether it has recovered.
 */
final class LoadPenalties {
    private static final Duration INCREASE_INTERVAL = Duration.ofSeconds(8);
    private static final Duration DECREASE_INTERVAL = Duration.ofMinutes(5);
    private static final double STEP_RATIO = 0.75;

    /** Enough to empty a member. */
    private static final double MAX_RATIO = 1.5;

    /** A congested member with a higher share of the mean load is merely busy. */
    private static final double MAX_SLOW_LOAD_RATIO = 0.65;

    private final Map<Long, Long> congestionStartNanos = new HashMap<>();
    private final Map<Long, Penalty> penalties = new HashMap<>();

    private record Penalty(double ratio, long changeNanos) {
        Penalty decreaseIfDue(long nowNanos) {
            return nowNanos - changeNanos < DECREASE_INTERVAL.toNanos()
                    ? this
                    : new Penalty(ratio - STEP_RATIO, nowNanos);
        }
    }

    /** Returns the penalty of {@code member} as a multiple of the mean member load. */
    double getRatio(long member) {
        Penalty penalty = penalties.get(member);
        return penalty == null ? 0 : penalty.ratio();
    }

    /** Applies one observation. {@code measuredLoads} has an entry for each live member. */
    void updatePenalties(Map<Long, Long> measuredLoads, LongFunction<PeerHealth> peers, long nowNanos) {
        penalties.replaceAll((_, penalty) -> penalty.decreaseIfDue(nowNanos));
        penalties.values().removeIf(penalty -> penalty.ratio() <= 0);
        Set<Long> congested = Sets.filter(
                measuredLoads.keySet(), member -> peers.apply(member).isCongested());
        congestionStartNanos.keySet().retainAll(congested);
        congested.forEach(member -> congestionStartNanos.putIfAbsent(member, nowNanos));
        Set<Long> saturated = Maps.filterValues(
                        congestionStartNanos, startNanos -> nowNanos - startNanos >= INCREASE_INTERVAL.toNanos())
                .keySet();
        if (2 * saturated.size() > measuredLoads.size()) {
            // The store is slow, or the cluster is overloaded and needs the capacity of every member.
            penalties.clear();
            return;
        }
        for (long member : saturated) {
            if (measuredLoads.getOrDefault(member, 0L) < MAX_SLOW_LOAD_RATIO * Stats.meanOf(measuredLoads.values())) {
                increaseIfDue(member, nowNanos);
            }
        }
    }

    private void increaseIfDue(long member, long nowNanos) {
        Penalty penalty = penalties.get(member);
        if (penalty == null || nowNanos - penalty.changeNanos() >= INCREASE_INTERVAL.toNanos()) {
            penalties.put(member, new Penalty(Math.min(MAX_RATIO, getRatio(member) + STEP_RATIO), nowNanos));
        }
    }
}
