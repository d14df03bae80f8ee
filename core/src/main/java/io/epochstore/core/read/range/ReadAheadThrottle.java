package io.epochstore.core.read.range;

import io.epochstore.runtime.Clock;
import java.time.Duration;

/**
 * Reduces a node's read-ahead while its commits are slow, since on a saturated network each log PUT waits for the bytes
 * that readers have requested. The decrease is multiplicative, and the increase linear in time. Thread-safe.
 */
public final class ReadAheadThrottle {
    private static final long SLOW_COMMIT_NANOS = Duration.ofMillis(300).toNanos();

    /** Caps a sample, which limits the effect of one stalled PUT. */
    private static final long MAX_SAMPLE_NANOS = 2 * SLOW_COMMIT_NANOS;

    private static final int SMOOTHING_SAMPLES = 8;
    private static final long RECOVERY_NANOS = Duration.ofSeconds(20).toNanos();
    private static final double MIN_FRACTION = 1.0 / 16;

    private final Clock clock;

    // Guarded by this.
    private long smoothedLatencyNanos;
    private long decreaseTimeNanos;
    private double decreasedFraction = 1;

    public ReadAheadThrottle(Clock clock) {
        this.clock = clock;
        this.decreaseTimeNanos = clock.nanoTime();
    }

    /** Records the time from the write of any container's log chunk to its commit. */
    public synchronized void recordCommitLatency(long latencyNanos) {
        smoothedLatencyNanos += (Math.min(latencyNanos, MAX_SAMPLE_NANOS) - smoothedLatencyNanos) / SMOOTHING_SAMPLES;
        // A chunk that was written before the previous decrease says nothing about its effect.
        if (Math.min(latencyNanos, smoothedLatencyNanos) > SLOW_COMMIT_NANOS
                && clock.nanoTime() - decreaseTimeNanos > latencyNanos) {
            decreasedFraction = Math.max(MIN_FRACTION, getAllowedFraction() / 2);
            decreaseTimeNanos = clock.nanoTime();
        }
    }

    /** Returns the fraction of their usual memory that all of the node's readers together may use for read-ahead. */
    synchronized double getAllowedFraction() {
        return Math.min(1, decreasedFraction + (double) (clock.nanoTime() - decreaseTimeNanos) / RECOVERY_NANOS);
    }
}
