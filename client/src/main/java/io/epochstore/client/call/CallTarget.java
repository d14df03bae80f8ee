package io.epochstore.client.call;

import org.jspecify.annotations.Nullable;

/**
 * Where a call is sent.
 *
 * @param forwardedNodeId the node to which the receiver forwards the call, or null if the receiver serves it
 */
public record CallTarget(Connection connection, @Nullable String forwardedNodeId) {
    public static CallTarget ofNode(String address, int connectionIndex) {
        return new CallTarget(new Connection(address, connectionIndex), null);
    }
}
