package io.epochstore.client;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.protocol.ClusterIdInterceptor;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Starts calls to the nodes, and tells their owners when the client closes. Confined to the event loop.
 */
final class CallDispatcher {
    private static final int SEND_BUFFER_BYTES = 4 << 20;
    private static final CallOptions CALL_OPTIONS = CallOptions.DEFAULT.withOnReadyThreshold(SEND_BUFFER_BYTES);

    private final EventLoop loop;
    private final NodeTransport transport;
    private final Set<Runnable> closeListeners = new LinkedHashSet<>();
    private @Nullable String clusterId;
    private boolean closed;

    CallDispatcher(NodeTransport transport) {
        this.loop = new EventLoop(transport);
        this.transport = transport;
    }

    EventLoop getLoop() {
        return loop;
    }

    /** Makes the nodes of any other cluster refuse all later calls. */
    void setClusterId(String clusterId) {
        this.clusterId = clusterId;
    }

    <Q, R> NodeCall<Q, R> startCall(String address, MethodDescriptor<Q, R> method, NodeCall.Handler<R> handler) {
        return startCall(new Connection(address, Connection.SHARED_INDEX), method, handler);
    }

    <Q, R> NodeCall<Q, R> startCall(Connection key, MethodDescriptor<Q, R> method, NodeCall.Handler<R> handler) {
        checkState(!closed, "call %s started after close", method.getFullMethodName());
        Channel channel = transport.getChannel(key.address(), key.index());
        Metadata headers = new Metadata();
        if (clusterId != null) {
            headers.put(ClusterIdInterceptor.CLUSTER_ID_HEADER, clusterId);
        }
        return new NodeCall<>(loop, key.address(), channel.newCall(method, CALL_OPTIONS), headers, handler);
    }

    /** See {@link NodeTransport#retainChannels}. */
    void retainConnections(Set<String> addresses) {
        transport.retainChannels(addresses);
    }

    void addCloseListener(Runnable listener) {
        closeListeners.add(listener);
    }

    void removeCloseListener(Runnable listener) {
        closeListeners.remove(listener);
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        List.copyOf(closeListeners).forEach(Runnable::run);
        closeListeners.clear();
        transport.close();
    }
}
