package io.epochstore.core.api;

import java.time.Duration;

/**
 * Limits how long the replies of one append stream wait for reads of the originals of resends. Flow control can make the stream's batches
 * consecutive, so a timeout for each would not bound a call. The waits total less than 14 s in any 30 s. Thread-safe.
 */
public final class VerificationBudget {
    private static final long BATCH_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long CAPACITY_NANOS = Duration.ofSeconds(10).toNanos();

    /** The time without a verification that restores one unit of the budget. */
    private static final int REFILL_DIVISOR = 5;

    private long availableNanos = CAPACITY_NANOS;
    private long updateNanos;
    private int activeCount;

    /** Returns the deadline of a batch's verification, on the clock of {@code nowNanos}. Concurrent batches are charged once. */
    public synchronized long startVerification(long nowNanos) {
        updateBalance(nowNanos);
        activeCount++;
        return nowNanos + Math.min(availableNanos, BATCH_TIMEOUT_NANOS);
    }

    public synchronized void finishVerification(long nowNanos) {
        updateBalance(nowNanos);
        activeCount--;
    }

    private void updateBalance(long nowNanos) {
        // Concurrent callers can pass their times out of order, and the first call has no earlier time.
        long elapsedNanos = Math.max(0, nowNanos - updateNanos);
        long changeNanos = activeCount > 0 ? -elapsedNanos : elapsedNanos / REFILL_DIVISOR;
        availableNanos = Math.clamp(availableNanos + changeNanos, 0, CAPACITY_NANOS);
        updateNanos = nowNanos;
    }
}
