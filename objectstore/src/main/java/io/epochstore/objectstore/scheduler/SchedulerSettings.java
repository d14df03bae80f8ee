package io.epochstore.objectstore.scheduler;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The fixed limits of a node's {@link StoreSchedulers}.
 *
 * @param maxConnections the most attempts in flight, which up to eight buckets divide among them
 * @param hedgeDelay replaces the delay that follows the measured latency
 */
public record SchedulerSettings(
        int maxConnections, @Nullable Duration hedgeDelay) {
    /** Leaves a node below 512 connections with its health probes. */
    public static final SchedulerSettings DEFAULT = new SchedulerSettings(472, null);

    public SchedulerSettings {
        checkArgument(maxConnections > 0, "maxConnections %s is not positive", maxConnections);
        checkArgument(hedgeDelay == null || hedgeDelay.isPositive(), "hedge delay %s is not positive", hedgeDelay);
    }
}
