package io.epochstore.server.host;

import com.google.common.collect.EvictingQueue;
import io.epochstore.protocol.v1.peer.CommitSummary;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Queue;

/**
 * Summarizes the commits of a node's last ticks. A tick's delay is the median of its active containers, so a slow bucket does not
 * raise it, but a saturated link or processor does. Not thread-safe.
 */
public final class CommitMeter {
    /** With ticks of 200 ms, a node whose queue grows is reported after 1.4 s. A pause of the process is only one tick. */
    private static final int WINDOW_TICK_COUNT = 7;

    /** The period of checkpoints, so that the means of all nodes include the same work. */
    private static final int SMOOTHING_TICK_COUNT = 75;

    /** A younger container's delay is that of its clients' backlog. */
    private static final int BACKLOG_TICK_COUNT = 15;

    /** A younger container still reads its inherited log and serves the catch-ups of its subscribers, which delays the others. */
    private static final int CATCH_UP_TICK_COUNT = 75;

    /** Clients abandon older requests, so a longer fault leaves no larger backlog. */
    private static final long MAX_SMOOTHED_DELAY_MILLIS = 30_000;

    /** Bounds what a tick adds to the mean beyond the sustained delay, since a move cannot shorten a pause that has ended. */
    private static final long MAX_SPIKE_MILLIS = 500;

    /** An append waits about this often for a thread to be scheduled, beyond what the delay of the median container shows. */
    private static final int WAKE_UP_COUNT = 6;

    private static final long NO_DELAY = -1;

    private final Queue<Tick> ticks = EvictingQueue.create(WINDOW_TICK_COUNT);
    private boolean catchingUp;
    private double meanDelayMillis;
    private long lastTickNanos;

    /**
     * What one container has done in a tick, in which it has committed or waited for {@code delayMillis}.
     *
     * @param ageTicks for how long it has served
     */
    public record Sample(long delayMillis, long loadBytes, boolean committed, long ageTicks) {}

    private record Tick(long delayMillis, long loadBytes, boolean committed, long durationNanos) {}

    public CommitMeter(long nowNanos) {
        lastTickNanos = nowNanos;
    }

    /**
     * Records the {@code samples} of the active containers. A tick without any ends a sustained delay.
     *
     * @param schedulingDelay by how much the tick is late. It shows a shortage of CPU time, which hardly lengthens a PUT
     */
    public void recordTick(List<Sample> samples, Duration schedulingDelay, long nowNanos) {
        long[] delaysMillis = samples.stream()
                .filter(sample -> sample.ageTicks() > BACKLOG_TICK_COUNT)
                .mapToLong(Sample::delayMillis)
                .sorted()
                .toArray();
        long delayMillis = delaysMillis.length == 0 ? NO_DELAY : delaysMillis[(delaysMillis.length - 1) / 2];
        var tick = new Tick(
                delayMillis,
                samples.stream().mapToLong(Sample::loadBytes).sum(),
                samples.stream().anyMatch(Sample::committed),
                nowNanos - lastTickNanos);
        ticks.add(tick);
        if (!samples.isEmpty()) {
            catchingUp = 5
                            * samples.stream()
                                    .filter(sample -> sample.ageTicks() <= CATCH_UP_TICK_COUNT)
                                    .count()
                    > samples.size();
        }
        lastTickNanos = nowNanos;
        LongSummaryStatistics delays = summarizeDelays();
        if (delayMillis != NO_DELAY || delays.getMax() == NO_DELAY) {
            long totalMillis = Math.max(0, delayMillis) + WAKE_UP_COUNT * schedulingDelay.toMillis();
            long maxMillis = Math.min(MAX_SMOOTHED_DELAY_MILLIS, delays.getMin() + MAX_SPIKE_MILLIS);
            meanDelayMillis +=
                    ((double) Math.clamp(totalMillis, 0, maxMillis) - meanDelayMillis) / SMOOTHING_TICK_COUNT;
        }
    }

    public CommitSummary summarizeTicks() {
        LongSummaryStatistics delays = summarizeDelays();
        if (ticks.size() < WINDOW_TICK_COUNT || delays.getMax() == NO_DELAY) {
            return CommitSummary.newBuilder()
                    .setMeanDelayMillis(Math.round(meanDelayMillis))
                    .setCatchingUp(catchingUp && ticks.stream().anyMatch(Tick::committed))
                    .build();
        }
        long loadBytes = ticks.stream().anyMatch(Tick::committed)
                ? ticks.stream().mapToLong(Tick::loadBytes).sum()
                : 0;
        Duration duration =
                Duration.ofNanos(ticks.stream().mapToLong(Tick::durationNanos).sum());
        return CommitSummary.newBuilder()
                .setSustainedDelayMillis(Math.max(0, delays.getMin()))
                .setPeakDelayMillis(Math.max(1, delays.getMax()))
                .setCatchingUp(catchingUp)
                .setMeanDelayMillis(Math.round(meanDelayMillis))
                .setThroughputBytesPerSecond(loadBytes * 1000 / Math.max(1, duration.toMillis()))
                .build();
    }

    private LongSummaryStatistics summarizeDelays() {
        return ticks.stream().mapToLong(Tick::delayMillis).summaryStatistics();
    }
}
