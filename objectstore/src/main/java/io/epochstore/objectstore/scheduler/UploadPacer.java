package io.epochstore.objectstore.scheduler;

import io.epochstore.objectstore.http.UploadPacing;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.DecayingSum;
import java.time.Duration;

/**
 * Smooths the large uploads of a node's checkpoints and compactions to a little more than their mean rate. Thread-safe.
 *
 * <p>A {@link TransferLimit} admits whole requests, and one pack at full speed delays the log PUTs that share the node's link or
 * the bucket's, including those of other nodes. The rate grows while it is exhausted, so no backlog results. See
 * journal/decisions/upload-pacing.md.
 */
final class UploadPacer {
    private static final double HEADROOM_FACTOR = 1.25;

    /** The time constant of the mean rates. */
    private static final Duration RATE_PERIOD = Duration.ofSeconds(10);

    /** The lowest rate on a link without a recent queue, which is 32 MB/s. */
    private static final double MIN_UNLIMITED_BYTES_PER_NANO = 0.032;

    /** Pacing ends this long after the submission of an upload, so a backlog gets the whole link. */
    private static final long MAX_PACING_NANOS = 4_000_000_000L;

    /** After this long without a log PUT, there are no appends to protect. It exceeds the longest commit interval. */
    private static final long IDLE_LOG_NANOS = 2_000_000_000;

    /** The paced uploads together write one window in this time. */
    private static final double WINDOW_NANOS = 20e6;

    /** Bounds the debt that the overdue uploads leave to later ones. */
    private static final double MAX_PAUSE_NANOS = 500e6;

    private final Clock clock;
    private final LinkMonitor link;

    /** Each byte of the log is uploaded again, so these predict the first checkpoints after an increase of the load. */
    private final DecayingSum logBytes = new DecayingSum(RATE_PERIOD);

    private final DecayingSum pacedBytes = new DecayingSum(RATE_PERIOD);
    private long logPutNanos;

    /** When the windows that are written so far end at the shared rate. */
    private long reservedNanos;

    UploadPacer(Clock clock, LinkMonitor link) {
        this.clock = clock;
        this.link = link;
        reservedNanos = clock.nanoTime();
        logPutNanos = reservedNanos - IDLE_LOG_NANOS;
    }

    synchronized void recordLogPut(long sizeBytes, long nowNanos) {
        logPutNanos = nowNanos;
        logBytes.add((double) sizeBytes, nowNanos);
    }

    /** Returns the pacing for the next attempt of {@code request}. A request that may be hedged or probed has none. */
    UploadPacing choosePacing(Request<?> request, long nowNanos) {
        long remainingNanos = MAX_PACING_NANOS - (nowNanos - request.submitNanos);
        if (!(request instanceof Request.Create)
                || request.sizeBytes <= HedgePolicy.MAX_ORDINARY_COPY_BYTES
                || request.failureCount > 0
                || !isBackground(request)
                || remainingNanos <= 0) {
            return UploadPacing.NONE;
        }
        double bytesPerNano = computeRate(nowNanos);
        return Double.isInfinite(bytesPerNano)
                ? UploadPacing.NONE
                : new UploadPacing(
                        Duration.ofNanos(remainingNanos),
                        (int) (bytesPerNano * WINDOW_NANOS),
                        sizeBytes -> isBackground(request) ? reservePauseNanos(sizeBytes) : 0);
    }

    /** A promotion also ends the pacing of an upload in flight. */
    private static boolean isBackground(Request<?> request) {
        RequestClass requestClass = request.getEffectiveClass();
        return requestClass == RequestClass.CHECKPOINT || requestClass == RequestClass.COMPACTION;
    }

    /** Returns bytes per nanosecond, or infinity. */
    private synchronized double computeRate(long nowNanos) {
        if (nowNanos - logPutNanos >= IDLE_LOG_NANOS) {
            return Double.POSITIVE_INFINITY;
        }
        double meanRate =
                Math.max(logBytes.getSum(nowNanos), pacedBytes.getSum(nowNanos)) / (double) RATE_PERIOD.toNanos();
        return Math.max(HEADROOM_FACTOR * meanRate, link.isLimited(nowNanos) ? 0 : MIN_UNLIMITED_BYTES_PER_NANO);
    }

    private synchronized long reservePauseNanos(long sizeBytes) {
        long nowNanos = clock.nanoTime();
        pacedBytes.add((double) sizeBytes, nowNanos);
        // A window that is slightly late does not lower the rate.
        double startNanos = Math.max(-WINDOW_NANOS, (double) (reservedNanos - nowNanos));
        reservedNanos =
                nowNanos + (long) Math.min(MAX_PAUSE_NANOS, startNanos + (double) sizeBytes / computeRate(nowNanos));
        return reservedNanos - nowNanos;
    }
}
