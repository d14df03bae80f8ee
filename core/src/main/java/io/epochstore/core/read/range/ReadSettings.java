package io.epochstore.core.read.range;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The limits of one range read.
 *
 * @param requestSizeBytes the most bytes of one GET, and of one returned buffer
 * @param maxReadAheadBytes the most bytes in flight or buffered; throughput is this divided by the tail latency of a GET
 * @param maxConcurrentRequests the most requests in flight or buffered, which is the limit for small extents
 */
public record ReadSettings(int requestSizeBytes, long maxReadAheadBytes, int maxConcurrentRequests) {
    public static final ReadSettings DEFAULT = new ReadSettings(4 << 20, 168 << 20, 128);

    public ReadSettings {
        checkArgument(
                requestSizeBytes > 0 && requestSizeBytes <= maxReadAheadBytes,
                "expected 0 < requestSizeBytes %s <= maxReadAheadBytes %s",
                requestSizeBytes,
                maxReadAheadBytes);
        checkArgument(maxConcurrentRequests > 0, "maxConcurrentRequests %s is not positive", maxConcurrentRequests);
    }
}
