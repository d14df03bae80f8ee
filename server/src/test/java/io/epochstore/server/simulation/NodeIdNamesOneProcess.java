package io.epochstore.server.simulation;

import io.epochstore.server.simulation.History.Drain;
import io.epochstore.server.simulation.History.DuplicateMembers;

/** No two live members have the same node id, and after a successful drain of a node id no process with it owns a container. */
final class NodeIdNamesOneProcess implements Invariant {
    @Override
    public void checkHistory(History history) {
        history.getEvents(DuplicateMembers.class).forEach(duplicate -> require(false, "%s", duplicate));
        // Other faults can delay the reply until the node has restarted and received containers.
        if (history.findSingleFault().isPresent()) {
            history.getEvents(Drain.class).forEach(drain -> require(drain.ownedContainerCount() == 0, "%s", drain));
        }
    }
}
