package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.call.NodeCall;
import io.epochstore.client.loop.EventLoop;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeCallTest {
    private final List<Object> events = new CopyOnWriteArrayList<>();

    /** gRPC reports the end of a call once it has released the call's buffers. */
    private final CompletableFuture<Status> callEnd = new CompletableFuture<>();

    @Test
    void cancellationAfterConnectionClosedReleasesUnreadResponses() throws Exception {
        try (var node = new ScriptedNode("cluster")) {
            ManagedChannel channel = NettyChannelBuilder.forTarget(node.getAddress())
                    .usePlaintext()
                    .directExecutor()
                    .disableRetry()
                    .build();
            var loop = new EventLoop(
                    new SystemTransport(new ClientConfig(List.of(node.getAddress()))),
                    Duration.ofMinutes(2),
                    events::add);
            var call = new NodeCall<>(
                    loop,
                    node.getAddress(),
                    tracerFactory -> createObservedCall(channel),
                    new Metadata(),
                    new Recorder(),
                    NodeCall.Observer.NONE);
            call.sendLast(ReadRequest.getDefaultInstance());
            node.reads.take().complete(ReadResponse.newBuilder().setOffset(1).build());
            assertThat(channel.shutdown().awaitTermination(30, TimeUnit.SECONDS))
                    .isTrue();

            loop.execute(call::cancel);

            assertThat(callEnd).succeedsWithin(Duration.ofSeconds(30));
            CompletableFuture.runAsync(() -> assertThat(events).isEmpty(), loop).join();
        }
    }

    private ClientCall<ReadRequest, ReadResponse> createObservedCall(ManagedChannel channel) {
        return new SimpleForwardingClientCall<>(
                channel.newCall(SegmentServiceGrpc.getReadMethod(), CallOptions.DEFAULT)) {
            @Override
            public void start(Listener<ReadResponse> listener, Metadata headers) {
                super.start(
                        new SimpleForwardingClientCallListener<>(listener) {
                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                super.onClose(status, trailers);
                                callEnd.complete(status);
                            }
                        },
                        headers);
            }
        };
    }

    private final class Recorder implements NodeCall.Handler<ReadResponse> {
        @Override
        public void onResponse(ReadResponse response) {
            events.add(response);
        }

        @Override
        public void onClose(ErrorDetail error) {
            events.add(error);
        }
    }
}
