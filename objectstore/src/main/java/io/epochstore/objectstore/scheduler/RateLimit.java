package io.epochstore.objectstore.scheduler;

/**
 * A token bucket whose rate follows what a throttling store accepts. It has no limit until then. Not thread-safe.
 *
 * <p>A throttled response opens a measurement. If that finds significantly more throttling than the noise, the rate
 * falls to just below the accepted rate, which cures a real limit. Throttling that persists below that rate is therefore
 * random, and counts as noise. The rate grows while requests wait for it: slowly at first, then ever faster.
 */
final class RateLimit {
    private static final double NANOS_PER_SECOND = 1e9;

    private static final double MIN_RATE = 4;
    private static final double MAX_RATE = 100_000;

    /** The fraction of the accepted rate that remains after a decrease. */
    private static final double DECREASE_FACTOR = 0.92;

    /** Bounds one decrease, since a store may refuse everything for a moment after a burst. */
    private static final double MIN_DECREASE_FACTOR = 0.5;

    /** After requests have waited for n times this long, the rate has doubled n^3 times. */
    private static final double DOUBLING_NANOS = 4e9;

    /** Each probe for a higher rate gets some appends throttled, so background work alone probes more slowly. */
    private static final int BACKGROUND_WAIT_DIVISOR = 2;

    private static final long EXPIRY_NANOS = 60_000_000_000L;

    /** The tokens of this period can be saved up, and as many can be borrowed. */
    private static final double BURST_SECONDS = 0.1;

    private static final long MIN_MEASUREMENT_NANOS = 200_000_000;
    private static final long MAX_MEASUREMENT_NANOS = 800_000_000;
    private static final int MIN_MEASUREMENT_RESPONSES = 10;

    /** Requests that are too few to finish a measurement in this time cannot be the cause of throttling. */
    private static final long MEASUREMENT_TIMEOUT_NANOS = 3_000_000_000L;

    /** Throttling is significant if it exceeds the noise by this count plus this many standard deviations. */
    private static final double SIGNIFICANCE = 3;

    private static final double NOISE_GAIN = 0.4;

    private double rate = Double.POSITIVE_INFINITY;
    private double balance;
    private long refillNanos;

    private long decreaseNanos;
    private double decreasedRate;
    private long waitedNanos;

    /** The accepted rate that caused the last decrease. */
    private double capacity;

    private double noiseFraction;

    // The measurement, which is open while throttledCount is positive.
    private long measurementStartNanos;
    private int responseCount;
    private int throttledCount;
    private long acceptedCost;

    RateLimit(long nowNanos) {
        decreaseNanos = nowNanos;
    }

    /** Returns the tokens per second, which may be infinite. */
    double getRate() {
        return rate;
    }

    boolean isLimited() {
        return rate < MAX_RATE;
    }

    boolean hasToken(boolean mayBorrow) {
        return !isLimited() || balance >= (mayBorrow ? -rate * BURST_SECONDS : 0);
    }

    /** Returns the time until a request needs no borrowed token, or {@link Long#MAX_VALUE} if it needs none now. */
    long getRefillDelayNanos() {
        return hasToken(false) ? Long.MAX_VALUE : (long) (-balance / rate * NANOS_PER_SECOND) + 1;
    }

    void takeTokens(int cost) {
        if (isLimited()) {
            balance -= cost;
        }
    }

    /** {@code clientsWait} tells whether more than background work has waited since the last call. */
    void refillTokens(long nowNanos, boolean clientsWait) {
        if (!isLimited()) {
            return;
        }
        long elapsedNanos = nowNanos - refillNanos;
        refillNanos = nowNanos;
        if (balance < 0) {
            waitedNanos += Math.min(elapsedNanos, getRefillDelayNanos()) / (clientsWait ? 1 : BACKGROUND_WAIT_DIVISOR);
        }
        balance = Math.min(rate * BURST_SECONDS, balance + rate * elapsedNanos / NANOS_PER_SECOND);
        double age = waitedNanos / DOUBLING_NANOS;
        rate = decreasedRate * StrictMath.pow(2, age * age * age);
        if (rate >= MAX_RATE || nowNanos - decreaseNanos > EXPIRY_NANOS) {
            rate = Double.POSITIVE_INFINITY;
        }
    }

    /** Records the response to an attempt that took {@code cost} tokens, and returns whether the rate has decreased. */
    boolean recordResponse(long startNanos, long nowNanos, int cost, boolean throttled) {
        if (nowNanos - measurementStartNanos > MEASUREMENT_TIMEOUT_NANOS) {
            discardMeasurement();
        }
        // An attempt from before the last decrease says nothing about its effect.
        if ((throttledCount == 0 && !throttled) || startNanos - decreaseNanos < 0) {
            return false;
        }
        if (throttledCount == 0) {
            measurementStartNanos = nowNanos;
        }
        responseCount++;
        if (throttled) {
            throttledCount++;
        } else {
            // Without a limit, one DELETE can be far larger than what the store accepts during a measurement.
            acceptedCost += isLimited() ? cost : 1;
        }
        long elapsedNanos = nowNanos - measurementStartNanos;
        return elapsedNanos >= MIN_MEASUREMENT_NANOS
                && responseCount >= MIN_MEASUREMENT_RESPONSES
                && (isThrottlingSignificant() || elapsedNanos >= MAX_MEASUREMENT_NANOS)
                && finishMeasurement(nowNanos, elapsedNanos / NANOS_PER_SECOND);
    }

    void discardMeasurement() {
        responseCount = 0;
        throttledCount = 0;
        acceptedCost = 0;
    }

    private boolean isThrottlingSignificant() {
        double expectedCount = responseCount * noiseFraction;
        double deviation = Math.sqrt(expectedCount * (1 - noiseFraction));
        return throttledCount > expectedCount + SIGNIFICANCE * (1 + deviation);
    }

    private boolean finishMeasurement(long nowNanos, double seconds) {
        double acceptedRate = acceptedCost / seconds;
        double fraction = (double) throttledCount / responseCount;
        // Until the rate has grown again, a real limit would accept it. Later throttling can only lower the estimate.
        double unexplainedFraction =
                rate < decreasedRate / DECREASE_FACTOR ? Math.clamp(1 - acceptedRate / capacity, 0, fraction) : 0;
        double sample = Math.clamp(isThrottlingSignificant() ? 0 : noiseFraction, unexplainedFraction, fraction);
        noiseFraction += NOISE_GAIN * (sample - noiseFraction);

        boolean decreases = isThrottlingSignificant();
        if (decreases) {
            capacity = Math.max(MIN_RATE, acceptedRate);
            double curedRate = DECREASE_FACTOR * Math.min(rate, acceptedRate / (1 - noiseFraction));
            double lowestRate = MIN_DECREASE_FACTOR * Math.min(rate, responseCount / seconds);
            decreasedRate = Math.max(MIN_RATE, Math.max(curedRate, lowestRate));
            rate = decreasedRate;
            balance = 0;
            waitedNanos = 0;
            decreaseNanos = nowNanos;
            refillNanos = nowNanos;
        }
        discardMeasurement();
        return decreases;
    }
}
