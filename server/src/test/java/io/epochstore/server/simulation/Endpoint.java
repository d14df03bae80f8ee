package io.epochstore.server.simulation;

import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedProcess;

/** One process on a {@link SimulatedNetwork}. A host runs at most one process at a time. */
record Endpoint(String host, SimulatedProcess process) {
    Environment getEnvironment() {
        return process.getEnvironment();
    }

    Scheduler getScheduler() {
        return getEnvironment().scheduler();
    }
}
