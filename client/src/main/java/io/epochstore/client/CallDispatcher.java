package io.epochstore.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstore.protocol.ClusterIdInterceptor;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts calls to the nodes. It fails all pending work when the client closes, and when a loop task throws, because the
 * state of that work is then unknown. Confined to the event loop.
 */
final class CallDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(CallDispatcher.class);
    private static final int SEND_BUFFER_BYTES = 4 << 20;
    private static final CallOptions CALL_OPTIONS = CallOptions.DEFAULT.withOnReadyThreshold(SEND_BUFFER_BYTES);

    private final EventLoop loop;
    private final NodeTransport transport;
    private final Set<PendingWork> pendingWork = new LinkedHashSet<>();
    private final Map<String, OwnerPath> ownerPaths = new HashMap<>();
    private @Nullable String clusterId;
    private @Nullable ClusterView cluster;
    private boolean closed;

    CallDispatcher(NodeTransport transport) {
        this.loop = new EventLoop(transport, this::handleTaskFailure);
        this.transport = transport;
    }

    EventLoop getLoop() {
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
    <Q, R> NodeCall<Q, R> startCall(Connection connection, MethodDescriptor<Q, R> method, NodeCall.Handler<R> handler) {
        if (!SegmentServiceGrpc.SERVICE_NAME.equals(method.getServiceName())
                && !method.equals(AdminServiceGrpc.getRunMaintenanceMethod())) {
            return startCall(new CallTarget(connection, null), method, handler, NodeCall.Observer.NONE);
        }
        return ownerPaths
                .computeIfAbsent(connection.address(), address -> new OwnerPath(this, requireNonNull(cluster), address))
                .startCall(connection.index(), method, handler);
    }

    /** Starts a call at exactly {@code target}. */
    <Q, R> NodeCall<Q, R> startCall(
            CallTarget target, MethodDescriptor<Q, R> method, NodeCall.Handler<R> handler, NodeCall.Observer observer) {
        checkState(!closed, "call %s started after close", method.getFullMethodName());
        Metadata headers = new Metadata();
        // A watch learns the node's cluster from its first update instead, and can thus tell a foreign node from a
        // failed one.
        if (clusterId != null && !method.equals(RoutingServiceGrpc.getWatchRoutesMethod())) {
            headers.put(ClusterIdInterceptor.CLUSTER_ID_HEADER, clusterId);
        }
        if (target.forwardedNodeId() != null) {
            headers.put(Routing.FORWARD_TO_HEADER, target.forwardedNodeId());
        }
        Connection key = target.connection();
        return new NodeCall<>(
                loop,
                key.address(),
                () -> transport.getChannel(key.address(), key.index()).newCall(method, CALL_OPTIONS),
                headers,
                handler,
                observer);
    }

    /** See {@link NodeTransport#retainChannels}. */
    void retainConnections(Set<String> addresses) {
        ownerPaths
                .entrySet()
                .removeIf(path ->
                        !addresses.contains(path.getKey()) && !path.getValue().isActive());
        transport.retainChannels(addresses);
    }

    /** See {@link NodeTransport#resetChannel}. */
    void resetConnection(Connection connection) {
        transport.resetChannel(connection.address(), connection.index());
    }

    /** Resets {@code connection} unless a call to an owner awaits a response on it, in which case its path decides. */
    void resetIdleConnection(Connection connection) {
        if (ownerPaths.values().stream().noneMatch(path -> path.isAwaitingResponseOn(connection))) {
            resetConnection(connection);
        }
    }

    /** See {@link NodeTransport#registerCleanup}. */
    void registerCleanup(Object object, Runnable action) {
        transport.registerCleanup(object, action);
    }

    void addPendingWork(PendingWork work) {
        pendingWork.add(work);
    }

    void removePendingWork(PendingWork work) {
        pendingWork.remove(work);
    }

    boolean isClosed() {
        return closed;
    }

    /** Idempotent. */
    void close() {
        closed = true;
        failPendingWork(UnavailableException.forClosedClient());
        ownerPaths.values().forEach(OwnerPath::stopMonitoring);
        transport.close();
    }

    private void handleTaskFailure(Throwable failure) {
        LOG.error("Uncaught exception in a client task; all pending requests fail", failure);
        failPendingWork(new UnavailableException("internal error in the client: " + failure, failure));
    }

    private void failPendingWork(UnavailableException cause) {
        for (PendingWork work : List.copyOf(pendingWork)) {
            try {
                work.fail(cause);
            } catch (Throwable failure) {
                LOG.error("Uncaught exception while failing a request", failure);
            }
        }
    }

    /** Anything that holds a call, a timer or a result that the application awaits. */
    interface PendingWork {
        /** Completes every awaited result, and releases the calls and timers if the client is closed. */
        void fail(EpochstoreException cause);
    }
}
