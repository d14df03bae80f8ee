package io.epochstore.server.rpc;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.v1.GetNodeStatusRequest;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.peer.AwaitTruncationsRequest;
import io.epochstore.protocol.v1.peer.AwaitTruncationsResponse;
import io.epochstore.protocol.v1.peer.EchoPayload;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.GetPositionRequest;
import io.epochstore.protocol.v1.peer.HandOffRequest;
import io.epochstore.protocol.v1.peer.HandOffResponse;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.PeerServiceGrpc;
import io.epochstore.protocol.v1.peer.VerifyJoinRequest;
import io.epochstore.protocol.v1.peer.VerifyJoinResponse;
import io.epochstore.protocol.v1.peer.VerifyObjectRequest;
import io.epochstore.protocol.v1.peer.VerifyObjectResponse;
import io.epochstore.protocol.v1.peer.WatchHeartbeatsRequest;
import io.epochstore.protocol.v1.peer.WitnessRecords;
import io.epochstore.runtime.Cancellable;
import io.epochstore.server.health.PeerTransfer;
import io.epochstore.server.heartbeat.HeartbeatTransport;
import io.epochstore.server.host.HandoffTransport;
import io.epochstore.server.identity.JoinTransport;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Calls other nodes. Thread-safe. Each call has its own connection, so that its outcome describes the peer now and not
 * a channel in reconnect backoff.
 */
public final class PeerClient implements HeartbeatTransport, HandoffTransport, JoinTransport, PeerTransfer {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** The verifier of a joining node or of an object waits for the store. */
    static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(15);

    private final PeerChannelFactory channels;
    private final Metadata headers = new Metadata();

    public PeerClient(PeerChannelFactory channels, String clusterId) {
        this.channels = channels;
        headers.put(CallHeaders.CLUSTER_ID, clusterId);
    }

    @Override
    public Cancellable watchHeartbeats(Member peer, Consumer<Heartbeat> onHeartbeat, Consumer<Status> onClosed) {
        ManagedChannel channel = channels.openChannel(peer.getPeerAddress());
        createStub(channel)
                .watchHeartbeats(
                        WatchHeartbeatsRequest.getDefaultInstance(), new CallObserver<>(onHeartbeat, status -> {
                            closeChannel(channel, status);
                            onClosed.accept(status);
                        }));
        return channel::shutdownNow;
    }

    @Override
    public CompletableFuture<EpochPosition> requestPosition(Member owner, int containerId) {
        GetPositionRequest request =
                GetPositionRequest.newBuilder().setContainerId(containerId).build();
        return callPeer(owner, CALL_TIMEOUT, (stub, observer) -> stub.getPosition(request, observer));
    }

    @Override
    public CompletableFuture<HandOffResponse> requestHandoff(Member owner, HandOffRequest request) {
        return callPeer(owner, CALL_TIMEOUT, (stub, observer) -> stub.handOff(request, observer));
    }

    @Override
    public CompletableFuture<VerifyJoinResponse> requestVerification(Member verifier, VerifyJoinRequest request) {
        return callPeer(verifier, VERIFICATION_TIMEOUT, (stub, observer) -> stub.verifyJoin(request, observer));
    }

    @Override
    public CompletableFuture<EchoPayload> echoPayload(Member peer, ByteString payload, Duration timeout) {
        EchoPayload request = EchoPayload.newBuilder().setContent(payload).build();
        return callPeer(peer, timeout, (stub, observer) -> stub.echo(request, observer));
    }

    public CompletableFuture<NodeReport> requestReport(Member peer) {
        return callPeer(
                peer,
                CALL_TIMEOUT,
                (stub, observer) -> stub.getNodeStatus(GetNodeStatusRequest.getDefaultInstance(), observer));
    }

    /** Returns those of {@code containerIds} that {@code owner} has confirmed. See {@link RetentionBarrier}. */
    CompletableFuture<List<Integer>> awaitTruncations(Member owner, List<Integer> containerIds) {
        AwaitTruncationsRequest request = AwaitTruncationsRequest.newBuilder()
                .addAllContainerIds(containerIds)
                .build();
        CompletableFuture<AwaitTruncationsResponse> response = callPeer(
                owner,
                RetentionBarrier.OWNER_TIMEOUT.plus(CALL_TIMEOUT),
                (stub, observer) -> stub.awaitTruncations(request, observer));
        return response.thenApply(AwaitTruncationsResponse::getConfirmedContainerIdsList);
    }

    /** Returns whether {@code peer} reads the object {@code key} intact. */
    CompletableFuture<Boolean> verifyObject(Member peer, String key) {
        VerifyObjectRequest request =
                VerifyObjectRequest.newBuilder().setKey(key).build();
        CompletableFuture<VerifyObjectResponse> response =
                callPeer(peer, VERIFICATION_TIMEOUT, (stub, observer) -> stub.verifyObject(request, observer));
        return response.thenApply(VerifyObjectResponse::getIntact);
    }

    /** Unlike the other calls, it leaves {@code channel} open. */
    CompletableFuture<WitnessRecords> exchangeWitnessRecords(ManagedChannel channel, WitnessRecords request) {
        return callPeer(
                channel, CALL_TIMEOUT, _ -> {}, (stub, observer) -> stub.exchangeWitnessRecords(request, observer));
    }

    private <T> CompletableFuture<T> callPeer(
            Member peer, Duration timeout, BiConsumer<PeerServiceGrpc.PeerServiceStub, StreamObserver<T>> call) {
        ManagedChannel channel = channels.openChannel(peer.getPeerAddress());
        return callPeer(channel, timeout, status -> closeChannel(channel, status), call);
    }

    private <T> CompletableFuture<T> callPeer(
            ManagedChannel channel,
            Duration timeout,
            Consumer<Status> onClosed,
            BiConsumer<PeerServiceGrpc.PeerServiceStub, StreamObserver<T>> call) {
        var response = new CompletableFuture<T>();
        call.accept(
                createStub(channel)
                        .withDeadline(Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS, channels.getTicker())),
                new CallObserver<>(
                        response::complete,
                        onClosed.andThen(status -> response.completeExceptionally(status.asRuntimeException()))));
        return response;
    }

    private static void closeChannel(ManagedChannel channel, Status status) {
        if (status.isOk()) {
            channel.shutdown();
        } else {
            channel.shutdownNow();
        }
    }

    private PeerServiceGrpc.PeerServiceStub createStub(ManagedChannel channel) {
        return PeerServiceGrpc.newStub(channel).withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    private record CallObserver<T>(Consumer<T> onMessage, Consumer<Status> onClosed) implements StreamObserver<T> {
        @Override
        public void onNext(T message) {
            onMessage.accept(message);
        }

        @Override
        public void onError(Throwable failure) {
            onClosed.accept(Status.fromThrowable(failure));
        }

        @Override
        public void onCompleted() {
            onClosed.accept(Status.OK);
        }
    }
}
