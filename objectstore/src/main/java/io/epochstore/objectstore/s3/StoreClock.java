package io.epochstore.objectstore.s3;

import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the store's wall clock from Date headers and the local monotonic clock. Thread-safe.
 *
 * <p>A header has a resolution of one second and was written between request and response, so each bounds the offset
 * between the two clocks on both sides. The estimate is the highest lower bound that no later response contradicts. A
 * response that is read late, such as after a pause, therefore cannot move it back.
 *
 * <p>A suspension of the machine stops the monotonic clock, which raises the offset. A response from before the suspension
 * may still arrive afterwards, so only a request that began after the estimate last rose can lower it.
 */
final class StoreClock {

    /** Covers the rounding of three values to milliseconds, and servers that cache the header briefly. */
    private static final long TOLERANCE_MILLIS = 100;

    /** How far a step back can leave the estimate behind the store's clock. Age retention allows for this much. */
    private static final long MAX_LAG_MILLIS = 2000;

    /** A running node reads from each bucket far more often, so a longer silence may be a jump of its clock source. */
    private static final long MAX_EXTRAPOLATION_NANOS = TimeUnit.MINUTES.toNanos(10);

    private static final long UNKNOWN = Long.MIN_VALUE;

    private final Clock clock;

    // Written under the lock of this object.
    private volatile long offsetMillis = UNKNOWN;
    private long lastRaiseNanos;
    private long lastRequestNanos;
    private long lastDateMillis;

    StoreClock(Clock clock) {
        this.clock = clock;
    }

    /** Records a response that has just arrived, for a request that began at {@code requestNanos}. */
    synchronized void recordResponse(long requestNanos, long dateMillis) {
        long responseNanos = clock.nanoTime();
        long minOffsetMillis = dateMillis - TimeUnit.NANOSECONDS.toMillis(responseNanos);
        long maxOffsetMillis =
                dateMillis + ObjectStore.TIME_RESOLUTION_MILLIS - TimeUnit.NANOSECONDS.toMillis(requestNanos);
        if (offsetMillis == UNKNOWN || requestNanos - lastRequestNanos >= 0) {
            lastRequestNanos = requestNanos;
            lastDateMillis = dateMillis;
        }
        if (offsetMillis < minOffsetMillis) {
            offsetMillis = minOffsetMillis;
            lastRaiseNanos = responseNanos;
        } else if (offsetMillis > maxOffsetMillis + TOLERANCE_MILLIS && requestNanos - lastRaiseNanos >= 0) {
            // The lower bound of a slow response is early by up to its duration, however small the contradiction.
            offsetMillis = Math.max(minOffsetMillis, maxOffsetMillis - MAX_LAG_MILLIS);
        }
    }

    /** Returns the last Date itself after a long silence, since the extrapolation would only repeat the local clock. */
    synchronized OptionalLong estimateTimeMillis() {
        return offsetMillis != UNKNOWN && clock.nanoTime() - lastRequestNanos > MAX_EXTRAPOLATION_NANOS
                ? OptionalLong.of(lastDateMillis)
                : extrapolateTimeMillis();
    }

    OptionalLong extrapolateTimeMillis() {
        return offsetMillis == UNKNOWN
                ? OptionalLong.empty()
                : OptionalLong.of(TimeUnit.NANOSECONDS.toMillis(clock.nanoTime()) + offsetMillis);
    }
}
