package io.epochstore.server.host;

import io.epochstore.runtime.Clock;

/** The exponentially weighted rate of a cumulative counter. Thread-safe. */
final class RateMeter {
    private static final double TIME_CONSTANT_SECONDS = 10;

    private final Clock clock;
    private double ratePerSecond;
    private long lastCount;
    private long lastNanos;

    RateMeter(long initialRatePerSecond, Clock clock) {
        this.clock = clock;
        this.lastNanos = clock.nanoTime();
        this.ratePerSecond = (double) initialRatePerSecond;
    }

    /** Records that the counter has reached {@code count}, and returns the rate per second. */
    synchronized long sampleRate(long count) {
        long nowNanos = clock.nanoTime();
        double elapsedSeconds = (nowNanos - lastNanos) / 1e9;
        if (elapsedSeconds > 0 && count >= lastCount) {
            double weight = -Math.expm1(-elapsedSeconds / TIME_CONSTANT_SECONDS);
            ratePerSecond += weight * ((count - lastCount) / elapsedSeconds - ratePerSecond);
            lastCount = count;
            lastNanos = nowNanos;
        }
        return Math.round(ratePerSecond);
    }
}
