package io.epochstore.server.rpc.call;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.NameScope;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.runtime.Futures;
import io.epochstore.server.host.ContainerHost;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.host.RoutingTable;
import io.epochstore.server.listener.CallControl;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.metrics.NodeMetrics;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Finds the local container of a request, and redirects the requests of other containers. Thread-safe. */
public final class RequestRouter {
    private static final int WAITING_REQUEST_BYTES = ProtocolLimits.MAX_SIMPLE_REQUEST_BYTES;

    private final ContainerHost host;
    private final RoutingTable routingTable;
    private final NameScope scope;

    public RequestRouter(ContainerHost host, RoutingTable routingTable) {
        this(host, routingTable, NameScope.ALL);
    }

    private RequestRouter(ContainerHost host, RoutingTable routingTable, NameScope scope) {
        this.scope = scope;
        this.host = host;
        this.routingTable = routingTable;
    }

    /** Returns a router that is restricted to the names that {@code call} may access. */
    public RequestRouter restrictToCaller(CallContext call) {
        return restrictToScope(call.access().scope());
    }

    public RequestRouter restrictToScope(NameScope callerScope) {
        return new RequestRouter(host, routingTable, callerScope);
    }

    public int getContainerOfName(String name) {
        return Routing.getContainerOfName(name, host.getContainerCount());
    }

    /** Returns the local instance of {@code containerId}, or throws {@link RequestException}. */
    public Container getContainer(int containerId) {
        return host.getContainer(containerId).withScope(scope);
    }

    /** Runs {@code operation} on a container, and calls exactly one callback, on any thread. */
    public <T> void dispatchRequest(
            CallContext call,
            int containerId,
            Function<Container, CompletableFuture<T>> operation,
            Consumer<T> onSuccess,
            Consumer<ErrorDetail> onError) {
        CompletableFuture<T> result;
        try {
            result = startAfterReceipts(call, containerId, operation);
        } catch (RuntimeException failure) {
            result = CompletableFuture.failedFuture(failure);
        }
        CallControl control = call.control();
        Futures.addCallback(
                result,
                value -> control.runOrAbort(() -> onSuccess.accept(value)),
                failure -> control.runOrAbort(() -> onError.accept(toError(containerId, failure))));
    }

    /** Runs {@code operation} with the caller's scope, and sends the response for its result or its error. */
    public <T, R> void serveUnaryCall(
            CallContext call,
            int containerId,
            Function<Container, CompletableFuture<T>> operation,
            Function<T, R> toResponse,
            Function<ErrorDetail, R> toErrorResponse,
            StreamObserver<R> responses) {
        restrictToCaller(call)
                .dispatchRequest(
                        call,
                        containerId,
                        operation,
                        result -> Calls.completeCall(responses, toResponse.apply(result)),
                        error -> Calls.completeCall(responses, toErrorResponse.apply(error)));
    }

    private <T> CompletableFuture<T> startAfterReceipts(
            CallContext call, int containerId, Function<Container, CompletableFuture<T>> operation) {
        Container container = getContainer(containerId);
        return call.receipts()
                .map(receipts -> chargeWait(call.getMemory(), receipts.verifyAgainst(containerId, container))
                        .thenCompose(_ -> operation.apply(container)))
                .orElseGet(() -> operation.apply(container));
    }

    /** A request that awaits {@code verification} outlives its call, and no container has charged it yet. */
    private static CompletableFuture<Void> chargeWait(CallMemory memory, CompletableFuture<Void> verification) {
        if (verification.isDone()) {
            return verification;
        }
        if (!memory.tryChargeWork(WAITING_REQUEST_BYTES)) {
            throw new RequestException(ErrorReason.OVERLOADED, memory.describeRefusal());
        }
        return verification.whenComplete((_, _) -> memory.releaseWork(WAITING_REQUEST_BYTES));
    }

    public Duration getCommitCycle() {
        return host.getCommitCycle();
    }

    public NodeMetrics getMetrics() {
        return host.getMetrics();
    }

    public ErrorDetail toError(int containerId, Throwable failure) {
        return addRedirect(containerId, countError(Errors.toError(failure)));
    }

    private ErrorDetail countError(ErrorDetail error) {
        getMetrics().recordError(error.getReason());
        return error;
    }

    private ErrorDetail addRedirect(int containerId, ErrorDetail error) {
        if (error.getReason() != ErrorReason.NOT_OWNER && error.getReason() != ErrorReason.OUTCOME_UNKNOWN) {
            return error;
        }
        return routingTable
                .findRoute(containerId)
                .map(route -> error.toBuilder().setRedirect(route).build())
                .orElse(error);
    }
}
