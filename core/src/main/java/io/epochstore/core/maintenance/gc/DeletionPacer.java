package io.epochstore.core.maintenance.gc;

import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import java.time.Duration;

/**
 * Limits the deletion rate of all containers of a node after the store has throttled any of its requests. Thread-safe.
 *
 * <p>A store may count each key of a DELETE as a write, and accept the DELETE but throttle the appends after it. The
 * collector's own failures are therefore not a sufficient signal. The limit restarts at its minimum with each throttled
 * request, and then grows exponentially.
 */
public final class DeletionPacer {
    /** About the rate at which a busy node's log chunks become garbage. */
    private static final double MIN_KEYS_PER_SECOND = 200;

    private static final Duration DOUBLING_TIME = Duration.ofSeconds(5);

    /** The limit is lifted this long after the last throttled request, when it has passed 50,000 keys a second. */
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(40);

    /** Small requests consume the store's capacity evenly, whereas one full request can exhaust it for a while. */
    private static final int REQUESTS_PER_SECOND = 10;

    private static final double NANOS_PER_SECOND = 1e9;

    private final Clock clock;
    private long lastThrottleNanos;
    private long nextRequestNanos;

    /** The right to delete {@code keyCount} keys in one request after {@code delay}. */
    record Permit(int keyCount, Duration delay) {}

    public DeletionPacer(Clock clock) {
        this.clock = clock;
        this.nextRequestNanos = clock.nanoTime();
        this.lastThrottleNanos = nextRequestNanos - RECOVERY_TIME.toNanos();
    }

    public synchronized void recordThrottling() {
        lastThrottleNanos = clock.nanoTime();
    }

    /** Reserves a request for at least one and at most {@code maxKeyCount} keys. */
    synchronized Permit reserveRequest(int maxKeyCount) {
        int keyCount = Math.min(maxKeyCount, ObjectStore.MAX_DELETE_KEYS);
        long nowNanos = clock.nanoTime();
        long elapsedNanos = nowNanos - lastThrottleNanos;
        if (elapsedNanos >= RECOVERY_TIME.toNanos()) {
            return new Permit(keyCount, Duration.ZERO);
        }
        double keysPerSecond = MIN_KEYS_PER_SECOND * Math.pow(2, (double) elapsedNanos / DOUBLING_TIME.toNanos());
        keyCount = Math.min(keyCount, (int) (keysPerSecond / REQUESTS_PER_SECOND));
        long delayNanos = Math.max(0, nextRequestNanos - nowNanos);
        nextRequestNanos = nowNanos + delayNanos + (long) (keyCount * NANOS_PER_SECOND / keysPerSecond);
        return new Permit(keyCount, Duration.ofNanos(delayNanos));
    }
}
