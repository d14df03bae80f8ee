package io.epochstore.client.route;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.client.call.CallStarter;
import io.epochstore.client.call.CallTarget;
import io.epochstore.client.call.Connection;
import io.epochstore.client.call.ExceptionFactory;
import io.epochstore.client.call.FrameClientCall;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.call.RetryGates;
import io.epochstore.client.call.Transport;
import io.epochstore.client.frame.MessageCodec;
import io.epochstore.client.loop.EventLoop;
import io.epochstore.client.path.ClusterView;
import io.epochstore.client.path.OwnerPath;
import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts calls to the nodes. It fails all pending work when the client closes, and when a loop task throws, because the
 * state of that work is then unknown. Confined to the event loop.
 */
public final class CallDispatcher implements CallStarter {
    private static final Logger LOG = LoggerFactory.getLogger(CallDispatcher.class);
    private static final CallOptions CALL_OPTIONS =
            CallOptions.DEFAULT.withOnReadyThreshold(FrameClientCall.SEND_BUFFER_BYTES);
    private static final Status CONNECTION_CLOSED =
            Status.UNAVAILABLE.withDescription("the client closed the connection");

    private final EventLoop loop;
    private final RetryGates retryGates;
    private final Transport transport;
    private final ExceptionFactory exceptions;
    private final Set<PendingWork> pendingWork = new LinkedHashSet<>();
    private final Map<String, OwnerPath> ownerPaths = new HashMap<>();

    /** The latest call of each connection that uses the frame transport. */
    private final Map<Connection, FrameClientCall<?, ?>> frameCalls = new HashMap<>();

    private @Nullable String clusterId;
    private @Nullable ClusterView cluster;
    private boolean closed;

    public CallDispatcher(Transport transport, ExceptionFactory exceptions, Duration requestTimeout) {
        this.loop = new EventLoop(transport, requestTimeout, this::handleTaskFailure);
        this.retryGates = new RetryGates(loop);
        this.transport = transport;
        this.exceptions = exceptions;
    }

    /** Thread-safe. */
    public ExceptionFactory getExceptions() {
        return exceptions;
    }

    /** Waits for {@code future} and throws its failure unwrapped. An interrupt stays set and aborts the wait. Thread-safe. */
    @CanIgnoreReturnValue
    public <T> T awaitResult(CompletableFuture<T> future) {
        try {
            loop.awaitCompletion(future);
            return future.join();
        } catch (InterruptedException interrupt) {
            throw exceptions.restoreInterrupt();
        } catch (CompletionException failure) {
            Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
            throw failure;
        }
    }

    RetryGates getRetryGates() {
        return retryGates;
    }

    @Override
    public EventLoop getLoop() {
        return loop;
    }

    /** Enables calls to owners, and makes the nodes of any other cluster refuse all later calls. */
    void setCluster(String clusterId, ClusterView cluster) {
        this.clusterId = clusterId;
        this.cluster = cluster;
    }

    /** Starts a call on the shared connection. */
    <Q, R> NodeCall<Q, R> startCall(String address, MethodDescriptor<Q, R> method, NodeCall.Handler<R> handler) {
        return startCall(new Connection(address, Connection.SHARED_INDEX), method, handler);
    }

    /** Starts a call. One that only a container's owner serves takes that node's {@link OwnerPath}. */
    public <Q, R> NodeCall<Q, R> startCall(
            Connection connection, MethodDescriptor<Q, R> method, NodeCall.Handler<R> handler) {
        if (!Routing.isServedByOwner(method)) {
            return startCall(new CallTarget(connection, null), method, handler, NodeCall.Observer.NONE);
        }
        return ownerPaths
                .computeIfAbsent(connection.address(), address -> new OwnerPath(this, requireNonNull(cluster), address))
                .startCall(connection.index(), method, handler);
    }

