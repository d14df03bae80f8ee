package io.epochstore.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.protocol.Routing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Sends unary requests to the owners of containers. Thread-safe. Its futures complete on the event loop. */
final class OwnerCalls {
    private final CallDispatcher dispatcher;
    private final RoutingTable routes;
    private final Duration requestTimeout;

    OwnerCalls(CallDispatcher dispatcher, RoutingTable routes, ClientConfig config) {
        this.dispatcher = dispatcher;
        this.routes = routes;
        this.requestTimeout = config.requestTimeout;
    }

    List<Integer> listContainerIds() {
        return IntStream.range(0, routes.getContainerCount()).boxed().toList();
    }

    int getContainerOfName(String name) {
        return Routing.getContainerOfName(name, routes.getContainerCount());
    }

    <Q, R> CompletableFuture<R> sendRequest(int containerId, UnaryMethod<Q, R> method, Q request) {
        return sendRequest(containerId, method, request, requestTimeout);
    }

    <Q, R> CompletableFuture<R> sendRequest(int containerId, UnaryMethod<Q, R> method, Q request, Duration timeout) {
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
