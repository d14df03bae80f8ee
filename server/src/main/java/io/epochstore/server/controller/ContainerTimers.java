package io.epochstore.server.controller;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Measures, for each container, whether a condition has held for a fixed duration. Not thread-safe. */
final class ContainerTimers {
    private final Duration duration;
    private final Map<Integer, Long> startNanos = new HashMap<>();

    ContainerTimers(Duration duration) {
        this.duration = duration;
    }

    /** Starts the timer of {@code containerId} if it is not started, and returns whether it has expired. */
    boolean pollExpired(int containerId, long nowNanos) {
        startNanos.putIfAbsent(containerId, nowNanos);
        return !isRunning(containerId, nowNanos);
    }

    boolean isRunning(int containerId, long nowNanos) {
        Long start = startNanos.get(containerId);
        return start != null && nowNanos - start < duration.toNanos();
    }

    void restart(int containerId, long nowNanos) {
        startNanos.put(containerId, nowNanos);
    }

    void clear(int containerId) {
        startNanos.remove(containerId);
    }
}
