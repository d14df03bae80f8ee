package io.epochstore.server.controller;

import java.time.Duration;
import java.util.OptionalLong;

/** Measures whether an event is more recent than a fixed duration. Not thread-safe. */
final class Timer {
    private final Duration duration;
    private OptionalLong startNanos = OptionalLong.empty();

    Timer(Duration duration) {
        this.duration = duration;
    }

    /** Returns whether the timer is running or has expired. */
    boolean isStarted() {
        return startNanos.isPresent();
    }

    boolean isRunning(long nowNanos) {
        return startNanos.isPresent() && nowNanos - startNanos.getAsLong() < duration.toNanos();
    }

    /** Starts the timer if it is not started, and returns whether it has expired. */
    boolean pollExpired(long nowNanos) {
        if (!isStarted()) {
            restart(nowNanos);
        }
        return !isRunning(nowNanos);
    }

    void restart(long nowNanos) {
        startNanos = OptionalLong.of(nowNanos);
    }

    void clear() {
        startNanos = OptionalLong.empty();
    }
}
