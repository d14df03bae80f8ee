package io.epochstore.core.write.commit;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The request budget of the log, which trades acknowledgement latency for PUTs. {@link CommitSchedule} applies it.
 *
 * @param minInterval the shortest period of a container's log chunks, unless they are full; with 0, none waits
 * @param baseInterval the node's cycle, unless it has many active containers
 * @param maxInterval the longest cycle for which {@code nodeCommitsPerSecond} alone is a reason
 * @param bytesPerCommit the payload size of a log chunk above which its container writes twice as often
 * @param nodeCommitsPerSecond the limit on a node's log chunks to a slow log, besides those of {@code bytesPerCommit},
 *     and separately on those that it writes early for blocked clients
 */
public record CommitPolicy(
        Duration minInterval,
        Duration baseInterval,
        Duration maxInterval,
        int bytesPerCommit,
        int nodeCommitsPerSecond) {
    public static final CommitPolicy ADAPTIVE =
            new CommitPolicy(Duration.ofMillis(20), Duration.ofMillis(160), Duration.ofMillis(1280), 2_500_000, 200);

    /** The highest commit latency of a fast log. S3 Express takes about 15 ms, and even a small PUT to S3 Standard 30. */
    static final Duration FAST_LOG_LATENCY = Duration.ofMillis(24);

    /** A fast log takes longer only if its commits wait for journal records, each of which then covers several chunks. */
    private static final Duration DEGRADED_LOG_LATENCY = Duration.ofMillis(80);

    static final int PHASE_COUNT = 4;

    /** However many containers are active, a node exceeds {@code nodeCommitsPerSecond} by at most this factor. */
    private static final int MAX_COMMIT_RATE_FACTOR = 4;

    /** The limits on the commit rate extend the cycle to at most this multiple of {@code maxInterval}. */
    private static final int MAX_CYCLE_FACTOR = 8;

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

    /** Returns the period in which a node writes one log chunk for each of its active containers. */
    long computeCycleNanos(int activeContainerCount) {
        return Math.clamp(computeMinCycleNanos(activeContainerCount), baseInterval.toNanos(), maxInterval.toNanos());
    }

    /**
     * Returns the cycle that follows one of {@code previousNanos}. It exceeds {@code maxInterval} only if the commits would saturate
     * the node, or take store requests from takeovers. It then at most doubles, so that appends do not seem to have stopped.
     */
    long computeNextCycleNanos(long previousNanos, int activeContainerCount, boolean hasQueuedTakeovers) {
        long rateLimitedNanos =
                computeMinCycleNanos(activeContainerCount) / (hasQueuedTakeovers ? 1 : MAX_COMMIT_RATE_FACTOR);
        long limitNanos = Math.min(2 * previousNanos, MAX_CYCLE_FACTOR * maxInterval.toNanos());
        return Math.max(computeCycleNanos(activeContainerCount), Math.min(rateLimitedNanos, limitNanos));
    }

    /** Returns the period at which the active containers together write {@code nodeCommitsPerSecond} log chunks. */
    long computeMinCycleNanos(int activeContainerCount) {
        return Duration.ofSeconds(activeContainerCount).toNanos() / nodeCommitsPerSecond;
    }

    /**
     * Returns when in its cycle the {@code ordinal}th container writes, if it does so once in every cycle. A long cycle has several
     * ticks, because on one the last of so many containers would wait for all others.
     */
    long computePhaseNanos(long cycleNanos, int ordinal) {
        return 2 * cycleNanos < 3 * baseInterval.toNanos() ? 0 : ordinal % PHASE_COUNT * cycleNanos / PHASE_COUNT;
    }

    /**
     * Returns the number of a container's log chunks in a cycle. It is a power of two, so that containers share their ticks.
     *
     * <p>Additional PUTs go where they shorten the wait of the most bytes, and to a fast log, which is of no use if appends wait
     * much longer for their PUT to start than for it to finish.
     *
     * @param hasFastReads whether the log's GETs show that it is fast. Its commits may not, since a long period makes chunks large
     */
    long computeCommitsPerCycle(long cycleNanos, double bytesPerNano, long latencyNanos, boolean hasFastReads) {
        long minNanos = minInterval.toNanos();
        long fastNanos = latencyNanos > DEGRADED_LOG_LATENCY.toNanos() ? 2 * minNanos : minNanos;
        long count = hasFastReads || latencyNanos <= FAST_LOG_LATENCY.toNanos()
                ? Math.max(1, Long.highestOneBit(baseInterval.toNanos() / fastNanos))
                : 1;
        while (bytesPerNano * cycleNanos / count > bytesPerCommit && cycleNanos / count >= 2 * minNanos) {
            count *= 2;
        }
        return count;
    }
}
