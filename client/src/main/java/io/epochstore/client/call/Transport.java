package io.epochstore.client.call;

import io.epochstore.client.frame.NodeSocket;
import io.epochstore.client.loop.LoopHost;
import io.grpc.Channel;
import java.util.Optional;
import java.util.Set;

/** The connections of one client, and the host of its event loop. */
public interface Transport extends LoopHost {
    /** May run {@code action}, on any thread, once {@code object} has become unreachable. Thread-safe. */
    default void registerCleanup(Object object, Runnable action) {}

    /**
     * Returns a channel to the node at the {@code host:port} in {@code address}. Calls with different values of
     * {@code connectionIndex} may overtake each other. Called on the event loop, for each call.
     */
    Channel getChannel(String address, int connectionIndex);

    /** Returns an unconnected socket for the frame transport, or empty if calls to {@code address} need gRPC. */
    default Optional<NodeSocket> createSocket(String address) {
        return Optional.empty();
    }

    /** Closes one channel at once and fails its calls. The next {@link #getChannel} connects again. */
    default void resetChannel(String address, int connectionIndex) {}

    /** Closes the channels to all nodes except those at {@code addresses}, once their calls have ended. */
    default void retainChannels(Set<String> addresses) {}

    /** Closes all channels. Tasks and callbacks must still run afterwards, because they fail later requests. */
    default void close() {}
}
