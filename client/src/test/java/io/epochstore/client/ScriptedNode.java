package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.epochstore.protocol.CallHeaders;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.AdminResponse;
import io.epochstore.protocol.v1.AdminServiceGrpc.AdminServiceImplBase;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.CreateSegmentRequest;
import io.epochstore.protocol.v1.DrainNodeRequest;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.GetClusterStatusRequest;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.GetNodeStatusRequest;
import io.epochstore.protocol.v1.ListSegmentsRequest;
import io.epochstore.protocol.v1.ListSegmentsResponse;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.OpenWriterResponse;
import io.epochstore.protocol.v1.PingRequest;
import io.epochstore.protocol.v1.PingResponse;
import io.epochstore.protocol.v1.PrefixRequest;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.RemoveWriterRequest;
import io.epochstore.protocol.v1.RemoveWriterResponse;
import io.epochstore.protocol.v1.ReportUnusableNodeRequest;
import io.epochstore.protocol.v1.ReportUnusableNodeResponse;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.RoutingServiceGrpc.RoutingServiceImplBase;
import io.epochstore.protocol.v1.RoutingUpdate;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc.SegmentServiceImplBase;
import io.epochstore.protocol.v1.SetRetentionRequest;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.TruncateSegmentRequest;
import io.epochstore.protocol.v1.UndrainNodeRequest;
import io.epochstore.protocol.v1.WatchRoutesRequest;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** A gRPC server on a loopback port. It queues every request, and the test decides whether and how to respond. */
final class ScriptedNode implements AutoCloseable {
    static final int CONTAINER_COUNT = 2;

    final BlockingQueue<Exchange<AppendRequest, AppendResponse>> appends = new LinkedBlockingQueue<>();
    final BlockingQueue<Exchange<OpenWriterRequest, OpenWriterResponse>> opens = new LinkedBlockingQueue<>();
    final BlockingQueue<Exchange<RemoveWriterRequest, RemoveWriterResponse>> removals = new LinkedBlockingQueue<>();
    final BlockingQueue<Exchange<CreateSegmentRequest, SegmentResponse>> creates = new LinkedBlockingQueue<>();
    final BlockingQueue<Exchange<DrainNodeRequest, AdminResponse>> drains = new LinkedBlockingQueue<>();
    final BlockingQueue<Exchange<SetRetentionRequest, SegmentResponse>> retentionChanges = new LinkedBlockingQueue<>();
    final BlockingQueue<Exchange<TruncateSegmentRequest, SegmentResponse>> truncations = new LinkedBlockingQueue<>();
    final BlockingQueue<Exchange<ListSegmentsRequest, ListSegmentsResponse>> lists = new LinkedBlockingQueue<>();
    final BlockingQueue<Exchange<ReadRequest, ReadResponse>> reads = new LinkedBlockingQueue<>();
    final BlockingQueue<Exchange<SubscribeRequest, SubscribeResponse>> subscribes = new LinkedBlockingQueue<>();
    final BlockingQueue<Exchange<PrefixRequest, PrefixResponse>> prefixes = new LinkedBlockingQueue<>();
    final BlockingQueue<ReportUnusableNodeRequest> reports = new LinkedBlockingQueue<>();

    /** The ids of the nodes whose forwarded calls this node accepts. It queues them as it does its own. */
    final Set<String> reachablePeerIds = ConcurrentHashMap.newKeySet();

    /** The status with which each new call ends at once, unless it is {@code OK}. */
    volatile Status callStatus = Status.OK;

    /** The stored format in this node's report. With 0, it has format 6 or lower, and lacks {@code UndrainNode}. */
    volatile int formatVersion;

    private final GetClusterStatusResponse.Builder topology = GetClusterStatusResponse.newBuilder();
    private final List<Exchange<WatchRoutesRequest, RoutingUpdate>> watches = new ArrayList<>();
    private final RoutingUpdate.Builder routes = RoutingUpdate.newBuilder().setContainerCount(CONTAINER_COUNT);
    private final AtomicBoolean nextAppendStreamBlocked = new AtomicBoolean();
    private final Server server;

