package io.epochstore.server.controller;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Delays one kind of failover, for all members, while its suspicions are often false. Not thread-safe.
 *
 * <p>A suspicion is refuted when the same process recovers soon. Repeated refutations indicate congestion or CPU
 * starvation, which each failover makes worse. The kind is then <em>damped</em>: a suspicion counts only once it has
 * lasted for {@link #DAMPED_DELAY}. Suspicions that caused no failover are refuted too, so damping lasts as long as its
 * cause.
 */
final class FailoverDamping {
    static final Duration DAMPED_DELAY = Duration.ofSeconds(15);

    private static final Duration RETENTION = Duration.ofMinutes(1);

    /** A failover cannot shorten a stall that ends this soon after the suspicion. */
    private static final Duration SHORT_SUSPICION = Duration.ofSeconds(2);

    // Two short refutations start the damping. Longer ones may be real pauses, so six are needed.
    private static final int SHORT_REFUTATION_WEIGHT = 3;
    private static final int DAMPING_WEIGHT = 6;

    /** Oldest first. Suspicions that overlap probably have one cause, so only the first to end is recorded. */
    private final Deque<Refutation> refutations = new ArrayDeque<>();

    private final Timer dampingPeriod = new Timer();
    private boolean inherited;

    private record Refutation(long endNanos, int weight) {}

    /** Records that a member that was suspected since {@code startNanos} is healthy. */
    void recordRecovery(long startNanos, long nowNanos) {
        if (nowNanos - startNanos >= DAMPED_DELAY.toNanos()
                || (!refutations.isEmpty() && startNanos - refutations.getLast().endNanos() < 0)) {
            return;
        }
        refutations.removeIf(refutation -> nowNanos - refutation.endNanos() >= RETENTION.toNanos());
        boolean isShort = nowNanos - startNanos < SHORT_SUSPICION.toNanos();
        refutations.add(new Refutation(nowNanos, isShort ? SHORT_REFUTATION_WEIGHT : 1));
        if (refutations.stream().mapToInt(Refutation::weight).sum() >= DAMPING_WEIGHT) {
            dampingPeriod.extendDeadline(RETENTION, nowNanos);
        }
    }

    /** Follows the decision of another controller, which thus outlasts an election. */
    void inheritDamping(boolean damped, long nowNanos) {
        if (damped) {
            dampingPeriod.extendDeadline(RETENTION, nowNanos);
        } else if (inherited) {
            dampingPeriod.clear();
        }
        inherited = damped;
    }

    boolean isDamped(long nowNanos) {
        return dampingPeriod.isRunning(nowNanos);
    }

    /** Returns whether a suspicion that began at {@code startNanos} justifies a failover. */
    boolean isConfirmed(long startNanos, long nowNanos) {
        return !isDamped(nowNanos) || nowNanos - startNanos >= DAMPED_DELAY.toNanos();
    }
}
