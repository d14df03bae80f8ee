package io.epochstore.server.rpc;

import com.google.common.net.HostAndPort;
import io.epochstore.protocol.ClusterIdInterceptor;
import io.epochstore.protocol.v1.GetNodeStatusRequest;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.GetPositionRequest;
import io.epochstore.protocol.v1.peer.HandOffRequest;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.protocol.v1.peer.WatchHeartbeatsRequest;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.heartbeat.HeartbeatTransport;
import io.epochstore.server.host.HandoffTransport;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.Attributes;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls other nodes. Thread-safe. Each call has its own connection, so that its outcome describes the peer now and not
 * a channel in reconnect backoff.
 */
public final class PeerClient implements HeartbeatTransport, HandoffTransport {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final EventLoopPool eventLoops;
    private final InetAddress bindAddress;
    private final ChannelCredentials credentials;
    private final Metadata headers = new Metadata();

    /** Creates a client whose connections originate from {@code bindAddress}, which may be the wildcard address. */
    public PeerClient(EventLoopPool eventLoops, InetAddress bindAddress, String clusterId, ListenerSecurity security) {
        this.eventLoops = eventLoops;
        this.bindAddress = bindAddress;
        this.credentials = security.getIdentity()
                .map(identity -> TlsChannelCredentials.newBuilder()
                        .keyManager(identity.getKeys().getKeyManagers())
                        .trustManager(identity.getAuthorities().getTrustManagers())
                        .build())
                .orElseGet(InsecureChannelCredentials::create);
        headers.put(ClusterIdInterceptor.CLUSTER_ID_HEADER, clusterId);
    }

    @Override
    public Cancellable watchHeartbeats(Member peer, Consumer<Heartbeat> onHeartbeat, Runnable onClosed) {
        ManagedChannel channel = openChannel(peer);
        PeerServiceGrpc.newStub(channel)
                .watchHeartbeats(
                        WatchHeartbeatsRequest.getDefaultInstance(),
                        new CallObserver<>(channel, onHeartbeat, _ -> onClosed.run()));
        return channel::shutdownNow;
    }

    @Override
    public CompletableFuture<EpochPosition> requestPosition(Member owner, int containerId) {
        GetPositionRequest request =
                GetPositionRequest.newBuilder().setContainerId(containerId).build();
        return callPeer(owner, (stub, observer) -> stub.getPosition(request, observer));
    }

    @Override
    public CompletableFuture<EpochPosition> requestHandoff(Member owner, HandOffRequest request) {
        return callPeer(owner, (stub, observer) -> stub.handOff(request, observer));
    }

    public CompletableFuture<NodeReport> requestReport(Member peer) {
        return callPeer(
                peer, (stub, observer) -> stub.getNodeStatus(GetNodeStatusRequest.getDefaultInstance(), observer));
    }

    private <T> CompletableFuture<T> callPeer(
            Member peer, BiConsumer<PeerServiceGrpc.PeerServiceStub, StreamObserver<T>> call) {
        var response = new CompletableFuture<T>();
        ManagedChannel channel = openChannel(peer);
        call.accept(
                PeerServiceGrpc.newStub(channel).withDeadlineAfter(CALL_TIMEOUT),
                new CallObserver<>(
                        channel,
                        response::complete,
                        status -> response.completeExceptionally(status.asRuntimeException())));
        return response;
    }

    private ManagedChannel openChannel(Member peer) {
        HostAndPort address = HostAndPort.fromString(peer.getPeerAddress());
        return NettyChannelBuilder.forAddress(address.getHost(), address.getPort(), credentials)
                .directExecutor()
                .disableRetry()
                .flowControlWindow(NettyChannelBuilder.DEFAULT_FLOW_CONTROL_WINDOW) // A fixed window needs no pings.
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .localSocketPicker(new NettyChannelBuilder.LocalSocketPicker() {
                    @Override
                    public @Nullable SocketAddress createSocketAddress(SocketAddress remote, Attributes attributes) {
                        return bindAddress.isAnyLocalAddress() ? null : new InetSocketAddress(bindAddress, 0);
                    }
                })
                .eventLoopGroup(eventLoops)
                .channelFactory(EventLoopPool::createSocketChannel, InetSocketAddress.class)
                .build();
    }

    private record CallObserver<T>(ManagedChannel channel, Consumer<T> onMessage, Consumer<Status> onClosed)
            implements StreamObserver<T> {
        @Override
        public void onNext(T message) {
            onMessage.accept(message);
        }

        @Override
        public void onError(Throwable failure) {
            channel.shutdownNow();
            onClosed.accept(Status.fromThrowable(failure));
        }

        @Override
        public void onCompleted() {
            channel.shutdown();
            onClosed.accept(Status.OK);
        }
    }
}
