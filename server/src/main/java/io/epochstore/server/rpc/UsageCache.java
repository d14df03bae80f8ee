package io.epochstore.server.rpc;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.protocol.v1.ContainerUsage;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.RequestException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** The latest totals of this node's containers. A measurement reads every extent row, so it runs only on demand. Thread-safe. */
final class UsageCache {
    /** The pause after a measurement of all containers, in multiples of its duration. */
    private static final int PAUSE_FACTOR = 20;

    private final Clock clock;
    private final Scheduler scheduler;
    private final IntFunction<RemovalStore> getRemovals;
    private final Map<Integer, Measurement> measurements = new ConcurrentHashMap<>();
    private CompletableFuture<Void> task = CompletableFuture.completedFuture(null);
    private volatile long nextRefreshNanos;

    private record Measurement(RemovalStore.Usage usage, long startNanos) {}

    UsageCache(Clock clock, Scheduler scheduler, IntFunction<RemovalStore> getRemovals) {
        this.clock = clock;
        this.scheduler = scheduler;
        this.getRemovals = getRemovals;
        nextRefreshNanos = clock.nanoTime();
    }

    Optional<ContainerUsage> findUsage(int containerId) {
        return Optional.ofNullable(measurements.get(containerId))
                .map(measurement -> ContainerUsage.newBuilder()
                        .setSegmentCount(measurement.usage().segmentCount())
                        .setRetainedBytes(measurement.usage().retainedBytes())
                        .setStoredBytes(measurement.usage().storedBytes())
                        .setAgeMillis(TimeUnit.NANOSECONDS.toMillis(clock.nanoTime() - measurement.startNanos()))
                        .build());
    }

    /** Starts to measure {@code containerIds}, one at a time. During the pause, it measures only those without a result. Does not block. */
    synchronized void startRefresh(List<Integer> containerIds) {
        measurements.keySet().retainAll(containerIds);
        if (!task.isDone()) {
            return;
        }
        long startNanos = clock.nanoTime();
        boolean isDue = startNanos - nextRefreshNanos >= 0;
        task = scheduler.forkAction("measure-usage", () -> {
            containerIds.stream()
                    .filter(containerId -> isDue || !measurements.containsKey(containerId))
                    .forEach(this::measureContainer);
            if (isDue) {
                long endNanos = clock.nanoTime();
                nextRefreshNanos = endNanos + PAUSE_FACTOR * (endNanos - startNanos);
            }
        });
    }

    private void measureContainer(int containerId) {
        long startNanos = clock.nanoTime();
        var total = new RemovalStore.Usage("", 0, 0, 0, 0);
        try {
            long cursor = 0;
            do {
                RemovalStore.Page<RemovalStore.Usage> page =
                        scheduler.await(getRemovals.apply(containerId).measureUsage("", 0, cursor));
                total = page.items().stream().reduce(total, RemovalStore.Usage::add);
                cursor = page.nextCursor();
            } while (cursor != 0);
            measurements.put(containerId, new Measurement(total, startNanos));
        } catch (ContainerException | RequestException _) {
            // The container has moved or is damaged, which the status page shows. An earlier result stays, with its
            // age.
        }
    }
}
