package io.epochstore.server.storehealth;

import io.epochstore.core.bucket.BucketStatus;

/**
 * Tells a slow link to one bucket from a lost one. Requests stall and time out behind the node's own uploads on a slow link, and a
 * failover would send its takeovers through the same bucket. Not thread-safe.
 */
final class LateResponseTracker {
    /** How long a bucket may stall if it has recently answered late. */
    static final int MAX_STALL_TICKS = 2 * StoreMonitor.PARTIAL_STALL_TICKS;

    private static final int RETENTION_TICKS = 150;

    private long previousHangTicks;
    private long ticksSinceLateResponse = RETENTION_TICKS;

    /** Records the bucket's {@code status} at a tick, and returns it with a stall below that of an unreachable bucket if it is only slow. */
    BucketStatus discountStall(BucketStatus status) {
        boolean endsHang = previousHangTicks >= StoreMonitor.SUSPECT_TICKS && status.stalledTicks() < previousHangTicks;
        // Failures make a bucket slow too.
        boolean answersSlowly = status.slow() && status.failingTicks() == 0 && status.ticksSinceReadOrCreate() <= 1;
        ticksSinceLateResponse = endsHang || answersSlowly ? 0 : ticksSinceLateResponse + 1;
        previousHangTicks = status.failingTicks() == 0 ? status.stalledTicks() : 0;
        if (ticksSinceLateResponse >= RETENTION_TICKS || status.stalledTicks() >= MAX_STALL_TICKS) {
            return status;
        }
        return new BucketStatus(
                Math.min(status.stalledTicks(), StoreMonitor.SUSPECT_TICKS),
                Math.min(status.failingTicks(), StoreMonitor.SUSPECT_TICKS),
                status.ticksSinceReadOrCreate(),
                status.ticksSinceReadAndCreate(),
                status.slow(),
                status.stallExplained());
    }
}
