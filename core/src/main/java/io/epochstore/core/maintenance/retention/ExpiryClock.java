package io.epochstore.core.maintenance.retention;

import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.objectstore.ObjectStore;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what is old enough to delete, from two independent clocks, so that one wrong clock deletes nothing. Thread-safe. */
public final class ExpiryClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExpiryClock.class);

    /** How early a commit time outside all suspect intervals can be. */
    private static final long COMMIT_TIME_ERROR_MILLIS =
            LiveChunk.COMMIT_TIME_TOLERANCE_MILLIS + ObjectStore.TIME_RESOLUTION_MILLIS;

    private final MaintenanceContext context;
    private final Duration maxSkew;
    private final AtomicBoolean skewed = new AtomicBoolean();

    public ExpiryClock(MaintenanceContext context, Duration maxSkew) {
        this.context = context;
        this.maxSkew = maxSkew;
    }

    /** Returns a time from which no commit's age is overestimated, or empty while the clocks disagree. */
    OptionalLong readSafeTimeMillis() {
        OptionalLong storeMillis = context.store().objects().estimateTimeMillis();
        if (storeMillis.isEmpty()) {
            return OptionalLong.empty();
        }
        long nodeMillis = context.environment().clock().currentTimeMillis();
        long skewMillis = nodeMillis - storeMillis.getAsLong();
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
        return OptionalLong.of(Math.min(nodeMillis, storeMillis.getAsLong()) - COMMIT_TIME_ERROR_MILLIS);
    }

    /** Returns whether the clocks disagreed at the latest reading. */
    boolean isSkewed() {
        return skewed.get();
    }
}
