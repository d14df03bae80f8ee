package io.epochstore.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.protocol.v1.RetentionLimits;
import java.time.Duration;

/**
 * How much of a segment to keep. Bytes beyond either limit are eventually truncated.
 *
 * @param maxAgeMillis the age limit on the object store's clock, or 0 for unlimited
 * @param maxSizeBytes the size limit, or 0 for unlimited
 */
public record RetentionPolicy(long maxAgeMillis, long maxSizeBytes) {
    /** Keeps every byte until it is truncated explicitly. */
    public static final RetentionPolicy KEEP_ALL = new RetentionPolicy(0, 0);

    public RetentionPolicy {
        checkArgument(maxAgeMillis >= 0, "maxAgeMillis %s is negative", maxAgeMillis);
        checkArgument(maxSizeBytes >= 0, "maxSizeBytes %s is negative", maxSizeBytes);
    }

    /** Returns a policy with only an age limit. */
    public static RetentionPolicy ofMaxAge(Duration maxAge) {
        return new RetentionPolicy(maxAge.toMillis(), 0);
    }

    /** Returns a policy with only a size limit. */
    public static RetentionPolicy ofMaxSize(long maxSizeBytes) {
        return new RetentionPolicy(0, maxSizeBytes);
    }

    RetentionLimits toMessage() {
        return RetentionLimits.newBuilder()
                .setMaxAgeMillis(maxAgeMillis)
                .setMaxSizeBytes(maxSizeBytes)
                .build();
    }
}
