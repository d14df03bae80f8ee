package io.epochstore.core.segment;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * The source of commit times. Not thread-safe.
 *
 * <p>It follows the store's clock, unless both of the node's clocks say that more time has passed. Appends that commit
 * after the store's clock has stepped back would otherwise expire early once it is corrected. That requires an anchor
 * that is not early: the later of the two clocks, at a moment when they differ by at most {@code maxSkew}.
 */
public final class CommitClock {
    private final ObjectStore store;
    private final Clock clock;
    private final long maxSkewMillis;
    private final boolean initiallySuspect;
    private long anchorMillis;
    private long anchorNanos;

    public CommitClock(ObjectStore store, Clock clock, Duration maxSkew) {
        this.store = store;
        this.clock = clock;
        this.maxSkewMillis = maxSkew.toMillis();
        this.anchorNanos = clock.nanoTime();
        long nodeMillis = clock.currentTimeMillis();
        long storeMillis = store.estimateTimeMillis().orElse(nodeMillis);
        this.initiallySuspect = nodeMillis - storeMillis > maxSkewMillis;
        // Commit times never decrease, so following a node that is years ahead would stop age retention for years.
        this.anchorMillis = initiallySuspect ? storeMillis : Math.max(nodeMillis, storeMillis);
    }

    /** Returns whether times may be early by any amount until {@link #anchorIfClocksAgree} first succeeds. */
    public boolean isInitiallySuspect() {
        return initiallySuspect;
    }

    /** Anchors at the later clock and returns its time, or returns empty if the skew exceeds {@code maxSkew}. */
    public OptionalLong anchorIfClocksAgree() {
        long nowNanos = clock.nanoTime();
        long nodeMillis = clock.currentTimeMillis();
        long storeMillis = store.estimateTimeMillis().orElse(nodeMillis);
        if (Math.abs(nodeMillis - storeMillis) > maxSkewMillis) {
            return OptionalLong.empty();
        }
        anchorMillis = Math.max(nodeMillis, storeMillis);
        anchorNanos = nowNanos;
        return OptionalLong.of(anchorMillis);
    }

    /** Takes note of an earlier epoch's commit time, which outlasts a takeover while the store's clock is behind. */
    void raiseAnchor(long commitTimeMillis) {
        anchorMillis = Math.max(anchorMillis, commitTimeMillis);
    }

    long readTimeMillis() {
        long nowNanos = clock.nanoTime();
        long nodeMillis = clock.currentTimeMillis();
        long storeMillis = store.estimateTimeMillis().orElse(nodeMillis);
        // anchorMillis is rounded down, so rounding this down too could make the sum 1 ms early.
        long elapsedMillis = Math.ceilDiv(nowNanos - anchorNanos, MILLISECONDS.toNanos(1));
        long minMillis = Math.min(nodeMillis, anchorMillis + elapsedMillis);
        if (storeMillis < minMillis) {
            return minMillis;
        }
        anchorMillis = storeMillis;
        anchorNanos = nowNanos;
        return storeMillis;
    }
}
