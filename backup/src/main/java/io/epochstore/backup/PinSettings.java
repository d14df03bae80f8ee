package io.epochstore.backup;

import java.time.Duration;

/**
 * How long a backup holds its pins.
 *
 * @param timeout the time without a renewal after which a pin expires
 * @param maxScanDuration a full copy of a container takes new pins after this time, since a pin retains all that is replaced while it lasts
 */
public record PinSettings(Duration timeout, Duration maxScanDuration) {
    public static PinSettings ofTimeout(Duration timeout) {
        return new PinSettings(timeout, Duration.ofMinutes(15));
    }
}
