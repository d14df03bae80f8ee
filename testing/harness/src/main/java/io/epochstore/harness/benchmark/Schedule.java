package io.epochstore.harness.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Workload;

/**
 * When the phases of a distributed run start. It is equal in all processes of the run.
 *
 * @param gapSeconds the time between the warmup and the load, in which the warmup's data is settled
 */
public record Schedule(Workload workload, StartTime startTime, double gapSeconds) {
    /** The wall-clock intervals of the warmup and of the measured load. */
    record Intervals(Interval warmup, Interval window) {}

    /** Blocks until the start time is known. A process may join during the warmup, which is not measured. */
    Intervals awaitIntervals() throws InterruptedException {
        Interval warmup = Interval.ofSeconds(startTime.awaitInstant().toEpochMilli() * 1000, workload.warmupSeconds());
        checkNotAfter(warmup.endMicros(), "choose a later start time");
        return new Intervals(
                warmup, Interval.ofSeconds(warmup.extendBy(gapSeconds).endMicros(), workload.durationSeconds()));
    }

    static void checkNotAfter(long deadlineMicros, String advice) {
        long lateMillis = (RunClock.readMicros() - deadlineMicros) / 1000;
        checkArgument(lateMillis <= 0, "this process is %s ms behind the schedule; %s", lateMillis, advice);
    }
}
