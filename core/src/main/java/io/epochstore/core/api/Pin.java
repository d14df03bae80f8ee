package io.epochstore.core.api;

/**
 * The status of a pin, which keeps chunks from the collector.
 *
 * @param holder {@code backup}, {@code quarantine}, {@code restore} or {@code repair}
 * @param expiryTimeMillis when an owner releases the pin unless it is renewed, or 0 if none does
 * @param retainedBytes the size of the chunks that the collector would have deleted without pins
 */
public record Pin(
        long pinId,
        String holder,
        String reason,
        long createTimeMillis,
        long expiryTimeMillis,
        long keyCount,
        long retainedBytes) {}
