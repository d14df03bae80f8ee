package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StreamResetterTest {
    private static final int WINDOW_BYTES = 1024;

    private final CompletableFuture<StreamResetter> finishedCall = new CompletableFuture<>();
    private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

    @Test
    void discardsQueuedResponsesOfFinishedCall() throws Exception {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addStreamTracerFactory(StreamResetter.TRACER_FACTORY)
                .addService(new WindowFillingService())
                .build()
                .start();
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        server.getListenSockets().getFirst())
                .flowControlWindow(WINDOW_BYTES)
                .usePlaintext()
                .build();
        try {
            var status = new CompletableFuture<Status>();
            ClientCall<HealthCheckRequest, HealthCheckResponse> call =
                    channel.newCall(HealthGrpc.getWatchMethod(), CallOptions.DEFAULT);
            call.start(
                    new ClientCall.Listener<>() {
                        @Override
                        public void onClose(Status finalStatus, Metadata trailers) {
                            status.complete(finalStatus);
                        }
                    },
                    new Metadata());
            call.sendMessage(HealthCheckRequest.getDefaultInstance());
            call.halfClose();

            finishedCall.join().resetStream();

            cancellation.join();
            call.request(Integer.MAX_VALUE);
            assertThat(status.join().getCode()).isEqualTo(Status.Code.CANCELLED);
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }

    private final class WindowFillingService extends HealthGrpc.HealthImplBase {
        @Override
        public void watch(HealthCheckRequest request, StreamObserver<HealthCheckResponse> responses) {
            ((ServerCallStreamObserver<HealthCheckResponse>) responses)
                    .setOnCancelHandler(() -> cancellation.complete(true));
            for (int count = 0; count < WINDOW_BYTES; count++) {
                responses.onNext(HealthCheckResponse.getDefaultInstance());
            }
            responses.onCompleted();
            finishedCall.complete(StreamResetter.getCurrent());
        }
    }
}
