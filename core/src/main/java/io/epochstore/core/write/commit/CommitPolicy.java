package io.epochstore.core.write.commit;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The request budget of the log, which trades acknowledgement latency for PUTs. {@link CommitSchedule} applies it.
 *
 * @param minInterval the shortest period of a container's log chunks, unless they are full; with 0, none waits
 * @param baseInterval the period of a lightly loaded container, unless its log is fast or its node has many of them
 * @param maxInterval the longest period, which takes precedence over {@code nodeCommitsPerSecond}
 * @param bytesPerCommit the payload size for which a container writes one additional log chunk
 * @param nodeCommitsPerSecond the limit on a node's log chunks to a slow log, besides those of {@code bytesPerCommit}
 */
public record CommitPolicy(
        Duration minInterval,
        Duration baseInterval,
        Duration maxInterval,
        int bytesPerCommit,
        int nodeCommitsPerSecond) {
    public static final CommitPolicy ADAPTIVE =
            new CommitPolicy(Duration.ofMillis(20), Duration.ofMillis(130), Duration.ofMillis(320), 2_000_000, 200);

    /** The commit latency from which the base interval applies in full. Even small PUTs to S3 Standard take this long. */
    static final Duration SLOW_LOG_LATENCY = Duration.ofMillis(35);

    /** The commit latency up to which the minimum interval applies, as on S3 Express with one of three zones down. */
    private static final Duration FAST_LOG_LATENCY = Duration.ofMillis(20);

    private static final double NANOS_PER_SECOND = 1e9;

    public CommitPolicy {
        checkArgument(
                !minInterval.isNegative()
                        && minInterval.compareTo(baseInterval) <= 0
                        && baseInterval.compareTo(maxInterval) <= 0,
                "expected commit intervals 0 <= minInterval %s <= baseInterval %s <= maxInterval %s",
                minInterval,
                baseInterval,
                maxInterval);
        checkArgument(
                bytesPerCommit > 0 && nodeCommitsPerSecond > 0,
                "bytesPerCommit %s and nodeCommitsPerSecond %s must be positive",
                bytesPerCommit,
                nodeCommitsPerSecond);
    }

    public static CommitPolicy ofFixedInterval(Duration interval) {
        return new CommitPolicy(interval, interval, interval, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    /**
     * Returns the period of a container's log chunks. It has one chunk for each interval and one for each
     * {@code bytesPerCommit}, so additional PUTs go where they shorten the wait of the most bytes.
     *
     * <p>The interval grows with the number of active containers, to bound the node's request cost. It shrinks for a fast
     * log, which is of no use if appends wait much longer for their PUT to start than for it to finish.
     */
    long computePeriodNanos(double bytesPerNano, long latencyNanos, int activeContainerCount) {
        double slowness = Math.clamp(
                (double) (latencyNanos - FAST_LOG_LATENCY.toNanos())
                        / SLOW_LOG_LATENCY.minus(FAST_LOG_LATENCY).toNanos(),
                0,
                1);
        double baseNanos = (double) baseInterval.toNanos();
        double intervalNanos = minInterval.toNanos() + slowness * (baseNanos - minInterval.toNanos());
        double costFactor = Math.max(1, activeContainerCount * NANOS_PER_SECOND / (nodeCommitsPerSecond * baseNanos));
        double commitsPerNano = 1 / (intervalNanos * costFactor) + bytesPerNano / bytesPerCommit;
        return Math.clamp((long) (1 / commitsPerNano), minInterval.toNanos(), maxInterval.toNanos());
    }
}