    ScriptedNode(String clusterId) throws IOException {
        routes.setClusterId(clusterId);
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new RoutingService())
                .addService(new AdminService())
                .addService(new SegmentService())
                .intercept(new RefusalInterceptor(clusterId))
                .maxInboundMessageSize(ProtocolLimits.MAX_MESSAGE_BYTES)
                .build()
                .start();
    }

    String getAddress() {
        return HostAndPort.fromParts(InetAddress.getLoopbackAddress().getHostAddress(), server.getPort())
                .toString();
    }

    String getNodeId() {
        return "node-" + server.getPort();
    }

    Route createRoute(int containerId, long epoch, boolean serving) {
        return Route.newBuilder()
                .setContainerId(containerId)
                .setEpoch(epoch)
                .setServing(serving)
                .setNodeId(getNodeId())
                .setAddress(getAddress())
                .build();
    }

    synchronized void addMember(ScriptedNode node) {
        routes.addNodeAddresses(node.getAddress());
        topology.addNodesBuilder().setNodeId(node.getNodeId()).setAddress(node.getAddress());
    }

    synchronized void publishRoute(Route route) {
        routes.addRoutes(route);
        sendUpdate(RoutingUpdate.newBuilder().addRoutes(route).build());
    }

    /** Replaces the live nodes, for the current watches and for later ones. */
    synchronized void publishMembers(ScriptedNode... members) {
        List<String> addresses =
                Arrays.stream(members).map(ScriptedNode::getAddress).toList();
        routes.clearNodeAddresses().addAllNodeAddresses(addresses);
        sendUpdate(RoutingUpdate.newBuilder().addAllNodeAddresses(addresses).build());
    }

    synchronized void sendUpdate(RoutingUpdate update) {
        watches.forEach(watch -> watch.respond(update));
    }

    synchronized void failWatches() {
        watches.forEach(watch -> watch.fail(Status.UNAVAILABLE));
        watches.clear();
    }

    synchronized boolean isWatched() {
        return watches.stream().anyMatch(watch -> !watch.responses().isCancelled());
    }

    /** Leaves the next append stream unread, so that flow control blocks it. */
    void blockNextAppendStream() {
        nextAppendStreamBlocked.set(true);
    }

    /** Waits for {@code count} appends, however they are batched. */
    List<ReceivedAppend> takeAppends(int count) throws InterruptedException {
        List<ReceivedAppend> received = new ArrayList<>();
        while (received.size() < count) {
            var exchange = appends.take();
            int index = 0;
            for (AppendHeader header : exchange.request().getAppendsList()) {
                received.add(new ReceivedAppend(
                        header,
                        exchange.request().getPayload().substring(index, index + header.getLength()),
                        exchange));
                index += header.getLength();
            }
            assertThat(exchange.request().getPayload().size()).isEqualTo(index);
        }
        assertThat(received).hasSize(count);
        return received;
    }

    ReceivedAppend takeAppend() throws InterruptedException {
        return takeAppends(1).get(0);
    }

    @Override
    public void close() {
        server.shutdownNow();
    }

    private static <R> ServerCallStreamObserver<R> ignoreCancellation(StreamObserver<R> responses) {
        var observer = (ServerCallStreamObserver<R>) responses;
        observer.setOnCancelHandler(() -> {});
        return observer;
    }

    private static <Q, R> StreamObserver<Q> queueRequests(Queue<Exchange<Q, R>> queue, StreamObserver<R> responses) {
        ServerCallStreamObserver<R> observer = ignoreCancellation(responses);
        return new StreamObserver<>() {
            @Override
            public void onNext(Q request) {
                queue.add(new Exchange<>(request, observer));
            }

            @Override
            public void onError(Throwable cancellation) {}

            @Override
            public void onCompleted() {}
        };
    }

    /** One request message and the response stream of its call. */
    record Exchange<Q, R>(Q request, ServerCallStreamObserver<R> responses) {
        void respond(R response) {
            responses.onNext(response);
        }

        void complete(R response) {
            responses.onNext(response);
            responses.onCompleted();
        }

        void fail(Status status) {
            responses.onError(status.asException());
        }
    }

    record ReceivedAppend(AppendHeader header, ByteString payload, Exchange<AppendRequest, AppendResponse> exchange) {
        long getSequence() {
            return header.getSequence();
        }

        void acknowledge(long offset) {
            sendReply(AppendReply.newBuilder().setOffset(offset));
        }

        void refuse(ErrorReason reason) {
            refuse(ErrorDetail.newBuilder().setReason(reason));
        }

        void refuse(ErrorDetail.Builder error) {
            sendReply(AppendReply.newBuilder().setError(error));
        }

        void redirect(Route route) {
            refuse(ErrorDetail.newBuilder().setReason(ErrorReason.NOT_OWNER).setRedirect(route));
        }

        private void sendReply(AppendReply.Builder reply) {
            exchange.respond(AppendResponse.newBuilder()
                    .addReplies(reply.setRequestId(header.getRequestId()))
                    .build());
        }
    }

    private final class RefusalInterceptor implements ServerInterceptor {
        private final String clusterId;

        RefusalInterceptor(String clusterId) {
            this.clusterId = clusterId;
        }

        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            String peerId = headers.get(Routing.FORWARD_TO_HEADER);
            Status status = peerId == null || reachablePeerIds.contains(peerId) ? callStatus : Status.UNAVAILABLE;
            if (status.isOk()) {
                try {
                    CallHeaders.checkClusterId(headers.get(CallHeaders.CLUSTER_ID), clusterId);
                    return next.startCall(call, headers);
                } catch (StatusException refusal) {
                    status = refusal.getStatus();
                }
            }
            call.close(status, new Metadata());
            return new ServerCall.Listener<>() {};
        }
    }

    private final class RoutingService extends RoutingServiceImplBase {
        @Override
        public void reportUnusableNode(
                ReportUnusableNodeRequest request, StreamObserver<ReportUnusableNodeResponse> responses) {
            reports.add(request);
            new Exchange<>(request, ignoreCancellation(responses))
                    .complete(ReportUnusableNodeResponse.getDefaultInstance());
        }

        @Override
        public void watchRoutes(WatchRoutesRequest request, StreamObserver<RoutingUpdate> responses) {
            synchronized (ScriptedNode.this) {
                watches.add(new Exchange<>(request, ignoreCancellation(responses)));
                responses.onNext(routes.build());
            }
        }
    }

    private final class AdminService extends AdminServiceImplBase {
        @Override
        public void drainNode(DrainNodeRequest request, StreamObserver<AdminResponse> responses) {
            queueRequests(drains, responses).onNext(request);
        }

        @Override
        public void undrainNode(UndrainNodeRequest request, StreamObserver<AdminResponse> responses) {
            if (formatVersion == 0) {
                super.undrainNode(request, responses);
            } else {
                new Exchange<>(request, ignoreCancellation(responses)).complete(AdminResponse.getDefaultInstance());
            }
        }

        @Override
        public void getClusterStatus(
                GetClusterStatusRequest request, StreamObserver<GetClusterStatusResponse> responses) {
            synchronized (ScriptedNode.this) {
                new Exchange<>(request, ignoreCancellation(responses)).complete(topology.build());
            }
        }

        @Override
        public void getNodeStatus(GetNodeStatusRequest request, StreamObserver<NodeReport> responses) {
            new Exchange<>(request, ignoreCancellation(responses))
                    .complete(NodeReport.newBuilder()
                            .setNodeId(getNodeId())
                            .setFormatVersion(formatVersion)
                            .build());
        }
    }

    private final class SegmentService extends SegmentServiceImplBase {
        @Override
        public void ping(PingRequest request, StreamObserver<PingResponse> responses) {
            new Exchange<>(request, ignoreCancellation(responses)).complete(PingResponse.getDefaultInstance());
        }

        @Override
        public void createSegment(CreateSegmentRequest request, StreamObserver<SegmentResponse> responses) {
            queueRequests(creates, responses).onNext(request);
        }

        @Override
        public void setRetention(SetRetentionRequest request, StreamObserver<SegmentResponse> responses) {
            queueRequests(retentionChanges, responses).onNext(request);
        }

        @Override
        public void truncateSegment(TruncateSegmentRequest request, StreamObserver<SegmentResponse> responses) {
            queueRequests(truncations, responses).onNext(request);
        }

        @Override
        public void listSegments(ListSegmentsRequest request, StreamObserver<ListSegmentsResponse> responses) {
            queueRequests(lists, responses).onNext(request);
        }

        @Override
        public void openWriter(OpenWriterRequest request, StreamObserver<OpenWriterResponse> responses) {
            queueRequests(opens, responses).onNext(request);
        }

        @Override
        public void removeWriter(RemoveWriterRequest request, StreamObserver<RemoveWriterResponse> responses) {
            queueRequests(removals, responses).onNext(request);
        }

        @Override
        public void read(ReadRequest request, StreamObserver<ReadResponse> responses) {
            queueRequests(reads, responses).onNext(request);
        }

        @Override
        public StreamObserver<AppendRequest> append(StreamObserver<AppendResponse> responses) {
            if (nextAppendStreamBlocked.getAndSet(false)) {
                ignoreCancellation(responses).disableAutoRequest();
            }
            return queueRequests(appends, responses);
        }

        @Override
        public StreamObserver<SubscribeRequest> subscribe(StreamObserver<SubscribeResponse> responses) {
            return queueRequests(subscribes, responses);
        }

        @Override
        public StreamObserver<PrefixRequest> subscribePrefix(StreamObserver<PrefixResponse> responses) {
            return queueRequests(prefixes, responses);
        }
    }
}
