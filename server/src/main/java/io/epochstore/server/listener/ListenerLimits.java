package io.epochstore.server.listener;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.container.MemorySettings;

/**
 * The limits of a node's gRPC listener.
 *
 * @param maxConnections a further connection is closed before its TLS handshake
 * @param maxStreamsPerConnection the concurrent calls of one connection; HTTP/2 makes a client queue further ones
 * @param poolBytes the direct memory of the node
 * @param heapBytes the heap of the node
 */
public record ListenerLimits(int maxConnections, int maxStreamsPerConnection, long poolBytes, long heapBytes) {
    public static final ListenerLimits DEFAULT = new ListenerLimits(10_000, 4096);

    public ListenerLimits {
        checkArgument(
                maxConnections > 0 && maxStreamsPerConnection > 0,
                "maxConnections %s and maxStreamsPerConnection %s must be positive",
                maxConnections,
                maxStreamsPerConnection);
    }

    /** Creates limits for the default memory sizes. */
    public ListenerLimits(int maxConnections, int maxStreamsPerConnection) {
        this(
                maxConnections,
                maxStreamsPerConnection,
                MemorySettings.DEFAULT_POOL_BYTES,
                MemorySettings.DEFAULT_HEAP_BYTES);
    }
}
