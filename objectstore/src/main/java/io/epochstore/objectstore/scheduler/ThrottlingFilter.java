package io.epochstore.objectstore.scheduler;

/**
 * Tells throttling that sending less would cure from random errors with the same status. Not thread-safe.
 *
 * <p>A real limit accepts as much as before when less is sent. If throttling persists while this process sends only half
 * of what was accepted before, it is therefore noise, and is ignored from then on. A milder test would mistake the load of
 * other nodes for noise.
 */
final class ThrottlingFilter {
    private static final double MAX_NOISE_FRACTION = 0.7;
    private static final double NOISE_GAIN = 0.15;

    /** Evidence of overload lowers the noise, so that a wrong or outdated estimate is tested again. */
    private static final double NOISE_DECAY = 0.9;

    // The parameters of a CUSUM test, which accepts the first throttled response if there is a limit and no noise.
    private static final double NOISE_MARGIN = 0.5;
    private static final double EXCESS_DEVIATIONS = 12;

    /** Throttling persists if a window has at least this multiple of its series' throttled fraction. */
    private static final double PERSISTENT_RATIO = 0.6;

    private static final double HEAVIER_DEVIATIONS = 2.5;

    /** A series ends once this many throttled responses that it predicts have not occurred. */
    private static final double CURED_COUNT = 3;

    /** The fraction that is tolerated while there is no limit, since a limit costs more than so few retries. */
    private static final double UNLIMITED_TOLERANCE = 0.1;

    /** More consecutive throttled responses mean an outage, with which the backoff of each request deals. */
    private static final int OUTAGE_RESPONSES = 16;

    private static final long MIN_WINDOW_NANOS = 500_000_000;
    private static final int MIN_WINDOW_RESPONSES = 16;

    /** What a response proves. */
    enum Evidence {
        NO_EVIDENCE,
        OVERLOAD,
        /** The recent decreases of the rate have had no effect. */
        NOISE
    }

    private final int maxExcuseCount;
    private double noiseFraction;
    private double recentFraction;

    /** The cumulative sum of throttled responses above the tolerated fraction. */
    private double excessCount;

    private int consecutiveCount;
    private int excuseCount;

    private long windowStartNanos;
    private Counts window = new Counts();

    // The windows since throttling began or became heavier, and their highest accepted rate.
    private Counts series = new Counts();
    private double peakAcceptedRate;
    private long acceptedRunLength;

    /** {@code maxExcuseCount} should cover the random runs of throttled responses among other errors. */
    ThrottlingFilter(int maxExcuseCount, long nowNanos) {
        this.maxExcuseCount = maxExcuseCount;
        windowStartNanos = nowNanos;
    }

    double getNoiseFraction() {
        return noiseFraction;
    }

    /** Returns the throttled fraction of the last window. */
    double getRecentFraction() {
        return recentFraction;
    }

    double getRateBeforeNoise() {
        return peakAcceptedRate / (1 - noiseFraction);
    }

    /**
     * Records a failure with another status, which excuses one throttled response. A limit causes only throttling, while a
     * faulty store returns a mixture of errors, which a lower rate does not cure.
     */
    void recordError() {
        excuseCount = Math.min(maxExcuseCount, excuseCount + 1);
    }

    Evidence classifyResponse(long nowNanos, int cost, boolean hasThrottledStatus, boolean limited) {
        boolean throttled = hasThrottledStatus && excuseCount == 0;
        excuseCount -= hasThrottledStatus && !throttled ? 1 : 0;
        window.responseCount++;
        window.throttledCount += throttled ? 1 : 0;
        window.cost += cost;
        if (nowNanos - windowStartNanos >= MIN_WINDOW_NANOS
                && window.responseCount >= MIN_WINDOW_RESPONSES
                && finishWindow(nowNanos, limited)) {
            excessCount = 0;
            return Evidence.NOISE;
        }

        double tolerance =
                noiseFraction * (1 + NOISE_MARGIN * (1 - noiseFraction)) + (limited ? 0 : UNLIMITED_TOLERANCE);
        double maxExcessCount = EXCESS_DEVIATIONS * Math.sqrt(tolerance * (1 - tolerance));
        excessCount = Math.max(0, excessCount + (throttled ? 1 : 0) - tolerance);
        consecutiveCount = throttled ? consecutiveCount + 1 : 0;
        if (!throttled || excessCount <= maxExcessCount) {
            return Evidence.NO_EVIDENCE;
        }
        excessCount = maxExcessCount;
        if (consecutiveCount > OUTAGE_RESPONSES) {
            return Evidence.NO_EVIDENCE;
        }
        if (!limited) {
            startWindow(nowNanos);
            series = new Counts();
        }
        noiseFraction *= NOISE_DECAY;
        return Evidence.OVERLOAD;
    }

    /** Returns whether the window has proved the throttling to be noise. */
    private boolean finishWindow(long nowNanos, boolean limited) {
        Counts finished = window;
        double sentRate = finished.cost * 1e9 / (nowNanos - windowStartNanos);
        double fraction = finished.getFraction();
        recentFraction = fraction;
        startWindow(nowNanos);
        if (!limited) {
            // Throttling that is too mild to cause a limit is noise, unless it is the start of heavier throttling.
            double maxFraction = Math.min(MAX_NOISE_FRACTION, 2 * noiseFraction + UNLIMITED_TOLERANCE / 2);
            noiseFraction += NOISE_GAIN * (Math.min(fraction, maxFraction) - noiseFraction);
            return false;
        }
        acceptedRunLength = fraction == 0 ? acceptedRunLength + finished.responseCount : 0;
        if (series.responseCount == 0
                || finished.isHeavierThan(series)
                || acceptedRunLength * series.getFraction() > CURED_COUNT) {
            series = new Counts();
            peakAcceptedRate = 0;
        }
        series.responseCount += finished.responseCount;
        series.throttledCount += finished.throttledCount;
        if (fraction > 0) {
            peakAcceptedRate = Math.max(peakAcceptedRate, sentRate * (1 - fraction));
        }
        if (fraction == 0
                || fraction < PERSISTENT_RATIO * series.getFraction()
                || sentRate > Math.max(peakAcceptedRate / 2, RateLimit.MIN_RATE + 1)) {
            return false;
        }
        noiseFraction = Math.min(MAX_NOISE_FRACTION, series.getFraction());
        return true;
    }

    private void startWindow(long nowNanos) {
        windowStartNanos = nowNanos;
        window = new Counts();
    }

    private static final class Counts {
        long responseCount;
        long throttledCount;
        long cost;

        double getFraction() {
            return (double) throttledCount / responseCount;
        }

        boolean isHeavierThan(Counts other) {
            double expectedCount = responseCount * other.getFraction();
            return throttledCount
                    > expectedCount + 1 + HEAVIER_DEVIATIONS * Math.sqrt(expectedCount * (1 - other.getFraction()));
        }
    }
}
