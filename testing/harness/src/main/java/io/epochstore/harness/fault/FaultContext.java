package io.epochstore.harness.fault;

import io.epochstore.client.AdminClient;
import io.epochstore.harness.admin.ClusterMonitor;
import io.epochstore.harness.store.Emulators;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import io.epochstore.harness.workload.Fault;
import io.epochstore.harness.workload.Workload;

/**
 * What fault injection acts on.
 *
 * @param window the measured load; no fault starts or stays active after it
 */
public record FaultContext(
        Workload workload, Interval window, AdminClient admin, ClusterMonitor monitor, Emulators emulators) {
    boolean isWindowOver() {
        return RunClock.readMicros() >= window.endMicros();
    }

    /** Sleeps for the duration of {@code fault}, but not beyond the window. */
    void sleepForDuration(Fault fault) throws InterruptedException {
        sleepUntil(RunClock.readMicros() + RunClock.toMicros(fault.durationSeconds()));
    }

    /** Sleeps until step {@code index} of a fault that is spread over its duration; returns false after the window. */
    boolean awaitStep(Fault fault, int index) throws InterruptedException {
        long stepMicros =
                window.resolveTime(fault.atSeconds() + fault.durationSeconds() * index / fault.countTargets());
        sleepUntil(stepMicros);
        return window.contains(stepMicros) && !isWindowOver();
    }

    private void sleepUntil(long timeMicros) throws InterruptedException {
        RunClock.sleepUntil(Math.min(timeMicros, window.endMicros()));
    }
}
