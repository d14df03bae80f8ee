package io.epochstore.core.segment;

import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import java.time.Duration;

/**
 * The source of commit times. Not thread-safe.
 *
 * <p>It follows the store's clock, unless both of the node's clocks say that more time has passed. Appends that commit
 * after the store's clock has stepped back would otherwise expire early once it is corrected. A wrong wall clock on the
 * node alone changes nothing.
 */
final class CommitClock {
    private final ObjectStore store;
    private final Clock clock;
    private long anchorMillis;
    private long anchorNanos;

    CommitClock(ObjectStore store, Clock clock) {
        this.store = store;
        this.clock = clock;
        this.anchorMillis = store.estimateTimeMillis().orElse(0);
        this.anchorNanos = clock.nanoTime();
    }

    /** Takes note of an earlier epoch's commit time, which outlasts a takeover while the store's clock is behind. */
    void raiseAnchor(long commitTimeMillis) {
        anchorMillis = Math.max(anchorMillis, commitTimeMillis);
    }

    long readTimeMillis() {
        long nowNanos = clock.nanoTime();
        long nodeMillis = clock.currentTimeMillis();
        long storeMillis = store.estimateTimeMillis().orElse(nodeMillis);
        long minMillis = Math.min(
                nodeMillis,
                anchorMillis + Duration.ofNanos(nowNanos - anchorNanos).toMillis());
        if (storeMillis < minMillis) {
            return minMillis;
        }
        anchorMillis = storeMillis;
        anchorNanos = nowNanos;
        return storeMillis;
    }
}
