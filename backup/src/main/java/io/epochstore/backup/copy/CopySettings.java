package io.epochstore.backup.copy;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The limits of one operation's copies.
 *
 * @param memoryBytes bounds the size of the chunks in transit. One of 64 MB is held for over a second, most of it in its single PUT, so
 *     each GiB permits about 0.85 GB/s
 * @param partBytes the size of each GET. One connection to S3 transfers under 100 MB/s, so the parts of a chunk are read in parallel
 * @param maxBytesPerSecond 0 for no limit
 */
public record CopySettings(long memoryBytes, int partBytes, long maxBytesPerSecond) {
    public static final CopySettings DEFAULT = new CopySettings(2L << 30, 4 << 20, 0);

    public CopySettings {
        checkArgument(
                memoryBytes > 0 && partBytes > 0 && maxBytesPerSecond >= 0,
                "invalid memoryBytes %s, partBytes %s or maxBytesPerSecond %s",
                memoryBytes,
                partBytes,
                maxBytesPerSecond);
    }
}
