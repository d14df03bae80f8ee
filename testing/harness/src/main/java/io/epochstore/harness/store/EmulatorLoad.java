package io.epochstore.harness.store;

/**
 * How well the emulators followed their latency profile in an interval.
 *
 * @param saturated whether any of them was late often enough to distort latencies, or ran out of space
 * @param latePercent the part of all responses that were late
 */
public record EmulatorLoad(boolean saturated, double latePercent) {}
