package io.epochstore.core.write.commit;

import io.epochstore.runtime.Clock;
import java.time.Duration;

/**
 * Decides when a container writes its next log chunk. Confined to the epoch's executor.
 *
 * <p>A container earns one PUT for each interval and one for each {@link CommitPolicy#bytesPerCommit} of payload, and a
 * chunk is due when the two fractions add up to one. Busy containers thus write more often, where a PUT shortens the
 * wait of the most bytes. The interval shrinks for a fast store, and grows on a node with many active containers.
 */
final class CommitPacer {
    /** A longer interval would make waiting for the PUT's start by far the largest part of an append's latency. */
    private static final int MAX_LATENCIES_PER_INTERVAL = 3;

    private static final int GRACE_DIVISOR = 6;
    private static final int SMOOTHING_SAMPLES = 8;
    private static final double NANOS_PER_SECOND = 1e9;

    private final CommitPolicy policy;
    private final CommitActivity activity;
    private final Clock clock;
    private long latencyNanos;
    private long intervalNanos;

    private long intervalStartNanos;

    CommitPacer(CommitPolicy policy, CommitActivity activity, Clock clock) {
        this.policy = policy;
        this.activity = activity;
        this.clock = clock;
        intervalNanos = policy.baseInterval().toNanos();
        latencyNanos = intervalNanos / MAX_LATENCIES_PER_INTERVAL;
        intervalStartNanos = clock.nanoTime() - intervalNanos;
    }

    /** Returns the time until a chunk of {@code payloadBytes} is due, which is not positive after an idle interval. */
    long getDelayNanos(long payloadBytes) {
        long earnedNanos = (long) ((double) intervalNanos * payloadBytes / policy.bytesPerCommit());
        return intervalStartNanos
                + Math.max(policy.minInterval().toNanos(), intervalNanos - earnedNanos)
                - clock.nanoTime();
    }

    /**
     * Returns how long a due chunk waits for the next request to trigger its write. Under continuous load this saves the
     * timer's wake-up, and that request does not wait for the following chunk.
     */
    Duration getGracePeriod() {
        return Duration.ofNanos(intervalNanos / GRACE_DIVISOR);
    }

    /** Starts the next interval. It counts from the due time, so that the grace period does not lower the rate. */
    void recordWrite(long payloadBytes) {
        long startNanos = clock.nanoTime()
                - Math.clamp(-getDelayNanos(payloadBytes), 0, getGracePeriod().toNanos());
        double activeCount = activity.recordActivity(Math.min(intervalNanos, startNanos - intervalStartNanos));
        long nodeIntervalNanos = (long) (activeCount * NANOS_PER_SECOND / policy.nodeCommitsPerSecond());
        long storeIntervalNanos = Math.min(policy.baseInterval().toNanos(), MAX_LATENCIES_PER_INTERVAL * latencyNanos);
        long floorNanos = policy.minInterval().toNanos();
        intervalStartNanos = startNanos;
        intervalNanos = Math.clamp(
                Math.max(nodeIntervalNanos, storeIntervalNanos),
                floorNanos,
                policy.maxInterval().toNanos());
    }

    /** Records the time from a write to its commit. The sample is capped, so that an outage is soon forgotten. */
    void recordLatency(long sampleNanos) {
        long maxSampleNanos = policy.maxInterval().toNanos();
        latencyNanos += (Math.min(sampleNanos, maxSampleNanos) - latencyNanos) / SMOOTHING_SAMPLES;
    }
}
