package io.epochstore.server.controller;

import java.time.Duration;
import java.util.OptionalLong;

/** A period that ends at a deadline. Not thread-safe. */
final class Timer {
    private OptionalLong deadlineNanos = OptionalLong.empty();

    /** Returns whether the timer is running or has expired. */
    boolean isStarted() {
        return deadlineNanos.isPresent();
    }

    boolean isRunning(long nowNanos) {
        return deadlineNanos.isPresent() && nowNanos - deadlineNanos.getAsLong() < 0;
    }

    /** Starts the timer if it is not started, and returns whether it has expired. */
    boolean pollExpired(Duration duration, long nowNanos) {
        if (!isStarted()) {
            extendDeadline(duration, nowNanos);
        }
        return !isRunning(nowNanos);
    }

    /** Returns true, and restarts the timer, if it is not running. */
    boolean pollInterval(Duration interval, long nowNanos) {
        boolean due = !isRunning(nowNanos);
        if (due) {
            extendDeadline(interval, nowNanos);
        }
        return due;
    }

    /** Makes the timer run for at least {@code duration}. */
    void extendDeadline(Duration duration, long nowNanos) {
        if (!isRunning(nowNanos + duration.toNanos())) {
            deadlineNanos = OptionalLong.of(nowNanos + duration.toNanos());
        }
    }

    void clear() {
        deadlineNanos = OptionalLong.empty();
    }
}
