package io.epochstore.server.host;

import com.google.common.collect.EvictingQueue;
import io.epochstore.protocol.v1.peer.CommitSummary;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Queue;

/**
 * Summarizes the commits of a node's last ticks. A tick's delay is the median of its active containers, so a slow bucket or the
 * backlog of a few new containers does not raise it, but a saturated link or processor does. Not thread-safe.
 */
public final class CommitMeter {
    /** With ticks of 200 ms, a node whose queue grows is reported after 1.4 s. A pause of the process is only one tick. */
    private static final int WINDOW_TICK_COUNT = 7;

    private final Queue<Tick> ticks = EvictingQueue.create(WINDOW_TICK_COUNT);
    private long lastTickNanos;

    /** What one container has done in a tick, in which it has committed or waited for {@code delayMillis}. */
    public record Sample(long delayMillis, long loadBytes, boolean committed) {}

    private record Tick(long delayMillis, long loadBytes, boolean committed, long durationNanos) {}

    public CommitMeter(long nowNanos) {
        lastTickNanos = nowNanos;
    }

    /** Records the {@code samples} of the active containers. A tick without any ends a sustained delay. */
    public void recordTick(List<Sample> samples, long nowNanos) {
        long[] delaysMillis =
                samples.stream().mapToLong(Sample::delayMillis).sorted().toArray();
        ticks.add(new Tick(
                samples.isEmpty() ? -1 : delaysMillis[(delaysMillis.length - 1) / 2],
                samples.stream().mapToLong(Sample::loadBytes).sum(),
                samples.stream().anyMatch(Sample::committed),
                nowNanos - lastTickNanos));
        lastTickNanos = nowNanos;
    }

    public CommitSummary summarizeTicks() {
        LongSummaryStatistics delays =
                ticks.stream().mapToLong(Tick::delayMillis).summaryStatistics();
        long loadBytes = ticks.stream().mapToLong(Tick::loadBytes).sum();
        long durationMillis = Duration.ofNanos(
                        ticks.stream().mapToLong(Tick::durationNanos).sum())
                .toMillis();
        if (ticks.size() < WINDOW_TICK_COUNT || delays.getMax() < 0) {
            return CommitSummary.getDefaultInstance();
        }
        return CommitSummary.newBuilder()
                .setSustainedDelayMillis(Math.max(0, delays.getMin()))
                .setPeakDelayMillis(Math.max(1, delays.getMax()))
                .setThroughputBytesPerSecond(
                        ticks.stream().anyMatch(Tick::committed) ? loadBytes * 1000 / Math.max(1, durationMillis) : 0)
                .build();
    }
}
