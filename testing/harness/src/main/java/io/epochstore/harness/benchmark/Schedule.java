package io.epochstore.harness.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Workload;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A timetable for processes that never communicate. It is equal in all processes of the run.
 *
 * @param gapSeconds the time between the warmup and the load, in which the warmup's data is settled
 */
public record Schedule(Workload workload, StartTime startTime, double gapSeconds) implements Timetable {
    /** The time that the generators get to finish their last appends before settling starts. */
    private static final double DRAIN_SECONDS = 5;

    /** Blocks until the start time is known. A process may join during the warmup, which is not measured. */
    @Override
    public Interval awaitWarmup() throws InterruptedException {
        Interval warmup = readWarmup();
        long lateMillis = (RunClock.readMicros() - warmup.endMicros()) / 1000;
        checkArgument(
                lateMillis <= 0, "this process is %s ms behind the schedule; choose a later start time", lateMillis);
        return warmup;
    }

    @Override
    public Interval awaitWindow() throws InterruptedException {
        return Interval.ofSeconds(readWarmup().extendBy(gapSeconds).endMicros(), workload.durationSeconds());
    }

    @Override
    public Interval chooseWindow(Future<?> settling) throws InterruptedException, ExecutionException {
        Interval window = awaitWindow();
        try {
            settling.get(window.startMicros() - RunClock.readMicros(), TimeUnit.MICROSECONDS);
        } catch (TimeoutException _) {
            // The generators start regardless.
        }
        return window;
    }

    @Override
    public void recordDrained(Interval load) {}

    @Override
    public void awaitDrained(Interval load) throws InterruptedException {
        RunClock.sleepUntil(load.extendBy(DRAIN_SECONDS).endMicros());
    }

    private Interval readWarmup() throws InterruptedException {
        return Interval.ofSeconds(startTime.awaitInstant().toEpochMilli() * 1000, workload.warmupSeconds());
    }
}
