package io.epochstore.objectstore.scheduler;

import java.util.function.LongToIntFunction;

/**
 * A token bucket whose rate follows what a throttling store accepts. It has no limit until then. Not thread-safe.
 *
 * <p>Throttling that is not {@linkplain ThrottlingFilter noise} lowers the rate at once to just below the mean accepted
 * rate, in steps that grow while it continues. The rate grows only while requests wait for it: ever faster as long as
 * nothing is throttled, and with the wait of log PUTs, which evens out the latency of the nodes that share the bucket.
 * See journal/decisions/store-scheduler.md.
 */
final class RateLimit {
    private static final double NANOS_PER_SECOND = 1e9;

    static final double MIN_RATE = 8;

    private static final double MAX_RATE = 100_000;
    private static final long EXPIRY_NANOS = 60_000_000_000L;

    /** The tokens of this period can be saved up, and as many can be borrowed. */
    private static final double BURST_SECONDS = 0.1;

    /** The time constant of the mean accepted rate. */
    private static final double SMOOTHING_SECONDS = 2;

    /** The responses to one burst cause one decrease. */
    private static final double MIN_DECREASE_INTERVAL_SECONDS = 0.05;

    /** The time constant of {@link #recentDecreaseCount}, with whose square a decrease grows between the two bounds. */
    private static final double RECENT_SECONDS = 0.5;

    private static final double DECREASE_COEFFICIENT = 0.0064;
    private static final double MIN_DECREASE_FRACTION = 0.04;
    private static final double MAX_DECREASE_FRACTION = 0.25;

    /** After this long without throttling, the rate grows by its own size each second. */
    private static final double ACCELERATION_SECONDS = 4.5;

    /** The wait of a log PUT at which the urgency of growth is 1. The urgency follows the square of the wait. */
    static final long APPEND_WAIT_NANOS = 700_000_000;

    private static final double MAX_URGENCY = 2;
    private static final double MAX_URGENT_GROWTH = 0.4;
    private static final double HEAVY_FRACTION = 0.15;

    /** Each probe for a higher rate gets some appends throttled, so it takes longer while only other work waits. */
    private static final double BACKGROUND_SLOWDOWN = 1.5;

    /** A decrease leaves this rate for each backlogged session. */
    private static final double MIN_SESSION_RATE = 6;

    /** Up to this rate for each backlogged session, a decrease starts from the rate instead of the lagging accepted one. */
    private static final double RETAINED_SESSION_RATE = 16;

    private final ThrottlingFilter filter;
    private final LongToIntFunction countBackloggedSessions;

    private double rate = Double.POSITIVE_INFINITY;
    private double balance;
    private long refillNanos;

    private double acceptedRate;
    private long responseNanos;
    private long decreaseNanos;
    private double recentDecreaseCount;

    /** For how long the rate has delayed requests since the last decrease. */
    private double waitedSeconds;

    /**
     * {@code countBackloggedSessions} gets the time, and counts the sessions with a waiting write that no later one can replace, or
     * whose appends have waited for long. A node that only commits less often has none, and so yields to one that takes containers
     * over. Equal factors alone would preserve any ratio of their rates.
     */
    RateLimit(LongToIntFunction countBackloggedSessions, int maxExcuseCount, long nowNanos) {
        this.countBackloggedSessions = countBackloggedSessions;
        filter = new ThrottlingFilter(maxExcuseCount, nowNanos);
        decreaseNanos = nowNanos;
        responseNanos = nowNanos;
    }

    /** Returns the tokens per second, which may be infinite. */
    double getRate() {
        return rate;
    }

