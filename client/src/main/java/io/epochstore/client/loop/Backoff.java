package io.epochstore.client.loop;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Retry delays of about a twentieth of the outage so far, from 10 ms to 1 s. Unlike exponential backoff, this adds at
 * most a small fraction to the stall of a takeover, and still slows down in a long outage. Not thread-safe.
 */
public final class Backoff {
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int OUTAGE_DIVISOR = 20;

    /** Two failures that are further apart than this belong to different outages. */
    private static final long OUTAGE_GAP_NANOS = 3 * MAX_DELAY_NANOS;

    private boolean failing;
    private long firstFailureNanos;
    private long lastFailureNanos;

    /** Records a failure and returns the delay before the next attempt. */
    public Duration recordFailure(EventLoop loop) {
        long nowNanos = loop.nanoTime();
        if (!failing || nowNanos - lastFailureNanos > OUTAGE_GAP_NANOS) {
            failing = true;
            firstFailureNanos = nowNanos;
        }
        lastFailureNanos = nowNanos;
        long delayNanos = Longs.constrainToRange(
                (nowNanos - firstFailureNanos) / OUTAGE_DIVISOR, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
        return Duration.ofNanos(delayNanos - loop.getRandom().nextLong(delayNanos / 4));
    }

    public void recordSuccess() {
        failing = false;
    }
}
