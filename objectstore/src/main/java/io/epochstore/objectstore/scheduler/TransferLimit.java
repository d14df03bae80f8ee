package io.epochstore.objectstore.scheduler;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the bytes that a node has in flight to all buckets, behind which every other request waits on a saturated link. Thread-safe.
 *
 * <p>Log PUTs use the limit first, and compaction last. Each class can always have one request in flight.
 *
 * <p>A queue delays every request, so the signal is the lowest latency of several log PUTs, which a fraction of slow ones
 * does not raise. A decrease is an experiment: if the latency does not follow, the store is slow for another reason. The
 * decrease is then undone, and that latency becomes the baseline.
 */
final class TransferLimit {
    private static final long MIN_BYTES = 1 << 20;
    private static final long MAX_BYTES = 1 << 30;

    /** Log PUTs count only beyond this, so that a store that is slow for another reason rarely delays one. */
    private static final long EXEMPT_LOG_BYTES = 16 << 20;

    /** Each class may have this much in flight to each bucket, whatever the limit. */
    static final long MIN_CLASS_BYTES = 256 << 10;

    /** A latency above twice the baseline plus this delay indicates a queue. */
    private static final long TOLERATED_DELAY_NANOS = 100_000_000;

    /** The size at which a PUT is expected to take twice as long as an empty one. */
    private static final double DOUBLE_LATENCY_BYTES = 4 << 20;

    private static final int WINDOW_SAMPLES = 8;
    private static final int MIN_WINDOW_SAMPLES = 2;
    private static final long MIN_WINDOW_NANOS = 250_000_000;
    private static final long MAX_WINDOW_NANOS = 1_000_000_000;

    /** Decreases by this factor in all have had an effect if at most the following fraction of the latency remains. */
    private static final double TEST_FACTOR = 0.3;

    private static final double CURED_LATENCY_FRACTION = 0.6;

    /** A decrease aims at this fraction of the tolerated latency. */
    private static final double TARGET_FRACTION = 0.7;

    private static final double MIN_DECREASE_FACTOR = 0.33;
    private static final double MAX_GROWTH = 0.3;

    /** The dispatchers of the schedulers whose requests were refused since the last attempt ended, by the class of those. */
    private final Map<RequestClass, Set<Runnable>> waiters = new EnumMap<>(RequestClass.class);

    private final Map<RequestClass, Long> bytesByClass = new EnumMap<>(RequestClass.class);
    private volatile boolean hasWaiters;
    private long limitBytes = MAX_BYTES;
    private long deferrableBytes;
    private long logBytes;
    private long baselineNanos = 50_000_000;

    private long meanLatencyNanos;
    private long changeNanos;

    // The current series of decreases, which lasts until growth has undone them.
    private double cumulativeFactor = 1;
    private long initialLimitBytes;
    private long peakLatencyNanos;

    private long windowStartNanos;
    private int sampleCount;
    private long minLatencyNanos = Long.MAX_VALUE;
    private long peakBytes;

    TransferLimit(long nowNanos) {
        changeNanos = nowNanos;
        windowStartNanos = nowNanos;
    }

    /** Returns whether a deferrable request may start. If not, {@code dispatcher} runs after the next attempt has ended. */
    synchronized boolean admitsTransfer(RequestClass requestClass, long sizeBytes, Runnable dispatcher) {
        boolean yields =
                requestClass.compareTo(RequestClass.COMPACTION) >= 0 && waiters.containsKey(RequestClass.CHECKPOINT);
        if (bytesByClass.getOrDefault(requestClass, 0L) < MIN_CLASS_BYTES
                || (!yields && countLimitedBytes() + sizeBytes <= limitBytes)) {
            return true;
        }
        addWaiter(requestClass, dispatcher);
        return false;
    }

    /** Like {@link #admitsTransfer}, for a further log chunk. */
    synchronized boolean admitsLogChunk(Runnable dispatcher) {
        if (logBytes - EXEMPT_LOG_BYTES < limitBytes) {
            return true;
        }
        addWaiter(RequestClass.APPEND, dispatcher);
        return false;
    }

    /** Returns whether the limit has been lowered, and has not regained its earlier value. */
    synchronized boolean isCongested() {
        return cumulativeFactor < 1;
    }

    /** Returns the recent latency of successful log PUTs, which includes the queue of the link. */
    synchronized long getMeanLatencyNanos() {
        return meanLatencyNanos;
    }

    /** Lets the refused requests compete again, in the order of their classes. The caller must hold no lock. */
    void dispatchWaiters() {
        if (!hasWaiters) {
            return;
        }
        Set<Runnable> dispatchers = new LinkedHashSet<>();
        synchronized (this) {
            waiters.values().forEach(dispatchers::addAll);
            waiters.clear();
            hasWaiters = false;
        }
        dispatchers.forEach(Runnable::run);
    }