    double getAcceptedRate() {
        return acceptedRate;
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

    /** {@code appendWaitNanos} is the age of the next log PUT or permit in the queue, or 0. */
    void refillTokens(long nowNanos, long appendWaitNanos) {
        if (!isLimited()) {
            return;
        }
        double seconds = (nowNanos - refillNanos) / NANOS_PER_SECOND;
        double growthSeconds =
                Math.clamp(-balance / rate, 0, seconds) / (appendWaitNanos > 0 ? 1 : BACKGROUND_SLOWDOWN);
        balance = Math.min(rate * BURST_SECONDS, balance + rate * seconds);
        refillNanos = nowNanos;

        increaseRate(growthSeconds, square((double) appendWaitNanos / APPEND_WAIT_NANOS));
        if (rate >= MAX_RATE || nowNanos - decreaseNanos > EXPIRY_NANOS) {
            removeLimit();
        }
    }

    /**
     * Records the response to an attempt that took {@code cost} tokens, and returns whether it is evidence of overload.
     *
     * @param suspected whether other requests have already shown that the store has a limit
     */
    boolean recordResponse(long nowNanos, int cost, boolean throttled, boolean suspected) {
        double seconds = (nowNanos - responseNanos) / NANOS_PER_SECOND;
        acceptedRate = (acceptedRate * SMOOTHING_SECONDS + (throttled ? 0 : cost)) / (SMOOTHING_SECONDS + seconds);
        responseNanos = nowNanos;
        ThrottlingFilter.Evidence evidence =
                filter.classifyResponse(nowNanos, cost, throttled, suspected || isLimited());
        switch (evidence) {
            case NO_EVIDENCE -> {}
            case OVERLOAD -> decreaseRate(nowNanos);
            case NOISE -> restoreRate();
        }
        return evidence == ThrottlingFilter.Evidence.OVERLOAD;
    }

    /** See {@link ThrottlingFilter#recordError}. */
    void recordError() {
        filter.recordError();
    }

    void removeLimit() {
        rate = Double.POSITIVE_INFINITY;
    }

    private void increaseRate(double seconds, double urgency) {
        waitedSeconds += seconds * square(1 + Math.min(urgency, MAX_URGENCY));
        double acceleration = square(square(Math.min(1, waitedSeconds / ACCELERATION_SECONDS)));
        // Growth that balanced heavy throttling would keep the filter from testing a lower rate.
        double maxUrgentGrowth = MAX_URGENT_GROWTH * Math.max(0, 1 - filter.getRecentFraction() / HEAVY_FRACTION);
        double growthPerSecond =
                acceleration * (1 + Math.min(urgency, MAX_URGENCY)) + Math.min(urgency, maxUrgentGrowth);
        rate *= 1 + growthPerSecond * seconds;
    }

    private void restoreRate() {
        rate = Math.max(rate, filter.getRateBeforeNoise());
        acceptedRate = rate * (1 - filter.getNoiseFraction());
        waitedSeconds = ACCELERATION_SECONDS / 2;
    }

    private void decreaseRate(long nowNanos) {
        double seconds = (nowNanos - decreaseNanos) / NANOS_PER_SECOND;
        if (seconds < MIN_DECREASE_INTERVAL_SECONDS) {
            return;
        }
        if (!isLimited()) {
            balance = 0;
            refillNanos = nowNanos;
        }
        recentDecreaseCount = 1 + recentDecreaseCount * StrictMath.exp(-seconds / RECENT_SECONDS);
        double decreaseFraction = Math.clamp(
                DECREASE_COEFFICIENT * recentDecreaseCount * recentDecreaseCount,
                MIN_DECREASE_FRACTION,
                MAX_DECREASE_FRACTION);
        int backloggedSessionCount = countBackloggedSessions.applyAsInt(nowNanos);
        double retainedRate = isLimited() ? backloggedSessionCount * RETAINED_SESSION_RATE : 0;
        double baseRate = Math.min(rate, Math.max(retainedRate, acceptedRate / (1 - filter.getNoiseFraction())));
        rate = Math.max(MIN_RATE + backloggedSessionCount * MIN_SESSION_RATE, baseRate * (1 - decreaseFraction));
        balance = Math.min(balance, 0);
        waitedSeconds = 0;
        decreaseNanos = nowNanos;
    }

    private static double square(double value) {
        return value * value;
    }
}
