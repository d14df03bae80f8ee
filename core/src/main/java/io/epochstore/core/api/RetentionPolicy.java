package io.epochstore.core.api;

/**
 * How much of a segment to keep. Bytes that exceed either limit are truncated.
 *
 * @param maxAgeMillis the age limit by the store's clock, or 0 for none
 * @param maxSizeBytes the size limit, or 0 for none
 */
public record RetentionPolicy(long maxAgeMillis, long maxSizeBytes) {
    public static final RetentionPolicy KEEP_ALL = new RetentionPolicy(0, 0);

    public RetentionPolicy {
        if (maxAgeMillis < 0 || maxSizeBytes < 0) {
            throw new ContainerException(
                    ErrorCode.INVALID_ARGUMENT,
                    "negative retention limit: maxAgeMillis " + maxAgeMillis + ", maxSizeBytes " + maxSizeBytes);
        }
    }

    /** Returns whether this policy can truncate a byte that {@code other} retains. */
    public boolean hasShorterLimitThan(RetentionPolicy other) {
        return isShorter(maxAgeMillis, other.maxAgeMillis) || isShorter(maxSizeBytes, other.maxSizeBytes);
    }

    private static boolean isShorter(long limit, long otherLimit) {
        return limit != 0 && (otherLimit == 0 || limit < otherLimit);
    }
}
