package io.epochstore.server.health;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import io.epochstore.protocol.v1.peer.ProbeResult;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Queue;

/** Summarizes how late the node's periodic timer fires, which shows CPU steal, throttling, swapping and garbage collection. */
final class SchedulingProbe {
    /** A move cannot shorten a pause that has ended, and a busy host often causes two. So a delay counts only from the third. */
    private static final int SUSTAINED_PAUSE_COUNT = 3;

    private static final int RECENT_SAMPLE_COUNT = 10;
    private static final int BASELINE_SAMPLE_COUNT = 150;

    private final Queue<Long> recentDelaysMillis = EvictingQueue.create(RECENT_SAMPLE_COUNT);
    private final Queue<Long> baselineDelaysMillis = EvictingQueue.create(BASELINE_SAMPLE_COUNT);

    /** Returns the result of the recent samples, including {@code delay}. Not thread-safe. */
    ProbeResult addSample(Duration delay) {
        long delayMillis = Math.max(0, delay.toMillis());
        recentDelaysMillis.add(delayMillis);
        baselineDelaysMillis.add(delayMillis);
        return ProbeResult.newBuilder()
                .setKind(ProbeResult.Kind.SCHEDULING)
                .setPeakMillis(Collections.max(recentDelaysMillis))
                .setSustainedMillis(getSustainedMillis(recentDelaysMillis))
                .setBaselineMillis(getSustainedMillis(baselineDelaysMillis))
                .build();
    }

    private static long getSustainedMillis(Queue<Long> delaysMillis) {
        return delaysMillis.size() < SUSTAINED_PAUSE_COUNT
                ? 0
                : delaysMillis.stream()
                        .collect(Comparators.greatest(SUSTAINED_PAUSE_COUNT, Comparator.<Long>naturalOrder()))
                        .getLast();
    }
}
