package io.epochstore.objectstore.scheduler;

/**
 * Finds the request rate that a throttling store accepts from this process. Not thread-safe.
 *
 * <p>There is no limit until a window is heavily throttled. From then on, the rate falls in proportion to the throttled
 * fraction, and grows while requests wait: by a few percent a second, and ever faster while nothing is throttled.
 *
 * <p>Sending less cures a real limit without lowering the accepted rate. If throttling persists at half of the rate that
 * was accepted before, it is therefore random. The rate is then restored, and that fraction is ignored as noise. A milder
 * test would mistake the load of other nodes for noise. See journal/store-scheduler.md.
 */
final class RateController {
    private static final double MIN_RATE = 8;
    private static final double MAX_RATE = 100_000;
    private static final double EXPIRY_SECONDS = 60;

    /** A window is heavily throttled if both this count and this fraction of its responses exceed the noise. */
    private static final int HEAVY_COUNT = 4;

    private static final double HEAVY_FRACTION = 0.12;

    private static final double MIN_DECREASE_FACTOR = 0.5;

    /** The decrease for each unit of a small throttled fraction. A large one causes a decrease of up to its own size. */
    private static final double DECREASE_GAIN = p("gain", 0.5);

    private static final double RELATIVE_GROWTH_PER_SECOND = p("rel", 0.04);

    /** Lets the rates of the nodes converge to equal shares. */
    private static final double ABSOLUTE_GROWTH_PER_SECOND = p("abs", 1);

    /** Doubles the rate within about 3.5 s without throttling, and multiplies it by 100 within 7 s. */
    private static final double ACCELERATION = p("acc", 0.04);

    private static final double NOISE_TEST_FACTOR = p("test", 0.5);

    /** Without a limit, the noise follows the throttled fraction at this speed, up to {@link #HEAVY_FRACTION}. */
    private static final double NOISE_GAIN = 0.1;

    /** Each decrease lowers the noise, so that a wrong or outdated estimate is tested again. */
    private static final double NOISE_DECAY = p("decay", 0.9);

    private static final double SIGNIFICANT_DEVIATIONS = p("dev", 2);

    static double p(String n, double d) { var v = System.getProperty(n); return v == null ? d : Double.parseDouble(v); } // TRACE

    /**
     * The responses of one period.
     *
     * @param waitedSeconds the part of it in which the rate delayed requests
     */
    record Window(double seconds, double waitedSeconds, double sentRate, int responseCount, int throttledCount) {
        double getFraction() {
            return (double) throttledCount / responseCount;
        }

        /** Returns the throttled fraction that random throttling of {@code expectedFraction} does not explain. */
        double getExcessFraction(double expectedFraction) {
            double deviation = Math.sqrt(expectedFraction * (1 - expectedFraction) / responseCount);
            return Math.max(0, getFraction() - expectedFraction - SIGNIFICANT_DEVIATIONS * deviation);
        }
    }

    private double rate = Double.POSITIVE_INFINITY;
    private double noiseFraction;
    private double secondsSinceDecrease;
    private double waitedSecondsSinceDecrease;

    // The current series of decreases: the accepted rate at its start, and its responses.
    private double initialAcceptedRate;
    private long seriesResponseCount;
    private long seriesThrottledCount;
 double testSeconds, previousExcessFraction; long testResponseCount, testThrottledCount;

    double getRate() {
        return rate;
    }

    boolean isLimited() {
        return rate < MAX_RATE;
    }

    /** Returns whether {@code window} has caused a large decrease. */
    boolean adaptRate(Window window) {
        if (Boolean.getBoolean("trace") && (isLimited() || window.throttledCount > 0)) System.out.printf("%04x rate=%.0f sent=%.0f n=%d t=%d s=%.2f w=%.2f noise=%.2f init=%.0f%n", hashCode() & 0xffff, rate, window.sentRate, window.responseCount, window.throttledCount, window.seconds, window.waitedSeconds, noiseFraction, initialAcceptedRate); // TRACE
        double excessFraction = window.getExcessFraction(noiseFraction);
        boolean heavy = excessFraction >= HEAVY_FRACTION && excessFraction * window.responseCount() >= HEAVY_COUNT;
        if (!isLimited() && !heavy) {
            noiseFraction += NOISE_GAIN * (Math.min(window.getFraction(), Math.max(HEAVY_FRACTION, 2 * noiseFraction)) - noiseFraction);
            return false;
        }
        if (isLimited() && window.throttledCount() == window.responseCount()) {
            // An outage says nothing about the rate, and the backoff of each request deals with it.
            return false;
        }
        if (heavy && window.waitedSeconds() < window.seconds() / 4) {
            rate = Math.min(rate, window.sentRate());
            seriesResponseCount = 0;
        }
        if (excessFraction > 0) {
            decreaseRate(window, excessFraction);
        }
        increaseRate(window);
 previousExcessFraction = excessFraction;
        return heavy;
    }

    private void decreaseRate(Window window, double excessFraction) {
        double acceptedRate = rate * (1 - window.getFraction());
        if (seriesResponseCount == 0
                || acceptedRate > initialAcceptedRate
                || window.getExcessFraction(getSeriesFraction()) > 0) {
            initialAcceptedRate = acceptedRate;
            seriesResponseCount = 0;
            seriesThrottledCount = 0;
 testSeconds = 0; testResponseCount = 0; testThrottledCount = 0;
        }
        seriesResponseCount += window.responseCount();
        seriesThrottledCount += window.throttledCount();
        secondsSinceDecrease = 0;
        waitedSecondsSinceDecrease = 0;
        double testRate = Math.max(MIN_RATE, NOISE_TEST_FACTOR * initialAcceptedRate);
        if (rate <= 1.15 * testRate) {
            testSeconds += window.seconds();
            testResponseCount += window.responseCount();
            testThrottledCount += window.throttledCount();
        }
        if (testSeconds >= p("hold", 1.5)) {
            noiseFraction = Math.min(getSeriesFraction(), (double) testThrottledCount / testResponseCount);
            rate = Math.max(MIN_RATE, initialAcceptedRate / Math.max(1 - noiseFraction, MIN_DECREASE_FACTOR));
            seriesResponseCount = 0;
        } else {
            noiseFraction *= p("decay", 0.9);
            double weight = window.responseCount() / (window.responseCount() + p("prior", 16));
            double factor = 1 - excessFraction * Math.min(1, p("gain", 0.6) * weight + p("persist", 1) * previousExcessFraction);
            rate = Math.max(testRate, rate * Math.max(MIN_DECREASE_FACTOR, factor));
        }
    }

    private void increaseRate(Window window) {
        secondsSinceDecrease += window.seconds();
        waitedSecondsSinceDecrease += window.waitedSeconds();
        double relativeGrowth =
                Math.min(p("maxg", 1), p("rel", 0.01) + Math.pow(waitedSecondsSinceDecrease / p("T", 5), 4));
        rate += (p("abs", 2) + relativeGrowth * rate) * window.waitedSeconds();
        if (rate >= MAX_RATE || secondsSinceDecrease > EXPIRY_SECONDS) {
            rate = Double.POSITIVE_INFINITY;
        }
    }

    private double getSeriesFraction() {
        return (double) seriesThrottledCount / seriesResponseCount;
    }
}
