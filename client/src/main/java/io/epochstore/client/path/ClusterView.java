package io.epochstore.client.path;

import io.epochstore.protocol.v1.ErrorDetail;
import java.util.List;
import java.util.Optional;

/** What an {@link OwnerPath} needs to know of the cluster. Confined to the event loop. */
public interface ClusterView {
    /** Returns the id of the node at {@code address}, if a route leads there. */
    Optional<String> findNodeId(String address);

    /** Returns the addresses of the nodes that currently send routing updates. */
    List<String> getResponsiveAddresses();

    /** Returns the addresses of all nodes, as of the last routing update. */
    List<String> getLiveAddresses();

    /** Returns whether each live node other than that at {@code address}, if any, refuses the client's credentials. */
    boolean isDeniedByAllExcept(String address);

    /** Returns a refusal of the credentials if at least two nodes refuse them, and no live node is reachable and accepts them. */
    Optional<ErrorDetail> findClusterDenial();

    /** Restores the serving route of each container that the node at {@code address} has yet to claim. */
    void abandonTentativeRoutes(String address);
}
