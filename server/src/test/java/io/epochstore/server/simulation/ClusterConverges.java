package io.epochstore.server.simulation;

import io.epochstore.server.simulation.History.ConvergenceTimeout;

/** After the faults, the controller and the owner of every container are running processes, and no handoff is pending. */
final class ClusterConverges implements Invariant {
    @Override
    public void checkHistory(History history) {
        history.getEvents(ConvergenceTimeout.class)
                .forEach(timeout -> require(false, "the last assignment has %s", timeout.assignment()));
    }
}
