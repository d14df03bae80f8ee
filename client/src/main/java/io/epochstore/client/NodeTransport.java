package io.epochstore.client;

import io.epochstore.client.frame.NodeSocket;
import io.grpc.Channel;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;

/**
 * Every source of nondeterminism in one client: its network, clock, threads and randomness. Applications do not need
 * it. A simulator passes its own to {@link EpochstoreClient#connectAsync}.
 */
public interface NodeTransport {
    /** Returns monotonic nanoseconds since an arbitrary origin. Thread-safe. */
    long nanoTime();

    /** Returns the thread-safe source of writer ids, request tokens and jitter. No other client may repeat its values. */
    RandomGenerator getRandom();

    /** Submits {@code task} to the event loop, which runs one task at a time, in submission order. Thread-safe. */
    void execute(Runnable task);

    /** Submits {@code task} to the event loop after {@code delay}. Thread-safe. */
    Timer schedule(Duration delay, Runnable task);

    /** Submits application code, which runs outside the event loop's tasks, one callback at a time and in order. */
    void executeCallback(Runnable callback);

    /** Blocks until {@code future} completes, normally or not. The client blocks only here, and holds no lock then. */
    default void awaitCompletion(CompletableFuture<?> future) throws InterruptedException {
        var completed = new CountDownLatch(1);
        var unused = future.whenComplete((value, failure) -> completed.countDown());
        completed.await();
    }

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

    /** A scheduled task. One that is cancelled on the event loop does not run afterwards. */
    interface Timer {
        /** A timer without a task. */
        Timer NONE = () -> {};

        /** Cancels the task. Does nothing if it has run. */
        void cancel();
    }
}
