package io.epochstore.harness.benchmark;

import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.workload.Workload;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** How the processes of a distributed run agree on when its phases start. All methods may block. */
public interface Timetable {
    Workload workload();

    /** Returns the interval of the warmup. A process calls it once it is prepared. */
    Interval awaitWarmup() throws InterruptedException;

    /** Returns the interval of the measured load. */
    Interval awaitWindow() throws InterruptedException;

    /** Like {@link #awaitWindow}, for the controller. It returns by the start of the window, even if {@code settling} is not done. */
    Interval chooseWindow(Future<?> settling) throws InterruptedException, ExecutionException;

    /** Called by each generator when no append of {@code load} is in progress. */
    void recordDrained(Interval load) throws InterruptedException;

    /** Returns when the generators have finished {@code load}. */
    void awaitDrained(Interval load) throws InterruptedException;
}
