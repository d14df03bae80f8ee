package io.epochstore.objectstore;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * When {@link HedgingObjectStore} sends a second copy of a request: once it has exceeded both thresholds.
 *
 * @param latencyMultiple a multiple of the recent mean latency, which keeps a congested store from receiving copies
 */
public record HedgePolicy(Duration minDelay, int latencyMultiple) {
    /** Repeats only requests that have probably stalled. */
    public static final HedgePolicy OUTLIERS = new HedgePolicy(Duration.ofMillis(500), 4);

    public HedgePolicy {
        checkArgument(minDelay.isPositive(), "hedge delay %s is not positive", minDelay);
        checkArgument(latencyMultiple >= 0, "latencyMultiple %s is negative", latencyMultiple);
    }

    public static HedgePolicy ofFixedDelay(Duration delay) {
        return new HedgePolicy(delay, 0);
    }
}
