package io.epochstore.harness.fault;

import io.epochstore.protocol.v1.GetClusterStatusResponse;

/** After its fault, a node accepts containers only once the controller has admitted it, which other faults can delay. */
final class NodeAdmission {
    /** Counts from the end of the latest fault of any node, ZooKeeper or the store. */
    static final long TIMEOUT_MICROS = 5_000_000;

    /** Counts from the end of the node's own fault, so that a series of other faults cannot extend it. */
    static final long MAX_DELAY_MICROS = 30_000_000;

    private NodeAdmission() {}

    /**
     * Returns whether {@code topology} lacks a process of {@code nodeId} that accepts containers, within both limits. After
     * either, moves to the node are requested, and their failures count.
     */
    static boolean isPending(
            GetClusterStatusResponse topology, String nodeId, long microsSinceOwnFault, long microsSinceClusterFault) {
        return microsSinceOwnFault < MAX_DELAY_MICROS
                && microsSinceClusterFault < TIMEOUT_MICROS
                && topology.getNodesList().stream()
                        .noneMatch(node -> node.getNodeId().equals(nodeId) && !node.getDraining());
    }
}
