package io.epochstore.client.flow;

import java.time.Duration;

/**
 * The bytes that all containers of a client together hold beyond the credit of their {@link BacklogLimit}s. They share the client's link, so their
 * bursts add up. Not thread-safe.
 */
final class BurstAllowance {
    /** What one container may hold besides its credit, before a caller waits. It counts no more here, and so cannot block others by itself. */
    static final long CONTAINER_BYTES = 8 << 20;

    private static final long TOTAL_BYTES = 2 * CONTAINER_BYTES;

    private long usedBytes;
    private boolean hasDelayedCaller;
    private long lastDelayNanos;

    void addUsedBytes(long deltaBytes) {
        usedBytes += deltaBytes;
    }

    boolean isExhausted() {
        return usedBytes >= TOTAL_BYTES;
    }

    void recordDelay(long nowNanos) {
        hasDelayedCaller = true;
        lastDelayNanos = nowNanos;
    }

    boolean hasDelayedCallerWithin(Duration period, long nowNanos) {
        return hasDelayedCaller && nowNanos - lastDelayNanos < period.toNanos();
    }
}
