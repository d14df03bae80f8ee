package io.epochstore.core.simulation;

/** The faults and container moves of one run. */
interface FaultSchedule {
    /** The longest that a pause lasts, or that a request waits for its execution. */
    int MAX_FAULT_MILLIS = 30_000;

    /** Blocks while it injects faults. Some last for up to {@link #MAX_FAULT_MILLIS} after it returns. */
    void injectFaults(RunContext run);
}
