package io.epochstore.core.maintenance.retention;

import io.epochstore.core.maintenance.job.MaintenanceContext;
import java.time.Duration;
import java.util.LongSummaryStatistics;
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
        LongSummaryStatistics storeMillis =
                context.store().buckets().estimateTimesMillis().summaryStatistics();
        if (storeMillis.getCount() == 0) {
            return OptionalLong.empty();
        }
        long nodeNanos = context.environment().clock().nanoTime();
        long nodeMillis = context.environment().clock().currentTimeMillis();
        long aheadMillis = nodeMillis - storeMillis.getMin();
        long behindMillis = storeMillis.getMax() - nodeMillis;
        long skewMillis = aheadMillis >= behindMillis ? aheadMillis : -behindMillis;
        int containerId = context.store().containerId();
        if (Math.abs(skewMillis) > maxSkew.toMillis()) {
            if (!skewed.getAndSet(true)) {
                LOGGER.error(
                        "Container {}: age retention is paused: the node's clock differs from the store's by {} ms (limit {} ms)",
                        containerId,
                        skewMillis,
                        maxSkew.toMillis());
            }
            return OptionalLong.empty();
        }
        if (skewed.getAndSet(false)) {
            LOGGER.info("Container {}: age retention resumes: the clocks differ by {} ms", containerId, skewMillis);
        }
        history.recordTime(nodeNanos, nodeMillis);
        return OptionalLong.of(Math.min(nodeMillis, storeMillis.getMin()));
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
