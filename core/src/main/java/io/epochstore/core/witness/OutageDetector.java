package io.epochstore.core.witness;

import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides whether owners may acknowledge without the witness. Not thread-safe.
 *
 * <p>A pause of this process expires its requests and its session although the witness works, and is also the time in which
 * its containers are taken over. Timeouts therefore count ticks, and no failure counts until a session could have been
 * established after a pause.
 */
final class OutageDetector {
    static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private static final int RESPONSE_TIMEOUT_TICKS = 5;

    /** Half of the silence after which a node fails over. */
    private static final Duration MIN_PAUSE = Duration.ofSeconds(1);

    /** ZooKeeper's client waits up to 2 s before it reconnects, and only then learns that it needs a new session. */
    private static final int RECONNECTION_TICKS = 40;

    private final Clock clock;
    private final LongSupplier storeClock;
    private long tickNanos;
    private long tickStoreMillis = Long.MIN_VALUE;
    private long tickWallMillis;
    private long pauseCount;
    private int remainingReconnectionTicks;
    private boolean batchRunning;
    private int silentTickCount;
    private boolean batchFailed;
    private boolean previousBatchFailed;

    /** Only one rise counts in an outage, since servers of the store whose clocks differ cause one after another. */
    private boolean hasStoreClockRisenInOutage;

    OutageDetector(Clock clock, LongSupplier storeClock) {
        this.storeClock = storeClock;
        this.clock = clock;
        tickNanos = clock.nanoTime();
        tickWallMillis = clock.currentTimeMillis();
    }

    void onTick() {
        if (isTickOverdue()) {
            pauseCount++;
            remainingReconnectionTicks = RECONNECTION_TICKS;
        } else if (remainingReconnectionTicks > 0) {
            remainingReconnectionTicks--;
        }
        tickNanos = clock.nanoTime();
        tickWallMillis = clock.currentTimeMillis();
        hasStoreClockRisenInOutage = hasFailed() && (hasStoreClockRisenInOutage || hasStoreClockRisen());
        tickStoreMillis = storeClock.getAsLong();
        if (batchRunning && ++silentTickCount >= RESPONSE_TIMEOUT_TICKS) {
            batchFailed = true;
        }
    }

    void beginBatch() {
        batchRunning = true;
        silentTickCount = 0;
    }

    void recordResponse() {
        silentTickCount = 0;
    }

    void endBatch(boolean succeeded) {
        previousBatchFailed = batchFailed || !succeeded;
        batchFailed = false;
        batchRunning = false;
    }

    /** Returns whether the latest batch has failed or timed out. The caller repeats it, so that the failure stays recent. */
    boolean hasFailed() {
        return batchFailed || previousBatchFailed;
    }

    /** Forgets a failure that no further batch will confirm. */
    void clearFailure() {
        previousBatchFailed = false;
    }

    boolean permitsFallback() {
        return hasFailed() && !hasPausedRecently();
    }

    /** Returns the number of pauses before the latest tick. */
    long getPauseCount() {
        return pauseCount;
    }

    boolean hasPausedRecently() {
        return remainingReconnectionTicks > 0 || isTickOverdue();
    }

    /** The monotonic clock can miss a suspension of the machine, which the wall clock then shows, or else the response to the commit's PUT. */
    private boolean isTickOverdue() {
        return clock.nanoTime() - tickNanos > MIN_PAUSE.toNanos()
                || clock.currentTimeMillis() - tickWallMillis > MIN_PAUSE.toMillis()
                || hasStoreClockRisen();
    }

    private boolean hasStoreClockRisen() {
        return !hasStoreClockRisenInOutage
                && tickStoreMillis != Long.MIN_VALUE
                && storeClock.getAsLong() > tickStoreMillis + MIN_PAUSE.toMillis() + ObjectStore.TIME_RESOLUTION_MILLIS;
    }
}
