package io.epochstore.server.simulation;

import io.epochstore.server.simulation.History.MisconfiguredClaim;

/** A node that uses a copy of the store, or another ZooKeeper, claims no epoch while the cluster runs. */
final class MisconfiguredNodesServeNothing implements Invariant {
    @Override
    public void checkHistory(History history) {
        history.getEvents(MisconfiguredClaim.class).forEach(claim -> require(false, "%s", claim));
    }
}
