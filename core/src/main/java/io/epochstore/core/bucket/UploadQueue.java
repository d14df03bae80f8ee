package io.epochstore.core.bucket;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.OptionalDouble;

/**
 * The uploads that this process has in flight to one bucket. On a limited link, its other requests wait behind them, which
 * says nothing about the bucket unless its peers accept as many bytes faster. Thread-safe.
 *
 * <p>A slow bucket accumulates uploads, which must not explain its slowness. So a small upload counts only until the peers
 * would have accepted it, and a larger one only with the part that can precede another request.
 */
final class UploadQueue {
    /** Twice the default limit of Linux on what one connection has sent and not yet had acknowledged. */
    private static final int MAX_CONNECTION_BYTES = 8 << 20;

    /** Other traffic on the link can make an equal bucket slower than its peers were, by up to this factor. */
    private static final double RATE_TOLERANCE = 2;

    /** The part of an upload's duration on S3 Standard that does not depend on its size. */
    private static final long BASE_LATENCY_NANOS = 50_000_000;

    @GuardedBy("this")
    private long queuedBytes;

    @GuardedBy("this")
    private int largeUploadCount;

    // The uploads in flight that exceed MAX_CONNECTION_BYTES, and the size of the others.
    @GuardedBy("this")
    private int windowedUploadCount;

    @GuardedBy("this")
    private long unwindowedBytes;

    /** The part of {@link #unwindowedBytes} that a peer would not have accepted at {@link #backlogNanos}. */
    @GuardedBy("this")
    private double backlogBytes;

    @GuardedBy("this")
    private long backlogNanos;

    @GuardedBy("this")
    private OptionalDouble peerNanosPerByte = OptionalDouble.empty();

    // Sums over the large uploads that have ended, in which each halves the weight of its predecessors.
    @GuardedBy("this")
    private double measuredNanos;

    @GuardedBy("this")
    private double measuredBytes;

    /** How the duration of an upload relates to the time that the bucket needs for it. */
    enum Accuracy {
        EXACT,
        /** The upload was cancelled. */
        LOWER_BOUND,
        /** The upload was paced. */
        UPPER_BOUND
    }

    /**
     * The uploads in flight at an instant.
     *
     * @param precedingBytes the part of {@code sizeBytes} that a new request to an equal bucket could wait for
     */
    record Load(long sizeBytes, long precedingBytes, boolean hasLargeUpload) {
        Load max(Load other) {
            return new Load(
                    Math.max(sizeBytes, other.sizeBytes),
                    Math.max(precedingBytes, other.precedingBytes),
                    hasLargeUpload || other.hasLargeUpload);
        }
    }

    synchronized void setPeerNanosPerByte(OptionalDouble nanosPerByte) {
        peerNanosPerByte = nanosPerByte;
    }

    /**
     * Returns for how long {@code load} can delay a request with {@code uploadBytes} at the peers' rate. Without a rate, a large
     * upload explains any delay.
     */
    synchronized double estimateDelayNanos(Load load, int uploadBytes) {
        if (peerNanosPerByte.isPresent()) {
            return (uploadBytes > MAX_CONNECTION_BYTES ? load.sizeBytes() : load.precedingBytes())
                    * peerNanosPerByte.getAsDouble();
        }
        return load.hasLargeUpload() ? Double.POSITIVE_INFINITY : 0;
    }

    synchronized void addUpload(int sizeBytes, long nowNanos) {
        updateBacklog(nowNanos);
        countUpload(sizeBytes, 1);
        backlogBytes += sizeBytes > MAX_CONNECTION_BYTES ? 0 : sizeBytes;
    }

    /** Ends an upload that shared the link with {@code load}, which includes it. */
    synchronized void endUpload(int sizeBytes, Load load, long elapsedNanos, Accuracy accuracy) {
        removeUpload(sizeBytes);
        long transferNanos = elapsedNanos - Math.min(elapsedNanos / 2, BASE_LATENCY_NANOS);
        boolean isSlower = transferNanos * measuredBytes > measuredNanos * load.sizeBytes();
        boolean isInformative = switch (accuracy) {
            case EXACT -> true;
            case LOWER_BOUND -> isSlower;
            case UPPER_BOUND -> !isSlower;
        };
        if (isLarge(sizeBytes) && isInformative) {
            measuredNanos = measuredNanos / 2 + transferNanos;
            measuredBytes = measuredBytes / 2 + load.sizeBytes();
        }
    }

    /** Ends an upload without a measurement. */
    synchronized void removeUpload(int sizeBytes) {
        countUpload(sizeBytes, -1);
    }

    synchronized Load getLoad(long nowNanos) {
        updateBacklog(nowNanos);
        return new Load(
                queuedBytes,
                (long) backlogBytes + (long) windowedUploadCount * MAX_CONNECTION_BYTES,
                largeUploadCount > 0);
    }

    /** Returns empty until a large upload has completed. */
    synchronized OptionalDouble findNanosPerByte() {
        return measuredBytes == 0 ? OptionalDouble.empty() : OptionalDouble.of(measuredNanos / measuredBytes);
    }

    @GuardedBy("this")
    private void countUpload(int sizeBytes, int sign) {
        queuedBytes += (long) sign * sizeBytes;
        largeUploadCount += isLarge(sizeBytes) ? sign : 0;
        if (sizeBytes > MAX_CONNECTION_BYTES) {
            windowedUploadCount += sign;
        } else {
            unwindowedBytes += (long) sign * sizeBytes;
        }
    }

    @GuardedBy("this")
    private void updateBacklog(long nowNanos) {
        double nanosPerByte = peerNanosPerByte.orElse(Double.POSITIVE_INFINITY) * RATE_TOLERANCE;
        double acceptedBytes = Math.max(0, nowNanos - backlogNanos) / Math.max(Double.MIN_NORMAL, nanosPerByte);
        backlogBytes = Math.clamp(backlogBytes - acceptedBytes, 0, (double) unwindowedBytes);
        backlogNanos = nowNanos;
    }

    /** The duration of a smaller upload says little about the rate. */
    private static boolean isLarge(int sizeBytes) {
        return sizeBytes >= RequestTracker.BYTES_PER_BASE_LATENCY;
    }
}
