package io.epochstore.core.bucket;

/**
 * How one bucket answers the reads and creates of this process. Durations are in ticks.
 *
 * @param stalledTicks for how long either all reads or all creates have failed or stayed unanswered
 * @param failingTicks like {@code stalledTicks}, but only for a stall in which a request has failed
 * @param ticksSinceReadAndCreate the length of the shortest recent interval in which both were answered
 * @param slow whether it takes much longer than the other buckets of its role
 * @param stallExplained whether it is unreachable, but its peers would need as long for the uploads that it is receiving
 */
public record BucketStatus(
        long stalledTicks,
        long failingTicks,
        long ticksSinceReadOrCreate,
        long ticksSinceReadAndCreate,
        boolean slow,
        boolean stallExplained) {
    /** A bucket that has stalled for this long is unreachable. */
    public static final int UNREACHABLE_TICKS = 11;

    public boolean isReachable() {
        return stalledTicks < UNREACHABLE_TICKS;
    }
}
