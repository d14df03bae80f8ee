package io.epochstore.core.write.commit;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The request budget of the log, which trades acknowledgement latency for PUTs. {@link CommitPacer} applies it.
 *
 * @param minInterval the shortest period of a container's log chunks, unless they are full
 * @param baseInterval the period of a lightly loaded container, unless its store is fast or its node is crowded
 * @param maxInterval the longest period, which takes precedence over {@code nodeCommitsPerSecond}
 * @param bytesPerCommit the payload size that earns a container one additional log chunk
 * @param nodeCommitsPerSecond the limit on the log chunks that a node's containers earn by time alone
 */
public record CommitPolicy(
        Duration minInterval,
        Duration baseInterval,
        Duration maxInterval,
        int bytesPerCommit,
        int nodeCommitsPerSecond) {
    public static final CommitPolicy ADAPTIVE =
            new CommitPolicy(Duration.ofMillis(20), Duration.ofMillis(140), Duration.ofMillis(250), 2_000_000, 250);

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
}
