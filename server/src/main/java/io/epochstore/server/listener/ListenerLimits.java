package io.epochstore.server.listener;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The limits of a node's gRPC listener.
 *
 * @param maxConnections a further connection is closed before its TLS handshake
 * @param maxStreamsPerConnection the concurrent calls of one connection; HTTP/2 makes a client queue further ones
 */
public record ListenerLimits(int maxConnections, int maxStreamsPerConnection) {
    public static final ListenerLimits DEFAULT = new ListenerLimits(10_000, 4096);

    public ListenerLimits {
        checkArgument(
                maxConnections > 0 && maxStreamsPerConnection > 0,
                "maxConnections %s and maxStreamsPerConnection %s must be positive",
                maxConnections,
                maxStreamsPerConnection);
    }
}
