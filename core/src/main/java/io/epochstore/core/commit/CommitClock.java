package io.epochstore.core.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
    /** Age retention allows for commit times that are this early. */
    private static final long MAX_LAG_MILLIS = 2000;

    private final ObjectStore store;
    private final Clock clock;
    private final long maxSkewMillis;
    private boolean suspect;
    private boolean lagObserved;
    private long anchorMillis;
    private long anchorNanos;

    /** The latest reading or anchor, less the monotonic clock at that moment. */
    private long readingOffsetMillis;

    public CommitClock(ObjectStore store, Clock clock, Duration maxSkew) {
        this.store = store;
        this.clock = clock;
        this.maxSkewMillis = maxSkew.toMillis();
        this.anchorNanos = clock.nanoTime();
        long nodeMillis = clock.currentTimeMillis();
        long storeMillis = store.estimateTimeMillis().orElse(nodeMillis);
        this.suspect = nodeMillis - storeMillis > maxSkewMillis;
        // Commit times never decrease, so following a node that is years ahead would stop age retention for years.
        this.anchorMillis = suspect ? storeMillis : Math.max(nodeMillis, storeMillis);
        recordReading(anchorMillis, anchorNanos);
    }

    /** Returns whether times may be early by any amount until {@link #anchorIfClocksAgree} next succeeds. */
    public boolean isSuspect() {
        return suspect;
    }

    /**
     * Becomes suspect, and returns true, if either clock has run ahead of the readings. A suspended machine stops the
     * monotonic clock and with it the estimate of the store's time, so a reading before the next response is early.
     */
    public boolean suspectIfLagging() {
        long nodeMillis = clock.currentTimeMillis();
        observeClocks(nodeMillis, store.estimateTimeMillis().orElse(nodeMillis));
        boolean becomesSuspect = lagObserved && !suspect;
        suspect |= becomesSuspect;
        return becomesSuspect;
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
        suspect = false;
        lagObserved = false;
        recordReading(anchorMillis, nowNanos);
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
        if (storeMillis >= minMillis) {
            anchorMillis = storeMillis;
            anchorNanos = nowNanos;
        }
        long timeMillis = Math.max(storeMillis, minMillis);
        observeClocks(nodeMillis, storeMillis);
        recordReading(timeMillis, nowNanos);
        return timeMillis;
    }

    /** Reads the monotonic clock last, so that a pause of this thread is not taken for a lag. */
    private void observeClocks(long nodeMillis, long storeMillis) {
        long expectedMillis = readingOffsetMillis + NANOSECONDS.toMillis(clock.nanoTime());
        lagObserved |= Math.max(nodeMillis, storeMillis) - expectedMillis > MAX_LAG_MILLIS;
    }

    private void recordReading(long timeMillis, long timeNanos) {
        readingOffsetMillis = timeMillis - NANOSECONDS.toMillis(timeNanos);
    }
}
