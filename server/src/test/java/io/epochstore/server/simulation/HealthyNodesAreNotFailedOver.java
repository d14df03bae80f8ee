package io.epochstore.server.simulation;

import io.epochstore.server.simulation.History.Failover;

/** Under a single fault, only a node that the fault impairs loses its live state, or a container without a handoff. */
final class HealthyNodesAreNotFailedOver implements Invariant {
    @Override
    public void checkHistory(History history) {
        history.findSingleFault().ifPresent(fault -> {
            for (Failover failover : history.getEvents(Failover.class)) {
                require(fault.faultyHosts().contains(failover.host()), "%s caused %s", fault, failover);
            }
        });
    }
}
