package io.epochstore.client.route;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.client.call.UnaryMethod;
import io.epochstore.protocol.Routing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Sends unary requests to the owners of containers. Thread-safe. Its futures complete on the event loop. */
public final class OwnerCalls {
    private final CallDispatcher dispatcher;
    private final RoutingTable routes;
    private final Duration requestTimeout;
    private final Duration maintenanceTimeout;

    public OwnerCalls(
            CallDispatcher dispatcher, RoutingTable routes, Duration requestTimeout, Duration maintenanceTimeout) {
        this.dispatcher = dispatcher;
        this.routes = routes;
        this.requestTimeout = requestTimeout;
        this.maintenanceTimeout = maintenanceTimeout;
    }

    public List<Integer> listContainerIds() {
        return IntStream.range(0, routes.getContainerCount()).boxed().toList();
    }

    private int getContainerOfName(String name) {
        return Routing.getContainerOfName(name, routes.getContainerCount());
    }

    public <Q, R> CompletableFuture<R> sendRequest(int containerId, UnaryMethod<Q, R> method, Q request) {
        return sendRequest(containerId, method, request, requestTimeout);
    }

    public <Q, R> CompletableFuture<R> sendMaintenance(int containerId, UnaryMethod<Q, R> method, Q request) {
        return sendRequest(containerId, method, request, maintenanceTimeout);
    }

    /** Returns the containers that can have a segment of {@code selector}. */
    public List<Integer> listContainerIds(String name, boolean isPrefix) {
        return isPrefix ? listContainerIds() : List.of(getContainerOfName(name));
    }

    /** Runs {@code task} on the event loop after {@code delay}. */
    public void scheduleTask(Duration delay, Runnable task) {
        dispatcher.getLoop().execute(() -> dispatcher.getLoop().schedule(delay, task));
    }

    /** Returns a positive random value. */
    public long createToken() {
        return Math.max(1, dispatcher.getLoop().createToken() >>> 1);
    }

    /** Blocks, and throws the failure of {@code future} unwrapped. */
    @CanIgnoreReturnValue
    public <T> T awaitResult(CompletableFuture<T> future) {
        return dispatcher.awaitResult(future);
    }

    /** Starts a call for each of {@code inputs}, at most {@code maxPendingCount} at a time, and passes on the results in order. Blocks. */
    public <I, T> void runPipelined(
            List<I> inputs, int maxPendingCount, Function<I, CompletableFuture<T>> start, Consumer<T> onResult) {
        Queue<CompletableFuture<T>> pending = new ArrayDeque<>();
        for (I input : inputs) {
            if (pending.size() == maxPendingCount) {
                onResult.accept(awaitResult(pending.remove()));
            }
            pending.add(start.apply(input));
        }
        pending.forEach(future -> onResult.accept(awaitResult(future)));
    }

    private <Q, R> CompletableFuture<R> sendRequest(
            int containerId, UnaryMethod<Q, R> method, Q request, Duration timeout) {
        return UnaryOperation.send(dispatcher, () -> routes.getRoute(containerId), method, request, timeout);
    }

    /** Returns the future for the application that repeats {@code source}. */
    public <T> CompletableFuture<T> toCallbackFuture(CompletableFuture<T> source) {
        return dispatcher.getLoop().getCallbacks().toCallbackFuture(source);
    }

    /** Returns the results of {@code futures} in their order, once all have completed. */
    public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        unused -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Encoding would replace an unpaired surrogate with a question mark, which matches other names. */
    public static void checkEncodable(String parameter, String text) {
        checkArgument(UTF_8.newEncoder().canEncode(text), "%s contains an unpaired surrogate", parameter);
    }
}
