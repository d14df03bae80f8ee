package io.epochstore.client;

import com.google.common.util.concurrent.MoreExecutors;
import io.epochstore.client.loop.CallbackFuture;
import io.epochstore.client.loop.EventLoop;
import io.epochstore.client.read.PrefixCalls;
import io.epochstore.client.read.SubscriptionStreams;
import io.epochstore.client.route.RoutingTable;
import io.epochstore.protocol.v1.ErrorReason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A prefix subscription: one {@link PrefixStream} for each container, and the order of their listener's calls. Thread-safe. */
final class PrefixConsumer implements PrefixSubscription {
    /** The streams share this many of the configured windows. */
    private static final int WINDOW_COUNT = 8;

    private static final int MIN_WINDOW_BYTES = 64 << 10;

    private final EventLoop loop;
    private final PrefixPosition initialPosition;
    private final Executor listenerExecutor;
    private final boolean onCallbackThread;
    private final List<PrefixStream> streams;
    private final CompletableFuture<Void> started = new CompletableFuture<>();
    private final CompletableFuture<PrefixPosition> completion = new CompletableFuture<>();
    private volatile boolean closed;

    /** Confined to the listener's executor. */
    private int startedCount;

    private PrefixConsumer(
            SubscriptionStreams subscriptions,
            RoutingTable routes,
            PrefixPosition position,
            PrefixListener listener,
            @Nullable Executor executor) {
        loop = subscriptions.getDispatcher().getLoop();
        initialPosition = position;
        onCallbackThread = executor == null;
        listenerExecutor = executor == null
                ? loop.getCallbacks()::executeInBackground
                : MoreExecutors.newSequentialExecutor(executor);
        long configuredBytes = subscriptions.getWindowBytes();
        long sharedBytes = configuredBytes
                * WINDOW_COUNT
                / Math.max(1, position.getContainers().size());
        long windowBytes = Math.min(configuredBytes, Math.max(MIN_WINDOW_BYTES, sharedBytes));
        var calls = new PrefixCalls(subscriptions);
        streams = position.getContainers().stream()
                .map(container -> new PrefixStream(
                        subscriptions,
                        calls,
                        routes.getRoute(container.getContainerId()),
                        this,
                        new PrefixDelivery(this, container, listener),
                        windowBytes))
                .toList();
        if (streams.isEmpty()) {
            started.complete(null);
        }
    }

    /** Starts a subscription whose listener runs on {@code executor}, or on the callback thread if that is null. */
    static PrefixConsumer start(
            SubscriptionStreams subscriptions,
            RoutingTable routes,
            PrefixPosition position,
            PrefixListener listener,
            @Nullable Executor executor) {
        if (position.getContainerCount() != routes.getContainerCount()) {
            throw new RequestRefusedException(
                    ErrorReason.INVALID_ARGUMENT,
                    "%s is not of this cluster, which has %s containers"
                            .formatted(position, routes.getContainerCount()));
        }
        if (!position.matchesCluster(routes.getClusterId())) {
            var refused = new PrefixConsumer(subscriptions, routes, position, listener, executor);
            refused.fail(new RequestRefusedException(
                    ErrorReason.INVALID_ARGUMENT,
                    "%s is not of this cluster, whose id is %s".formatted(position, routes.getClusterId())));
            return refused;
        }
        var consumer = new PrefixConsumer(
                subscriptions, routes, position.withCluster(routes.getClusterId()), listener, executor);
        consumer.loop.executeInBackground(() -> consumer.streams.forEach(subscriptions::startSubscription));
        return consumer;
    }

    @Override
    public PrefixPosition getPosition() {
        return initialPosition.withContainers(
                streams.stream().map(PrefixStream::getPosition).toList());
    }

    @Override
    public CompletableFuture<Void> whenStarted() {
        return publishFuture(started);
    }

    @Override
    public CompletableFuture<PrefixPosition> getCompletion() {
        return publishFuture(completion);
    }

    @Override
    public void close() {
        if (tryStop()) {
            executeOrFail(() -> {
                started.completeExceptionally(new UnavailableException("the prefix subscription is closed"));
                completion.complete(getPosition());
            });
        }
    }

    String getNamePrefix() {
        return initialPosition.getNamePrefix();
    }

    boolean isClosed() {
        return closed;
    }

    /** Runs {@code task} in order with the listener's calls, unless the subscription has ended by then. Its exception ends it. */
    void dispatchTask(Runnable task) {
        executeOrFail(() -> {
            try {
                if (!closed) {
                    task.run();
                }
            } catch (Throwable failure) {
                // Other JVM languages throw checked exceptions without declaring them.
                reportFailure(failure);
            }
        });
    }

    /** Ends the subscription after the responses that have arrived. */
    void fail(RuntimeException failure) {
        dispatchTask(() -> reportFailure(failure));
    }

    /** Counts a stream whose existing segments have been discovered. Only on the listener's executor. */
    void recordStart() {
        if (++startedCount == streams.size()) {
            started.complete(null);
        }
    }

    private void executeOrFail(Runnable task) {
        try {
            listenerExecutor.execute(task);
        } catch (Throwable rejection) {
            var unused = tryStop();
            loop.getCallbacks().executeInBackground(() -> reportFailure(rejection));
        }
    }

    private void reportFailure(Throwable failure) {
        var unused = tryStop();
        started.completeExceptionally(failure);
        completion.completeExceptionally(failure);
    }

    private synchronized boolean tryStop() {
        if (closed) {
            return false;
        }
        closed = true;
        loop.executeInBackground(() -> streams.forEach(PrefixStream::stop));
        return true;
    }

    /** The application can complete any future that it holds. */
    private <T> CompletableFuture<T> publishFuture(CompletableFuture<T> source) {
        CompletableFuture<T> published =
                onCallbackThread ? new CallbackFuture<>(loop.getCallbacks()) : new CompletableFuture<>();
        var unused = source.handle((value, failure) ->
                failure == null ? published.complete(value) : published.completeExceptionally(failure));
        return published;
    }
}
