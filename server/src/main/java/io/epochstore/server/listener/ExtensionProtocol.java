package io.epochstore.server.listener;

import io.netty.channel.ChannelHandler;

/**
 * A third protocol on a node's port. It gets the TLS connections that negotiate no application protocol, and the plaintext ones
 * that start with the byte 0 or 1, as a big-endian length below 32 MiB does. Thread-safe.
 */
public interface ExtensionProtocol extends AutoCloseable {
    /** Returns the last handler of the connection's pipeline. Called on its event loop. */
    ChannelHandler createHandler(ExtensionConnection connection);

    /** Called after the listener has closed. */
    @Override
    void close();
}
