package io.epochstore.objectstore.s3;

import io.epochstore.runtime.Clock;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the store's wall clock from Date headers and the local monotonic clock. Thread-safe.
 *
 * <p>A header has a resolution of one second and was written between request and response, so each bounds the offset
 * between the two clocks on both sides. The estimate is the highest lower bound that no later response contradicts. A
 * response that is read late, such as after a pause, therefore cannot move it back.
 */
final class StoreClock {
    private static final long HEADER_RESOLUTION_MILLIS = 1000;
    /** Covers the rounding of three values to milliseconds, and servers that cache the header briefly. */
    private static final long TOLERANCE_MILLIS = 100;

    /** How far a step back can leave the estimate behind the store's clock. Age retention allows for this much. */
    private static final long MAX_LAG_MILLIS = 2000;

    private static final long UNKNOWN = Long.MIN_VALUE;

    private final Clock clock;
    private long offsetMillis = UNKNOWN;

    StoreClock(Clock clock) {
        this.clock = clock;
    }

    /** Records a response that has just arrived, for a request that began at {@code requestNanos}. */
    synchronized void recordResponse(long requestNanos, long dateMillis) {
        long minOffsetMillis = dateMillis - TimeUnit.NANOSECONDS.toMillis(clock.nanoTime());
        long maxOffsetMillis = dateMillis + HEADER_RESOLUTION_MILLIS - TimeUnit.NANOSECONDS.toMillis(requestNanos);
        if (offsetMillis < minOffsetMillis) {
            offsetMillis = minOffsetMillis;
        } else if (offsetMillis > maxOffsetMillis + TOLERANCE_MILLIS) {
            // The lower bound of a slow response is early by up to its duration, however small the contradiction.
            offsetMillis = Math.max(minOffsetMillis, maxOffsetMillis - MAX_LAG_MILLIS);
        }
    }

    synchronized OptionalLong estimateTimeMillis() {
        return offsetMillis == UNKNOWN
                ? OptionalLong.empty()
                : OptionalLong.of(TimeUnit.NANOSECONDS.toMillis(clock.nanoTime()) + offsetMillis);
    }
}
