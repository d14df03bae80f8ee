package io.epochstore.client;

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
final class OwnerCalls {
    private final CallDispatcher dispatcher;
    private final RoutingTable routes;
    private final Duration requestTimeout;
    private final Duration maintenanceTimeout;

    OwnerCalls(CallDispatcher dispatcher, RoutingTable routes, ClientConfig config) {
        this.dispatcher = dispatcher;
        this.routes = routes;
        this.requestTimeout = config.requestTimeout;
        this.maintenanceTimeout = config.maintenanceTimeout;
    }

    List<Integer> listContainerIds() {
        return IntStream.range(0, routes.getContainerCount()).boxed().toList();
    }

    private int getContainerOfName(String name) {
        return Routing.getContainerOfName(name, routes.getContainerCount());
    }

    <Q, R> CompletableFuture<R> sendRequest(int containerId, UnaryMethod<Q, R> method, Q request) {
        return sendRequest(containerId, method, request, requestTimeout);
    }

    <Q, R> CompletableFuture<R> sendMaintenance(int containerId, UnaryMethod<Q, R> method, Q request) {
        return sendRequest(containerId, method, request, maintenanceTimeout);
    }

    /** Returns the containers that can have a segment of {@code selector}. */
    List<Integer> listContainerIds(SegmentSelector selector) {
        return selector.isPrefix() ? listContainerIds() : List.of(getContainerOfName(selector.name()));
    }

    /** Returns a positive random value. */
    long createToken() {
        return Math.max(1, dispatcher.getLoop().createToken() >>> 1);
    }

    /** Blocks, and throws the failure of {@code future} unwrapped. */
    @CanIgnoreReturnValue
    <T> T awaitResult(CompletableFuture<T> future) {
        return BlockingCalls.awaitResult(dispatcher.getLoop(), future);
    }

    /** Starts a call for each of {@code inputs}, at most {@code maxPendingCount} at a time, and passes on the results in order. Blocks. */
    <I, T> void runPipelined(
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
    <T> CompletableFuture<T> toCallbackFuture(CompletableFuture<T> source) {
        return dispatcher.getLoop().getCallbacks().toCallbackFuture(source);
    }

    /** Returns the results of {@code futures} in their order, once all have completed. */
    static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        unused -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Encoding would replace an unpaired surrogate with a question mark, which matches other names. */
    static void checkEncodable(String parameter, String text) {
        checkArgument(UTF_8.newEncoder().canEncode(text), "%s contains an unpaired surrogate", parameter);
    }
}
