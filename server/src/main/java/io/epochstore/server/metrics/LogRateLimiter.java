package io.epochstore.server.metrics;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Limits the log lines about an event that clients can repeat at any rate. Thread-safe. */
public final class LogRateLimiter {
    private static final Duration INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_LINES_PER_INTERVAL = 3;

    private final LongSupplier nanoClock;

    // Guarded by this.
    private long intervalStartNanos;
    private int lineCount;

    public LogRateLimiter(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Returns whether the caller may log a line now. */
    public synchronized boolean tryAcquire() {
        long nowNanos = nanoClock.getAsLong();
        if (lineCount == 0 || nowNanos - intervalStartNanos >= INTERVAL.toNanos()) {
            intervalStartNanos = nowNanos;
            lineCount = 0;
        }
        if (lineCount == MAX_LINES_PER_INTERVAL) {
            return false;
        }
        lineCount++;
        return true;
    }
}
