package io.epochstore.emulator.injection;

import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.emulator.control.Operation;

/**
 * The latency of one request: {@code (base + perKey × keys) × exp(sigma × Z) + bytes / 90 MB/s}, with Z standard normal.
 * The components already include the random factor.
 */
public record RequestLatency(double baseNanos, double nanosPerKey, double nanosPerByte) {
    public static final RequestLatency ZERO = new RequestLatency(0, 0, 0);

    private static final double NANOS_PER_BYTE = 1e9 / 90e6;
    private static final double[] STANDARD_PUT_SIZES_BYTES = {4 << 10, 128 << 10, 512 << 10, 4 << 20};
    private static final double[] STANDARD_PUT_MILLIS = {28, 45, 65, 95};

    /**
     * Computes a request's latency.
     *
     * @param uploadBytes the size of a PUT's body
     * @param isCold whether the object has not been accessed recently
     * @param normalSample the value of Z
     */
    static RequestLatency compute(
            LatencyProfile profile, Operation operation, long uploadBytes, boolean isCold, double normalSample) {
        if (profile == LatencyProfile.NONE) {
            return ZERO;
        }
        boolean isExpress = profile == LatencyProfile.S3_EXPRESS;
        Distribution distribution = switch (operation) {
            case PUT ->
                isExpress ? new Distribution(6, 0, 0.7) : new Distribution(interpolatePutMillis(uploadBytes), 0, 0.37);
            case GET, HEAD, BUCKET -> {
                if (isExpress) {
                    yield new Distribution(2.5, 0, 0.57);
                }
                yield isCold ? new Distribution(110, 0, 0.26) : new Distribution(26, 0, 0.5);
            }
            case DELETE -> isExpress ? new Distribution(6, 0.3, 0.7) : new Distribution(28, 0.3, 0.37);
            case LIST -> new Distribution(300, 0.2, 0.25);
        };
        double scale = 1e6 * Math.exp(distribution.sigma() * normalSample);
        return new RequestLatency(
                distribution.baseMillis() * scale, distribution.millisPerKey() * scale, NANOS_PER_BYTE);
    }

    public RequestLatency multiplyBy(double multiplier) {
        return new RequestLatency(baseNanos * multiplier, nanosPerKey * multiplier, nanosPerByte * multiplier);
    }

    /** Returns the time between the last byte of the request and the first byte of the response. */
    public long getServiceNanos(int keyCount) {
        return (long) (baseNanos + nanosPerKey * keyCount);
    }

    public long getTransferNanos(long sizeBytes) {
        return (long) (nanosPerByte * sizeBytes);
    }

    /** Interpolates linearly in the logarithm of the size. */
    private static double interpolatePutMillis(long sizeBytes) {
        double[] sizes = STANDARD_PUT_SIZES_BYTES;
        double millis = STANDARD_PUT_MILLIS[0];
        for (int index = 1; index < sizes.length && sizeBytes > sizes[index - 1]; index++) {
            double fraction = Math.log(sizeBytes / sizes[index - 1]) / Math.log(sizes[index] / sizes[index - 1]);
            millis += Math.min(1, fraction) * (STANDARD_PUT_MILLIS[index] - STANDARD_PUT_MILLIS[index - 1]);
        }
        return millis;
    }

    private record Distribution(double baseMillis, double millisPerKey, double sigma) {}
}
