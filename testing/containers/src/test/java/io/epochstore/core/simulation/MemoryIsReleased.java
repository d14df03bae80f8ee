package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.NodeStopped;

/** A node whose containers have closed holds no buffer, no store request and none of its append or takeover budget. */
final class MemoryIsReleased implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (NodeStopped node : history.getEvents(NodeStopped.class)) {
            require(node.liveBufferCount() == 0 && node.chargedBytes() == 0, "memory is leaked: %s", node);
            require(node.storeRequestCount() == 0, "store requests are leaked: %s", node);
        }
    }
}
