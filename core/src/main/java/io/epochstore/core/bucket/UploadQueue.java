package io.epochstore.core.bucket;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.OptionalDouble;

/**
 * The uploads that this process has in flight to one bucket. On a limited link, its other requests wait behind them, which
 * says nothing about the bucket unless its peers accept as many bytes faster. Thread-safe.
 */
final class UploadQueue {
    @GuardedBy("this")
    private long queuedBytes;

    @GuardedBy("this")
    private int largeUploadCount;

    // Sums over the large uploads that have ended, in which each halves the weight of its predecessors.
    @GuardedBy("this")
    private double measuredNanos;

    @GuardedBy("this")
    private double measuredBytes;

    /** The uploads in flight at an instant. */
    record Load(long sizeBytes, boolean hasLargeUpload) {
        Load max(Load other) {
            return new Load(Math.max(sizeBytes, other.sizeBytes), hasLargeUpload || other.hasLargeUpload);
        }

        /** Returns for how long this load can delay a request at the given rate. Without a rate, a large upload explains any delay. */
        double estimateDelayNanos(OptionalDouble nanosPerByte) {
            if (nanosPerByte.isPresent()) {
                return sizeBytes * nanosPerByte.getAsDouble();
            }
            return hasLargeUpload ? Double.POSITIVE_INFINITY : 0;
        }
    }

    synchronized void addUpload(int sizeBytes) {
        queuedBytes += sizeBytes;
        largeUploadCount += isLarge(sizeBytes) ? 1 : 0;
    }

    /**
     * Ends an upload that shared the link with {@code load}, which includes it.
     *
     * @param isComplete false for a cancelled upload, whose {@code elapsedNanos} are only a lower bound
     */
    synchronized void endUpload(int sizeBytes, Load load, long elapsedNanos, boolean isComplete) {
        removeUpload(sizeBytes);
        if (isLarge(sizeBytes) && (isComplete || elapsedNanos * measuredBytes > measuredNanos * load.sizeBytes())) {
            measuredNanos = measuredNanos / 2 + elapsedNanos;
            measuredBytes = measuredBytes / 2 + load.sizeBytes();
        }
    }

    /** Ends an upload without a measurement. */
    synchronized void removeUpload(int sizeBytes) {
        queuedBytes -= sizeBytes;
        largeUploadCount -= isLarge(sizeBytes) ? 1 : 0;
    }

    synchronized Load getLoad() {
        return new Load(queuedBytes, largeUploadCount > 0);
    }

    /** Returns empty until a large upload has completed. */
    synchronized OptionalDouble findNanosPerByte() {
        return measuredBytes == 0 ? OptionalDouble.empty() : OptionalDouble.of(measuredNanos / measuredBytes);
    }

    /** The duration of a smaller upload says little about the rate. */
    private static boolean isLarge(int sizeBytes) {
        return sizeBytes >= RequestTracker.BYTES_PER_BASE_LATENCY;
    }
}
