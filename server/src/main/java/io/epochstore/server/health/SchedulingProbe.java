package io.epochstore.server.health;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/** Measures how late an idle task wakes up, which shows CPU steal, throttling, swapping and garbage collection. */
final class SchedulingProbe implements Probe {
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final int SAMPLE_COUNT = 20;

    private final Environment environment;
    private final Queue<Long> delaysMillis = EvictingQueue.create(SAMPLE_COUNT);

    /** Creates a probe on {@code environment}, whose threads must not serve requests. */
    SchedulingProbe(Environment environment) {
        this.environment = environment;
        delaysMillis.add(0L);
    }

    /** The sustained delay is the second longest, because a move cannot shorten a single pause that has ended. */
    @Override
    public Optional<ProbeResult> measureNextSample() {
        long dueNanos = environment.clock().nanoTime() + INTERVAL.toNanos();
        environment.scheduler().sleep(INTERVAL);
        delaysMillis.add(Math.max(
                0, Duration.ofNanos(environment.clock().nanoTime() - dueNanos).toMillis()));
        List<Long> longestMillis = delaysMillis.stream().collect(Comparators.greatest(2, Comparator.naturalOrder()));
        return Optional.of(ProbeResult.newBuilder()
                .setKind(ProbeResult.Kind.SCHEDULING)
                .setPeakMillis(longestMillis.getFirst())
                .setSustainedMillis(longestMillis.getLast())
                .build());
    }
}
