package io.epochstore.runtime;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** Exponentially growing retry delays with jitter. One instance serves one sequence of retries; not thread-safe. */
public final class Backoff {
    private final long initialNanos;
    private final long maxNanos;
    private final RandomGenerator random;
    private long ceilingNanos;

    public Backoff(Duration initialDelay, Duration maxDelay, RandomGenerator random) {
        this.initialNanos = initialDelay.toNanos();
        this.maxNanos = maxDelay.toNanos();
        this.random = random;
        this.ceilingNanos = initialNanos;
    }

    /** Returns a delay between half of the current ceiling and all of it, then doubles the ceiling. */
    public Duration nextDelay() {
        long delayNanos = random.nextLong(ceilingNanos / 2, ceilingNanos + 1);
        ceilingNanos = Math.min(maxNanos, ceilingNanos * 2);
        return Duration.ofNanos(delayNanos);
    }

    /** Restores the initial ceiling. */
    public void reset() {
        ceilingNanos = initialNanos;
    }
}
