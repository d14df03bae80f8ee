package io.epochstore.cli;

import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.FindOffsetRequest;
import io.epochstore.protocol.v1.FindOffsetResponse;
import io.epochstore.protocol.v1.GetSegmentInfoRequest;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.OpenWriterResponse;
import io.epochstore.protocol.v1.PingRequest;
import io.epochstore.protocol.v1.PingResponse;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.RoutingServiceGrpc;
import io.epochstore.protocol.v1.RoutingUpdate;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.WatchRoutesRequest;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/** Advertises itself as the owner of every container, and relays calls to one real node. It withholds appends. */
final class InterceptingNode implements AutoCloseable {
    private final CompletableFuture<AppendRequest> withheldAppend = new CompletableFuture<>();
    private final ManagedChannel ownerChannel;
    private final Runnable afterLookup;
    private final Server server;

    /** {@code afterLookup} runs before each response of {@code GetSegmentInfo} or {@code FindOffset} is relayed. */
    InterceptingNode(String ownerAddress, Runnable afterLookup) throws IOException {
        this.afterLookup = afterLookup;
        ownerChannel = Grpc.newChannelBuilder(ownerAddress, InsecureChannelCredentials.create())
                .build();
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
                .addService(new RoutingService())
                .addService(new SegmentService())
                .build()
                .start();
    }

    String getAddress() {
        return "127.0.0.1:" + server.getPort();
    }

    /** Sends the first withheld request to the real node, and returns its first reply. */
    AppendReply deliverWithheldAppend() throws InterruptedException, StatusException {
        var call = SegmentServiceGrpc.newBlockingV2Stub(ownerChannel).append();
        call.write(withheldAppend.join());
        return call.read().getReplies(0);
    }

    @Override
    public void close() {
        server.shutdownNow();
        ownerChannel.shutdownNow();
    }

    private final class RoutingService extends RoutingServiceGrpc.RoutingServiceImplBase {
        @Override
        public void watchRoutes(WatchRoutesRequest request, StreamObserver<RoutingUpdate> responses) {
            var update = RoutingUpdate.newBuilder()
                    .setClusterId("intercepted")
                    .setContainerCount(RunningCluster.CONTAINER_COUNT)
                    .addNodeAddresses(getAddress());
            for (int containerId = 0; containerId < RunningCluster.CONTAINER_COUNT; containerId++) {
                update.addRoutes(Route.newBuilder()
                        .setContainerId(containerId)
                        .setEpoch(1)
                        .setServing(true)
                        .setNodeId("interceptor")
                        .setAddress(getAddress()));
            }
            responses.onNext(update.build());
        }
    }

    private final class SegmentService extends SegmentServiceGrpc.SegmentServiceImplBase {
        @Override
        public void ping(PingRequest request, StreamObserver<PingResponse> responses) {
            SegmentServiceGrpc.newStub(ownerChannel).ping(request, responses);
        }

        @Override
        public void getSegmentInfo(GetSegmentInfoRequest request, StreamObserver<SegmentResponse> responses) {
            SegmentResponse response =
                    SegmentServiceGrpc.newBlockingStub(ownerChannel).getSegmentInfo(request);
            afterLookup.run();
            responses.onNext(response);
            responses.onCompleted();
        }

        @Override
        public void findOffset(FindOffsetRequest request, StreamObserver<FindOffsetResponse> responses) {
            FindOffsetResponse response =
                    SegmentServiceGrpc.newBlockingStub(ownerChannel).findOffset(request);
            afterLookup.run();
            responses.onNext(response);
            responses.onCompleted();
        }

        @Override
        public StreamObserver<SubscribeRequest> subscribe(StreamObserver<SubscribeResponse> responses) {
            return SegmentServiceGrpc.newStub(ownerChannel).subscribe(responses);
        }

        @Override
        public void openWriter(OpenWriterRequest request, StreamObserver<OpenWriterResponse> responses) {
            SegmentServiceGrpc.newStub(ownerChannel).openWriter(request, responses);
        }

        @Override
        public void read(ReadRequest request, StreamObserver<ReadResponse> responses) {
            SegmentServiceGrpc.newStub(ownerChannel).read(request, responses);
        }

        @Override
        public StreamObserver<AppendRequest> append(StreamObserver<AppendResponse> responses) {
            return new StreamObserver<>() {
                @Override
                public void onNext(AppendRequest request) {
                    withheldAppend.complete(request);
                    // The client does not retry this status, so the command ends without a timeout.
                    responses.onError(Status.INVALID_ARGUMENT.asException());
                }

                @Override
                public void onError(Throwable cancellation) {}

                @Override
                public void onCompleted() {}
            };
        }
    }
}
