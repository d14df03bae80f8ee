package io.epochstore.server.controller;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * The current and the recently refuted suspicions of one kind, over all members. Not thread-safe.
 *
 * <p>A suspicion is refuted when the same process recovers soon. Repeated refutations indicate congestion or CPU
 * starvation, which each failover makes worse. The kind is then <em>damped</em>: a suspicion counts only once it has
 * lasted for {@link #DAMPED_DELAY}. Suspicions that caused no failover are refuted too, so damping lasts as long as its
 * cause.
 */
final class SuspicionHistory {
    static final Duration DAMPED_DELAY = Duration.ofSeconds(15);
    static final Duration RETENTION = Duration.ofMinutes(1);

    /** A failover cannot shorten a stall that ends this soon after the suspicion. */
    private static final Duration SHORT_SUSPICION = Duration.ofSeconds(2);

    // Two short refutations start the damping. Longer ones may be real pauses, so six are needed.
    private static final int SHORT_REFUTATION_WEIGHT = 3;
    private static final int DAMPING_WEIGHT = 6;

    private final Map<Long, Long> startNanosByMember = new HashMap<>();

    /** Oldest first. Suspicions that overlap probably have one cause, so only the first to end is recorded. */
    private final Deque<Refutation> refutations = new ArrayDeque<>();

    private final Timer observedDamping = new Timer(RETENTION);
    private final Timer inheritedDamping = new Timer(RETENTION);

    private record Refutation(long endNanos, int weight) {}

    /** Starts a suspicion of {@code member}, unless one is in progress. */
    void recordSuspicion(long member, long nowNanos) {
        startNanosByMember.putIfAbsent(member, nowNanos);
    }

    /** Ends the suspicion of {@code member}, if any, because it is healthy. */
    void recordRecovery(long member, long nowNanos) {
        Long startNanos = startNanosByMember.remove(member);
        if (startNanos == null
                || nowNanos - startNanos >= DAMPED_DELAY.toNanos()
                || (!refutations.isEmpty() && startNanos - refutations.getLast().endNanos() < 0)) {
            return;
        }
        refutations.removeIf(refutation -> nowNanos - refutation.endNanos() >= RETENTION.toNanos());
        boolean isShort = nowNanos - startNanos < SHORT_SUSPICION.toNanos();
        refutations.add(new Refutation(nowNanos, isShort ? SHORT_REFUTATION_WEIGHT : 1));
        if (refutations.stream().mapToInt(Refutation::weight).sum() >= DAMPING_WEIGHT) {
            observedDamping.restart(nowNanos);
        }
    }

    /** Ends, without a refutation, the suspicion of each member that does not match {@code predicate}. */
    void retainMembers(LongPredicate predicate) {
        startNanosByMember.keySet().removeIf(member -> !predicate.test(member));
    }

    /** Follows the decision of another controller, which thus outlasts an election. */
    void inheritDamping(boolean damped, long nowNanos) {
        if (damped) {
            inheritedDamping.restart(nowNanos);
        } else {
            inheritedDamping.clear();
        }
    }

    boolean isDamped(long nowNanos) {
        return observedDamping.isRunning(nowNanos) || inheritedDamping.isRunning(nowNanos);
    }

    /** Returns whether a current suspicion of {@code member} justifies a failover. */
    boolean isConfirmed(long member, long nowNanos) {
        return !isDamped(nowNanos) || hasOutlastedDelay(member, nowNanos);
    }

    boolean hasOutlastedDelay(long member, long nowNanos) {
        return nowNanos - startNanosByMember.getOrDefault(member, nowNanos) >= DAMPED_DELAY.toNanos();
    }
}