    synchronized void addAttempt(Attempt<?> attempt) {
        addBytes(attempt, attempt.request().getTransferBytes());
        peakBytes = Math.max(peakBytes, countLimitedBytes());
    }

    synchronized void removeAttempt(Attempt<?> attempt, long nowNanos) {
        long previousBytes = countLimitedBytes();
        addBytes(attempt, -attempt.request().getTransferBytes());
        if (countLimitedBytes() == previousBytes) {
            return;
        }
        // A decrease takes effect only when the excess that was in flight has drained.
        if (cumulativeFactor < 1 && previousBytes > limitBytes && attempt.startNanos() - windowStartNanos < 0) {
            changeNanos = nowNanos;
            sampleCount = 0;
            minLatencyNanos = Long.MAX_VALUE;
        }
        if (nowNanos - windowStartNanos > 10 * MAX_WINDOW_NANOS) {
            // There are no appends to protect.
            limitBytes = MAX_BYTES;
            cumulativeFactor = 1;
            startWindow(nowNanos);
        }
    }

    synchronized void recordLogPut(long sizeBytes, long startNanos, long nowNanos) {
        meanLatencyNanos += (nowNanos - startNanos - meanLatencyNanos) / WINDOW_SAMPLES;
        if (startNanos - changeNanos < 0) {
            return;
        }
        sampleCount++;
        minLatencyNanos =
                Math.min(minLatencyNanos, (long) ((nowNanos - startNanos) / (1 + sizeBytes / DOUBLE_LATENCY_BYTES)));
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= MIN_WINDOW_NANOS
                && sampleCount >= (elapsedNanos < MAX_WINDOW_NANOS ? WINDOW_SAMPLES : MIN_WINDOW_SAMPLES)) {
            adaptLimit(nowNanos);
            startWindow(nowNanos);
        }
    }

    private void addWaiter(RequestClass requestClass, Runnable dispatcher) {
        waiters.computeIfAbsent(requestClass, _ -> new LinkedHashSet<>()).add(dispatcher);
        hasWaiters = true;
    }

    private void addBytes(Attempt<?> attempt, long deltaBytes) {
        if (attempt.requestClass().isDeferrable()) {
            bytesByClass.merge(attempt.requestClass(), deltaBytes, Long::sum);
            deferrableBytes += deltaBytes;
        } else if (attempt.request().isLogPut()) {
            logBytes += deltaBytes;
        }
    }

    private long countLimitedBytes() {
        return deferrableBytes + Math.max(0, logBytes - EXEMPT_LOG_BYTES);
    }

    private void adaptLimit(long nowNanos) {
        long maxLatencyNanos = 2 * baselineNanos + TOLERATED_DELAY_NANOS;
        if (minLatencyNanos <= maxLatencyNanos) {
            baselineNanos = Math.min(baselineNanos, (baselineNanos + minLatencyNanos) / 2);
            double headroom = 1 - (double) minLatencyNanos / maxLatencyNanos;
            double factor = 1 + MAX_GROWTH * headroom * headroom;
            limitBytes = Math.min(MAX_BYTES, (long) (limitBytes * factor));
            // A latency that varies around the threshold must not end the series, or its decreases would never be
            // tested.
            cumulativeFactor = Math.min(1, cumulativeFactor * factor);
            return;
        }
        if (cumulativeFactor == 1) {
            initialLimitBytes = limitBytes;
            peakLatencyNanos = 0;
        }
        peakLatencyNanos = Math.max(peakLatencyNanos, minLatencyNanos);
        boolean tested = cumulativeFactor <= TEST_FACTOR || peakBytes <= MIN_BYTES;
        if (tested && minLatencyNanos > CURED_LATENCY_FRACTION * peakLatencyNanos) {
            baselineNanos = minLatencyNanos;
            limitBytes = initialLimitBytes;
            cumulativeFactor = 1;
        } else {
            double factor = Math.max(MIN_DECREASE_FACTOR, TARGET_FRACTION * maxLatencyNanos / minLatencyNanos);
            limitBytes = Math.max(MIN_BYTES, (long) (Math.min(limitBytes, peakBytes) * factor));
            cumulativeFactor *= factor;
            changeNanos = nowNanos;
        }
    }

    private void startWindow(long nowNanos) {
        windowStartNanos = nowNanos;
        sampleCount = 0;
        minLatencyNanos = Long.MAX_VALUE;
        peakBytes = countLimitedBytes();
    }
}
