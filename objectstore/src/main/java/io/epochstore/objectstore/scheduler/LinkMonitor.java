package io.epochstore.objectstore.scheduler;

import io.epochstore.objectstore.http.UploadPacing;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Keeps a node from adding to a queue that has recently delayed its log PUTs. Thread-safe.
 *
 * <p>A {@link TransferLimit} admits whole requests, and a single pack at full speed can fill the link for seconds. So after a
 * queue, large background uploads are paced to little more than the rate that the log's bytes require. That rate then rises until
 * the next queue. Copies that wait in the same queue as their originals gain nothing, so those have a small budget. See journal/decisions/upload-pacing.md.
 */
final class LinkMonitor {
    /** Each byte of the log is written again by a checkpoint, and some once more by compaction. */
    private static final double BACKGROUND_TO_LOG_RATIO = 1.25;

    private static final double RATE_DOUBLING_NANOS = 60e9;

    /** For this long after a queue, the link counts as limited. */
    private static final long LIMITED_NANOS = 180_000_000_000L;

    /** The paced uploads together write one window in this time. */
    private static final double WINDOW_NANOS = 20e6;

    /** Bounds the debt that the overdue uploads leave to later ones. */
    private static final double MAX_PAUSE_NANOS = 500e6;

    /** Pacing ends this long after the submission of an upload, so a backlog of background work gets the whole link. */
    private static final long MAX_PACING_NANOS = 4_000_000_000L;

    /** The time constant of the log's rate. */
    private static final double RATE_WINDOW_NANOS = 4e9;

    /** After this long without a log PUT, there are no appends to protect. It exceeds the longest commit interval. */
    private static final long IDLE_LOG_NANOS = 2_000_000_000;

    /** A smaller request adds little to a queue. */
    private static final long MAX_UNRESTRICTED_COPY_BYTES = 64 << 10;

    /** The share of the log's bytes that larger copies may waste, after the following initial amount. */
    private static final double WASTED_COPY_FRACTION = 0.05;

    private static final long MAX_COPY_BALANCE_BYTES = 2 << 20;

    private final Clock clock;
    private long copyBalanceBytes = MAX_COPY_BALANCE_BYTES;
    private OptionalLong queueNanos = OptionalLong.empty();
    private double logBytesPerNano;
    private long logPutNanos;

    /** When the windows that are written so far end at the background rate. */
    private long reservedNanos;

    LinkMonitor(Clock clock) {
        this.clock = clock;
        logPutNanos = clock.nanoTime();
        reservedNanos = logPutNanos;
    }

    synchronized void recordLogPut(long sizeBytes, long arrivalNanos) {
        long elapsedNanos = Math.max(0, arrivalNanos - logPutNanos);
        logPutNanos += elapsedNanos;
        logBytesPerNano =
                logBytesPerNano * StrictMath.exp(-elapsedNanos / RATE_WINDOW_NANOS) + sizeBytes / RATE_WINDOW_NANOS;
        addCopyBalance((long) (WASTED_COPY_FRACTION * sizeBytes));
    }

    synchronized void recordQueue(long nowNanos) {
        queueNanos = OptionalLong.of(nowNanos);
    }

    /** Returns the pacing for the next attempt of {@code request}. */
    UploadPacing choosePacing(Request<?> request, long nowNanos) {
        RequestClass requestClass = request.getEffectiveClass();
        long remainingNanos = MAX_PACING_NANOS - (nowNanos - request.submitNanos);
        if (!(request instanceof Request.Create)
                || (requestClass != RequestClass.CHECKPOINT && requestClass != RequestClass.COMPACTION)
                || request.sizeBytes <= HedgePolicy.MAX_ORDINARY_COPY_BYTES
                || request.failureCount > 0
                || remainingNanos <= 0) {
            return UploadPacing.NONE;
        }
        double bytesPerNano = computeBackgroundRate(nowNanos);
        return Double.isInfinite(bytesPerNano)
                ? UploadPacing.NONE
                : new UploadPacing(
                        Duration.ofNanos(remainingNanos), (int) (bytesPerNano * WINDOW_NANOS), this::reservePauseNanos);
    }

    /** Returns whether the link has room for a copy of {@code request}. The balance may become negative. */
    synchronized boolean admitsCopy(Request<?> request, long nowNanos) {
        return copyBalanceBytes > 0 || !isCharged(request, nowNanos);
    }

    synchronized void chargeCopy(Request<?> request, long nowNanos) {
        copyBalanceBytes -= isCharged(request, nowNanos) ? request.sizeBytes : 0;
    }

    /** Returns the charge for a copy of {@code request} that was answered before its original. */
    synchronized void refundCopy(Request<?> request, long nowNanos) {
        addCopyBalance(isCharged(request, nowNanos) ? request.sizeBytes : 0);
    }

    private boolean isCharged(Request<?> request, long nowNanos) {
        return request.sizeBytes > MAX_UNRESTRICTED_COPY_BYTES && isLimited(nowNanos);
    }

    private void addCopyBalance(long sizeBytes) {
        copyBalanceBytes = Math.min(MAX_COPY_BALANCE_BYTES, copyBalanceBytes + sizeBytes);
    }

    /** Returns bytes per nanosecond, or infinity. */
    private synchronized double computeBackgroundRate(long nowNanos) {
        if (!isLimited(nowNanos) || nowNanos - logPutNanos > IDLE_LOG_NANOS) {
            return Double.POSITIVE_INFINITY;
        }
        double growth = StrictMath.pow(2, (nowNanos - queueNanos.getAsLong()) / RATE_DOUBLING_NANOS);
        return BACKGROUND_TO_LOG_RATIO * growth * logBytesPerNano;
    }

    private synchronized long reservePauseNanos(long sizeBytes) {
        long nowNanos = clock.nanoTime();
        double pauseNanos = Math.max(0, reservedNanos - nowNanos) + sizeBytes / computeBackgroundRate(nowNanos);
        reservedNanos = nowNanos + (long) Math.min(MAX_PAUSE_NANOS, pauseNanos);
        return reservedNanos - nowNanos;
    }

    private boolean isLimited(long nowNanos) {
        return queueNanos.isPresent() && nowNanos - queueNanos.getAsLong() < LIMITED_NANOS;
    }
}
