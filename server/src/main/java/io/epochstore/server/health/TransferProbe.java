package io.epochstore.server.health;

import com.google.common.collect.EvictingQueue;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Times a transfer every {@link #INTERVAL}, and every {@link #TIMEOUT} until a slow one is sustained. The sustained latency is the
 * lowest of the last samples. They span more than one interval, so every member has sampled a shared fault before any member
 * reports it as sustained.
 */
final class TransferProbe {
    static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** The sample of a transfer that fails or exceeds {@link #TIMEOUT}. */
    static final Duration FAILURE_LATENCY = Duration.ofSeconds(10);

    private static final Duration INTERVAL = Duration.ofSeconds(5);
    private static final int SUSTAINED_SAMPLE_COUNT = 4;

    private final ProbeResult.Kind kind;
    private final Transfer transfer;
    private final Environment environment;
    private final Queue<Long> latenciesMillis = EvictingQueue.create(SUSTAINED_SAMPLE_COUNT);
    private Duration nextDelay = INTERVAL;

    interface Transfer {
        /** Blocks for one transfer, and returns its latency, or empty if it has no destination. */
        Optional<Duration> measureLatency();
    }

    TransferProbe(ProbeResult.Kind kind, Transfer transfer, Environment environment) {
        this.kind = kind;
        this.transfer = transfer;
        this.environment = environment;
        clearSamples();
    }

    /** Blocks for up to {@code timeout}, and returns the time until {@code operation} succeeds, or {@link #FAILURE_LATENCY}. */
    static Duration awaitSuccess(CompletableFuture<?> operation, Duration timeout, Environment environment) {
        long startNanos = environment.clock().nanoTime();
        return environment.scheduler().awaitCompletion(operation, timeout) && !operation.isCompletedExceptionally()
                ? Duration.ofNanos(environment.clock().nanoTime() - startNanos)
                : FAILURE_LATENCY;
    }

    /** Blocks until the next sample is due and complete. Returns the result of the recent samples, or empty if there is none. */
    Optional<ProbeResult> measureNextSample() {
        environment.scheduler().sleep(nextDelay);
        long startNanos = environment.clock().nanoTime();
        Optional<Duration> latency = transfer.measureLatency();
        long elapsedNanos = environment.clock().nanoTime() - startNanos;
        nextDelay = INTERVAL;
        if (latency.isEmpty()) {
            clearSamples();
            return Optional.empty();
        }
        ProbeResult result = addSample(latency.get());
        // Once the result is slow, frequent samples would only load a link that is already limited.
        if (latency.get().compareTo(ProbeComparison.TRANSFER_TOLERANCE) > 0
                && !ProbeComparison.exceedsTolerance(result)) {
            nextDelay = Duration.ofNanos(Math.max(0, TIMEOUT.toNanos() - elapsedNanos));
        }
        return Optional.of(result);
    }

    private ProbeResult addSample(Duration latency) {
        long previousMillis = List.copyOf(latenciesMillis).getLast();
        latenciesMillis.add(latency.toMillis());
        return ProbeResult.newBuilder()
                .setKind(kind)
                .setPeakMillis(Math.max(previousMillis, latency.toMillis()))
                .setSustainedMillis(Collections.min(latenciesMillis))
                .build();
    }

    /** The zero keeps the sustained latency low until the window is full. */
    private void clearSamples() {
        latenciesMillis.clear();
        latenciesMillis.add(0L);
    }
}
