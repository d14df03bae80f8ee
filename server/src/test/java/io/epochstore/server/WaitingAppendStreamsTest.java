package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.MemorySettings;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.OpenWriterItem;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.ByteBufAllocator;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WaitingAppendStreamsTest {
    private static final int STREAM_COUNT = 2000;
    private static final int BUDGET_BYTES = 16 << 20;

    private static final ContainerConfig SMALL_BUDGET =
            ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(BUDGET_BYTES));

    private static final class ReplyCounter implements StreamObserver<AppendResponse> {
        private final CompletableFuture<Boolean> firstReply = new CompletableFuture<>();
        private final CompletableFuture<Integer> finalCount = new CompletableFuture<>();
        private int replyCount;

        @Override
        public void onNext(AppendResponse response) {
            replyCount += response.getRepliesCount();
            firstReply.complete(true);
        }

        @Override
        public void onError(Throwable failure) {
            firstReply.completeExceptionally(failure);
            finalCount.completeExceptionally(failure);
        }

        @Override
        public void onCompleted() {
            finalCount.complete(replyCount);
        }
    }

    @Test
    void everyStreamThatWaitedForTheBudgetGetsItsReplies(@TempDir Path directory) throws Exception {
        var storeRecovery = new CompletableFuture<Boolean>();
        try (var cluster =
                new TestCluster(directory, new TestCluster.Size(1, 1, 1, 1), ByteBufAllocator.DEFAULT, SMALL_BUDGET)) {
            ManagedChannel channel = NettyChannelBuilder.forTarget(
                            cluster.getNode("node-0").getAddress())
                    .usePlaintext()
                    .build();
            try {
                AppendRequest request = createRequest(channel, cluster.createSegment(0), 1);
                AppendRequest large = createRequest(channel, cluster.createSegment(0), BUDGET_BYTES);
                var budgetFull = new CompletableFuture<Boolean>();
                cluster.interceptCreates(key -> {
                    if (key.contains("/log/")) {
                        budgetFull.complete(true);
                        storeRecovery.join();
                    }
                });
                SegmentServiceGrpc.newStub(channel).append(new ReplyCounter()).onNext(large);
                budgetFull.get();
                List<ReplyCounter> counters =
                        Stream.generate(ReplyCounter::new).limit(STREAM_COUNT).toList();
                for (ReplyCounter counter : counters) {
                    StreamObserver<AppendRequest> requests =
                            SegmentServiceGrpc.newStub(channel).append(counter);
                    requests.onNext(request);
                    requests.onNext(request);
                    requests.onCompleted();
                }
                // The full budget refuses the last stream's first append, and leaves its second request unread.
                counters.getLast().firstReply.get();

                storeRecovery.complete(true);

                for (ReplyCounter counter : counters) {
                    assertThat(counter.finalCount.get()).isEqualTo(2);
                }
            } finally {
                storeRecovery.complete(true);
                channel.shutdownNow();
            }
        }
    }

    private static AppendRequest createRequest(ManagedChannel channel, long segmentId, int length) {
        long generation = SegmentServiceGrpc.newBlockingStub(channel)
                .openWriter(OpenWriterRequest.newBuilder()
                        .addWriters(OpenWriterItem.newBuilder().setSegmentId(segmentId))
                        .build())
                .getReplies(0)
                .getGeneration();
        byte[] payload = new byte[length];
        return AppendRequest.newBuilder()
                .addAppends(AppendHeader.newBuilder()
                        .setSegmentId(segmentId)
                        .setGeneration(generation)
                        .setSequence(1)
                        .setLength(payload.length)
                        .setCrc32C(Checksums.computeCrc32c(payload, 0, payload.length)))
                .setPayload(ByteString.copyFrom(payload))
                .build();
    }
}
