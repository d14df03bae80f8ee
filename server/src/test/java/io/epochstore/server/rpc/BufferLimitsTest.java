package io.epochstore.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.MemoryBudget;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BufferLimitsTest {
    @Test
    void longestPausedStreamsResumeBeyondLimit() {
        var streams = new PausedStreams();
        var condition = new CompletableFuture<Boolean>();
        List<CompletableFuture<?>> pauses = Stream.<CompletableFuture<?>>generate(() -> streams.pauseUntil(condition))
                .limit(100)
                .toList();

        assertThat(pauses)
                .filteredOn(pause -> !pause.isDone())
                .isEqualTo(pauses.subList(100 - PausedStreams.MAX_STREAMS, 100));
        condition.complete(true);
        assertThat(pauses).allMatch(CompletableFuture::isDone);
    }

    @Test
    void unsentDataOfManyStalledStreamsIsBounded() {
        var budget = MemoryBudget.createStandalone(1000);
        List<SendAccount> accounts =
                Stream.generate(() -> new SendAccount(budget)).limit(100).toList();
        accounts.forEach(account -> IntStream.range(0, 20).forEach(_ -> account.tryCharge(100)));

        assertThat(budget.getUsedBytes()).isEqualTo(1500);
        assertThat(accounts.get(1).getUnsentBytes()).isEqualTo(100);
        accounts.forEach(SendAccount::releaseAll);
        assertThat(budget.getUsedBytes()).isZero();
    }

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
