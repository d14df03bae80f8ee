package io.epochstore.server.metrics;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochstore.core.api.ContainerStatus.TakeoverCost;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.runtime.Clock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.TimeWindowMax;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The latencies and errors of a node's requests and takeovers. Thread-safe. */
public final class NodeMetrics {
    private final Clock clock;
    private final Timer appends;
    private final TimeWindowMax recentMaxAppend;
    private final Timer reads;
    private final Timer plannedTakeovers;
    private final Timer unplannedTakeovers;
    private final Map<TakeoverPhase, Timer> phases;
    private final Map<ErrorReason, Counter> errors;

    private enum TakeoverPhase {
        PREFETCH,
        HANDOFF,
        SEARCH,
        SEAL,
        CLAIM
    }

    /** Registers every series at 0, because Prometheus computes no increase from the first sample of a series. */
    public NodeMetrics(MeterRegistry registry, Clock clock) {
        this.clock = clock;
        recentMaxAppend = new TimeWindowMax(registry.config().clock(), 1_000, 3);
        appends = Meters.buildTimer(
                        "epochstore.append.duration", "From the arrival of a batch of appends to its results")
                .register(registry);
        reads = Meters.buildTimer("epochstore.read.duration", "From the start of a range read to its first bytes")
                .register(registry);
        var takeovers = Meters.buildTimer("epochstore.takeover.duration", "From assignment to serving")
                .withRegistry(registry);
        plannedTakeovers = takeovers.withTag("planned", "true");
        unplannedTakeovers = takeovers.withTag("planned", "false");
        phases = Maps.toMap(
                EnumSet.allOf(TakeoverPhase.class),
                phase -> Meters.buildTimer("epochstore.takeover.phase.duration", "The phases of completed takeovers")
                        .tag("phase", Meters.toLabel(phase))
                        .register(registry));
        errors = Maps.toMap(
                EnumSet.allOf(ErrorReason.class),
                reason -> Counter.builder("epochstore.request.errors")
                        .description("Errors that containers returned to clients")
                        .tag("reason", reason.name())
                        .register(registry));
    }

    /** Returns the {@code startNanos} of a request that starts now. */
    public long getNanoTime() {
        return clock.nanoTime();
    }

    /** Records the appends of one request to one container, which arrived at {@code startNanos}. */
    public void recordAppendBatch(long startNanos) {
        long latencyNanos = clock.nanoTime() - startNanos;
        appends.record(latencyNanos, TimeUnit.NANOSECONDS);
        recentMaxAppend.record((double) latencyNanos, TimeUnit.NANOSECONDS);
    }

    /** Returns the latency of the slowest append that completed in the last two to three seconds, or 0. */
    public long getRecentMaxAppendMillis() {
        return (long) recentMaxAppend.poll(TimeUnit.MILLISECONDS);
    }

    /** Records the first bytes of a range read that began at {@code startNanos}. */
    public void recordRead(long startNanos) {
        reads.record(clock.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
    }

    public void recordError(ErrorReason reason) {
        requireNonNull(errors.get(reason)).increment();
    }

    /** Records the phases that precede a planned takeover. Both arguments are measured from the assignment. */
    public void recordHandoff(Duration untilPrefetched, Duration untilSealed) {
        recordPhase(TakeoverPhase.PREFETCH, untilPrefetched);
        recordPhase(TakeoverPhase.HANDOFF, untilSealed.minus(untilPrefetched));
    }

    public void recordTakeover(boolean planned, Duration duration, TakeoverCost cost) {
        (planned ? plannedTakeovers : unplannedTakeovers).record(duration);
        recordPhase(
                TakeoverPhase.SEARCH, cost.duration().minus(cost.sealDuration()).minus(cost.claimDuration()));
        recordPhase(TakeoverPhase.SEAL, cost.sealDuration());
        recordPhase(TakeoverPhase.CLAIM, cost.claimDuration());
    }

    private void recordPhase(TakeoverPhase phase, Duration duration) {
        requireNonNull(phases.get(phase)).record(duration);
    }
}
