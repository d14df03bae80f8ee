package io.epochstore.core.maintenance.retention;

import io.epochstore.core.maintenance.job.MaintenanceContext;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what is old enough to delete, from independent clocks, of which one right one suffices. Thread-safe. */
public final class ExpiryClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExpiryClock.class);

    private final MaintenanceContext context;
    private final WallClockHistory history;
    private final Duration maxSkew;
    private final AtomicBoolean skewed = new AtomicBoolean();

    public ExpiryClock(MaintenanceContext context, WallClockHistory history, Duration maxSkew) {
        this.context = context;
        this.history = history;
        this.maxSkew = maxSkew;
    }

    /** Returns the earliest of the node's clock and the buckets' clocks, or empty while they disagree. */
    OptionalLong readSafeTimeMillis() {
        WallClockHistory.Sample sample =
                history.sampleClocks(context.store().buckets(), maxSkew).orElse(null);
        if (sample == null) {
            return OptionalLong.empty();
        }
        int containerId = context.store().containerId();
        if (sample.exceedsSkew(maxSkew)) {
            if (!skewed.getAndSet(true)) {
                LOGGER.error(
                        "Container {}: age retention is paused: the node's clock differs from the store's by {} ms (limit {} ms)",
                        containerId,
                        sample.skewMillis(),
                        maxSkew.toMillis());
            }
            return OptionalLong.empty();
        }
        if (skewed.getAndSet(false)) {
            LOGGER.info(
                    "Container {}: age retention resumes: the clocks differ by {} ms",
                    containerId,
                    sample.skewMillis());
        }
        return OptionalLong.of(sample.earliestMillis());
    }

    /**
     * Returns whether the safe time has reached {@code timeMillis}, an earlier reading or 0. Between responses, the buckets'
     * clocks are estimated from the node's, so only a request that began after that reading makes them independent evidence.
     */
    boolean confirmsTime(long timeMillis) {
        return readSafeTimeMillis().orElse(0) >= timeMillis;
    }

    /** Returns the time before which a commit is older than {@code ageMillis} at the safe time {@code timeMillis}. */
    long findCutoffMillis(long timeMillis, long ageMillis) {
        return Math.min(timeMillis - ageMillis, history.findMinTimeMillis(ageMillis));
    }

    /** Returns whether the clocks disagreed at the latest reading. */
    boolean isSkewed() {
        return skewed.get();
    }
}