    @Override
    public <Q, R> NodeCall<Q, R> startCall(
            CallTarget target, MethodDescriptor<Q, R> method, NodeCall.Handler<R> handler, NodeCall.Observer observer) {
        checkState(!closed, "call %s started after close", method.getFullMethodName());
        Metadata headers = new Metadata();
        // A watch learns the node's cluster from its first update instead, and can thus tell a foreign node from a
        // failed one.
        if (clusterId != null && !method.equals(RoutingServiceGrpc.getWatchRoutesMethod())) {
            headers.put(CallHeaders.CLUSTER_ID, clusterId);
        }
        if (target.forwardedNodeId() != null) {
            headers.put(Routing.FORWARD_TO_HEADER, target.forwardedNodeId());
        }
        return new NodeCall<>(
                loop,
                target.connection().address(),
                tracerFactory -> createCall(target, method, tracerFactory),
                headers,
                handler,
                observer);
    }

    /** Appends and subscriptions use frames unless they are forwarded, and so do the pings that monitor their connections. */
    private <Q, R> ClientCall<Q, R> createCall(
            CallTarget target, MethodDescriptor<Q, R> method, ClientStreamTracer.Factory tracerFactory) {
        Connection key = target.connection();
        Supplier<ClientCall<Q, R>> grpcCall = () -> transport
                .getChannel(key.address(), key.index())
                .newCall(method, CALL_OPTIONS.withStreamTracerFactory(tracerFactory));
        if (target.forwardedNodeId() != null) {
            return grpcCall.get();
        }
        FrameClientCall<?, ?> current = frameCalls.get(key);
        if (current != null && current.hasSocket() && method.equals(SegmentServiceGrpc.getPingMethod())) {
            return current.createPing();
        }
        Optional<FrameClientCall<Q, R>> frameCall = MessageCodec.findCodec(method)
                .flatMap(codec -> transport
                        .createSocket(key.address())
                        .map(socket -> new FrameClientCall<>(codec, socket, transport, grpcCall)));
        frameCall.ifPresent(call -> frameCalls.put(key, call));
        return frameCall.isPresent() ? frameCall.get() : grpcCall.get();
    }

    /** See {@link Transport#retainChannels}. */
    void retainConnections(Set<String> addresses) {
        ownerPaths
                .entrySet()
                .removeIf(path ->
                        !addresses.contains(path.getKey()) && !path.getValue().isActive());
        frameCalls.values().removeIf(call -> !call.hasSocket());
        transport.retainChannels(addresses);
    }

    @Override
    public void resetConnection(Connection connection) {
        Optional.ofNullable(frameCalls.remove(connection)).ifPresent(call -> call.closeCall(CONNECTION_CLOSED));
        transport.resetChannel(connection.address(), connection.index());
    }

    /** Resets {@code connection} unless a call to an owner awaits a response on it, in which case its path decides. */
    void resetIdleConnection(Connection connection) {
        if (ownerPaths.values().stream().noneMatch(path -> path.isAwaitingResponseOn(connection))) {
            resetConnection(connection);
        }
    }

    /** See {@link Transport#registerCleanup}. */
    public void registerCleanup(Object object, Runnable action) {
        transport.registerCleanup(object, action);
    }

    public void addPendingWork(PendingWork work) {
        pendingWork.add(work);
    }

    void removePendingWork(PendingWork work) {
        pendingWork.remove(work);
    }

    public boolean isClosed() {
        return closed;
    }

    /** Idempotent. */
    public void close() {
        closed = true;
        failPendingWork(exceptions.createClosedClient());
        ownerPaths.values().forEach(OwnerPath::stopMonitoring);
        frameCalls.values().forEach(call -> call.closeCall(CONNECTION_CLOSED));
        transport.close();
    }

    private void handleTaskFailure(Throwable failure) {
        LOG.error("Uncaught exception in a client task; all pending requests fail", failure);
        failPendingWork(exceptions.createUnavailable("internal error in the client: " + failure, failure));
    }

    private void failPendingWork(RuntimeException cause) {
        for (PendingWork work : List.copyOf(pendingWork)) {
            try {
                work.fail(cause);
            } catch (Throwable failure) {
                LOG.error("Uncaught exception while failing a request", failure);
            }
        }
    }

    /** Anything that holds a call, a timer or a result that the application awaits. */
    public interface PendingWork {
        /** Completes every awaited result, and releases the calls and timers if the client is closed. */
        void fail(RuntimeException cause);
    }
}
