package io.epochstore.objectstore.scheduler;

/** A token bucket whose rate a {@link RateController} sets from the store's responses. Not thread-safe. */
final class RateLimit {
    private static final double NANOS_PER_SECOND = 1e9;

    /** The tokens of this period can be saved up, and as many can be borrowed. */
    private static final double BURST_SECONDS = 0.1;

    private static final long MIN_WINDOW_NANOS = 200_000_000;
    private static final int MIN_WINDOW_RESPONSES = 8;

    private final RateController controller = new RateController();
    private double balance;
    private long refillNanos;

    /** Attempts that started earlier say nothing about the effect of the last large decrease. */
    private long decreaseNanos;

    private long windowStartNanos;
    private int responseCount;
    private int throttledCount;
    private long sentCost;
    private double waitedSeconds;

    RateLimit(long nowNanos) {
        decreaseNanos = nowNanos;
        windowStartNanos = nowNanos;
    }

    /** Returns the tokens per second, which may be infinite. */
    double getRate() {
        return controller.getRate();
    }

    boolean hasToken(boolean mayBorrow) {
        return !controller.isLimited() || balance >= (mayBorrow ? -getRate() * BURST_SECONDS : 0);
    }

    /** Returns the time until a request needs no borrowed token, or {@link Long#MAX_VALUE} if it needs none now. */
    long getRefillDelayNanos() {
        return hasToken(false) ? Long.MAX_VALUE : (long) (-balance / getRate() * NANOS_PER_SECOND) + 1;
    }

    void takeTokens(int cost) {
        if (controller.isLimited()) {
            balance -= cost;
        }
    }

    /** {@code clientsWait} tells whether more than background work has waited since the last call. */
    void refillTokens(long nowNanos, boolean clientsWait) {
        if (controller.isLimited()) {
            double rate = getRate();
            double seconds = (nowNanos - refillNanos) / NANOS_PER_SECOND;
            // Each probe for a higher rate gets some appends throttled, so background work alone probes more slowly.
            waitedSeconds += Math.clamp(-balance / rate, 0, seconds) / (clientsWait ? 1 : 2);
            balance = Math.min(rate * BURST_SECONDS, balance + rate * seconds);
        } else {
            balance = 0;
        }
        refillNanos = nowNanos;
    }

    /** Records the response to an attempt that took {@code cost} tokens. */
    void recordResponse(long startNanos, long nowNanos, int cost, boolean throttled) {
        if (startNanos - decreaseNanos < 0) {
            return;
        }
        responseCount++;
        throttledCount += throttled ? 1 : 0;
        // Without a limit, one DELETE can be far larger than what the store accepts during a window.
        sentCost += controller.isLimited() ? cost : 1;
        if (nowNanos - windowStartNanos >= MIN_WINDOW_NANOS && responseCount >= MIN_WINDOW_RESPONSES) {
            double seconds = (nowNanos - windowStartNanos) / NANOS_PER_SECOND;
            var window =
                    new RateController.Window(seconds, waitedSeconds, sentCost / seconds, responseCount, throttledCount);
            if (controller.adaptRate(window)) {
                decreaseNanos = nowNanos;
            }
            windowStartNanos = nowNanos;
            responseCount = 0;
            throttledCount = 0;
            sentCost = 0;
            waitedSeconds = 0;
        }
    }
}
