package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.knownbug.KnownBug;
import io.epochstore.protocol.v1.PrefixRequest;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.PrefixSubscriptionStart;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.server.listener.ListenerLimits;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Makes the calls of an earlier Java client: one {@code SubscribePrefix} for each subscription and container, on one connection. */
class ConnectionCallLimitTest {
    private static final int CALLS_PER_SUBSCRIPTION = 256;

    private static final class PrefixCall implements StreamObserver<PrefixResponse> {
        final AtomicInteger receivedBytes = new AtomicInteger();
        volatile boolean isAnswered;

        PrefixCall(ManagedChannel channel) {
            SegmentServiceGrpc.newStub(channel)
                    .subscribePrefix(this)
                    .onNext(PrefixRequest.newBuilder()
                            .setStart(PrefixSubscriptionStart.newBuilder().setNamePrefix("fleet/"))
                            .setLimitBytes(100)
                            .build());
        }

        @Override
        public void onNext(PrefixResponse response) {
            receivedBytes.addAndGet(response.getPayload().size());
            isAnswered = true;
        }

        @Override
        public void onError(Throwable failure) {
            isAnswered = true;
        }

        @Override
        public void onCompleted() {
            isAnswered = true;
        }
    }

    @Test
    void prefixCallBeyondTheLimitGetsDataOrAnError(@TempDir Path directory) throws IOException {
        try (var cluster = new TestCluster(directory, new TestCluster.Size(1, 1, 1, 2))) {
            NettyChannelBuilder builder = NettyChannelBuilder.forTarget(
                            cluster.getNode("node-0").getAddress())
                    .usePlaintext();
            ManagedChannel channel = builder.build();
            ManagedChannel otherChannel = builder.build();
            try {
                List<PrefixCall> admitted = new ArrayList<>();
                while (admitted.size() < ListenerLimits.DEFAULT.maxStreamsPerConnection()) {
                    var call = new PrefixCall(channel);
                    admitted.add(call);
                    if (admitted.size() % CALLS_PER_SUBSCRIPTION == 0) {
                        waitUntil("the subscription has started", () -> call.isAnswered);
                    }
                }

                var excess = new PrefixCall(channel);
                admitted.add(new PrefixCall(otherChannel));
                long segmentId =
                        cluster.getClient().createSegment("fleet/1").join().segmentId();
                cluster.getClient()
                        .openWriter(segmentId)
                        .join()
                        .append(new byte[1])
                        .join();
                admitted.forEach(call -> waitUntil("the byte is delivered", () -> call.receivedBytes.get() == 1));

                KnownBug.expectFailure(
                        "bug-prefix-subscriptions-stop-silently",
                        () -> assertThat(excess.isAnswered).isTrue());
            } finally {
                channel.shutdownNow();
                otherChannel.shutdownNow();
            }
        }
    }
}
