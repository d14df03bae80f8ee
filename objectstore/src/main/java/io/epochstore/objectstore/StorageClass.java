package io.epochstore.objectstore;

import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;

/** The S3 storage classes whose objects survive the loss of a zone and are readable without a restore. */
public enum StorageClass {
    STANDARD(Duration.ZERO),
    STANDARD_IA(Duration.ofDays(30)),
    INTELLIGENT_TIERING(Duration.ofDays(30)),
    GLACIER_IR(Duration.ofDays(90));

    /** The other classes bill a smaller object at this size, or never move it to a cheaper tier. */
    public static final int MIN_OBJECT_BYTES = 128 << 10;

    private final Duration minLifetime;

    StorageClass(Duration minLifetime) {
        this.minLifetime = minLifetime;
    }

    /** Returns the class {@code name}, in any letter case and with hyphens or underscores. */
    public static StorageClass parse(String name) {
        String normalized = name.strip().toUpperCase(Locale.ROOT).replace('-', '_');
        for (StorageClass storageClass : values()) {
            if (storageClass.name().equals(normalized)) {
                return storageClass;
            }
        }
        String reason = switch (normalized) {
            case "GLACIER", "DEEP_ARCHIVE" -> "needs a restore before each read";
            case "ONEZONE_IA", "EXPRESS_ONEZONE", "REDUCED_REDUNDANCY" -> "has too little redundancy";
            default -> "is unknown";
        };
        throw new IllegalArgumentException(
                "storage class '%s' %s; expected one of %s".formatted(name, reason, Arrays.toString(values())));
    }

    /** Returns the least time that is billed for an object, or after which it gets a lower price. */
    public Duration getMinLifetime() {
        return minLifetime;
    }
}
