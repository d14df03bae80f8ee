package io.epochstore.client;

import io.epochstore.client.frame.NodeSocket;
import io.epochstore.client.loop.LoopHost;
import io.epochstore.client.loop.ScheduledTask;
import io.grpc.Channel;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/**
 * Every source of nondeterminism in one client: its network, clock, threads and randomness. Applications do not need
 * it. A simulator passes its own to {@link EpochstoreClient#connectAsync}.
 */
public interface NodeTransport extends LoopHost {
    @Override
    Timer schedule(Duration delay, Runnable task);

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

    /** The result of {@link #schedule}. */
    interface Timer extends ScheduledTask {
        /** A timer without a task. */
        Timer NONE = () -> {};
    }
}
