package io.epochstore.runtime.eventloop;

import java.time.Duration;

/**
 * The exponentially weighted fraction of time in which one thread is busy.
 *
 * <p>Only that thread records. Any thread may read, and a read includes the period in progress: a blocked thread
 * approaches 1 and a sleeping one 0, although neither records anything.
 */
final class UtilizationMeter {
    static final Duration TIME_CONSTANT = Duration.ofMillis(40);

    private volatile Period current;

    private record Period(long startNanos, double initialUtilization, long initialBusyNanos, boolean busy) {}

    UtilizationMeter(long nowNanos) {
        this.current = new Period(nowNanos, 0, 0, false);
    }

    /** Records that the thread has been {@code busy}, or else idle, since {@code startNanos}. */
    void startPeriod(long startNanos, boolean busy) {
        current = new Period(startNanos, getUtilization(startNanos), getBusyNanos(startNanos), busy);
    }

    /** Returns a value from 0 to 1. */
    double getUtilization(long nowNanos) {
        Period period = current;
        double limit = period.busy ? 1 : 0;
        double elapsedNanos = Math.max(0.0, (double) (nowNanos - period.startNanos));
        return limit + (period.initialUtilization - limit) * Math.exp(-elapsedNanos / TIME_CONSTANT.toNanos());
    }

    /** Returns the total busy time. */
    long getBusyNanos(long nowNanos) {
        Period period = current;
        return period.initialBusyNanos + (period.busy ? Math.max(0, nowNanos - period.startNanos) : 0);
    }
}
