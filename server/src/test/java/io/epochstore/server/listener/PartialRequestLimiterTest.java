package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PartialRequestLimiterTest {
    @Test
    void requestBeyondPartialBudgetIsRefusedAndReleased() throws Exception {
        var health = new HealthStatusManager();
        String service = "s".repeat(200_000);
        health.setStatus(service, HealthCheckResponse.ServingStatus.SERVING);

        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addStreamTracerFactory(new PartialRequestLimiter(300_000))
                .flowControlWindow(64 << 10)
                .addService(health.getHealthService())
                .build()
                .start();
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        server.getListenSockets().getFirst())
                .usePlaintext()
                .build();
        try {
            HealthGrpc.HealthBlockingStub stub = HealthGrpc.newBlockingStub(channel);
            for (int round = 0; round < 3; round++) {
                assertThatThrownBy(() -> stub.check(HealthCheckRequest.newBuilder()
                                .setService(service.repeat(2))
                                .build()))
                        .hasMessageStartingWith("RESOURCE_EXHAUSTED: the node already holds");
                assertThat(stub.check(HealthCheckRequest.newBuilder()
                                        .setService(service)
                                        .build())
                                .getStatus())
                        .isEqualTo(HealthCheckResponse.ServingStatus.SERVING);
            }
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }
}
