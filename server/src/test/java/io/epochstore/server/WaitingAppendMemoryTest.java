package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import com.google.protobuf.ByteString;
import io.epochstore.core.format.layout.Format;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.OpenWriterItem;
import io.epochstore.protocol.v1.OpenWriterReply;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** During an outage, the append budget bounds memory only if a waiting append holds no more than it is charged. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WaitingAppendMemoryTest {
    private static final int PAYLOAD_BYTES = 4 << 20;
    private static final int MAX_OVERHEAD_BYTES = 1 << 20;

    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final CompletableFuture<Boolean> storeRecovery = new CompletableFuture<>();

    private TestCluster cluster;
    private ManagedChannel channel;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, new TestCluster.Size(1, 2, 1, 2), allocator);
        channel = NettyChannelBuilder.forTarget(cluster.getNode("node-0").getAddress())
                .usePlaintext()
                .build();
    }

    @AfterEach
    void stopCluster() {
        storeRecovery.complete(true);
        channel.shutdownNow();
        cluster.close();
    }

    @Test
    void repliesThatWaitForAStalledContainerAreBounded() throws Exception {
        OpenWriterItem healthy = OpenWriterItem.newBuilder()
                .setSegmentId(cluster.createSegment(1))
                .build();
        OpenWriterRequest request = OpenWriterRequest.newBuilder()
                .addAllWriters(Collections.nCopies(ProtocolLimits.MAX_BATCH_ITEMS - 1, healthy))
                .addWriters(OpenWriterItem.newBuilder().setSegmentId(cluster.createSegment(0)))
                .setOpenToken(1)
                .build();
        cluster.interceptCreates(key -> {
            if (key.startsWith("c0/")) {
                storeRecovery.join();
            }
        });
        var segments = SegmentServiceGrpc.newFutureStub(channel);
        var responses = Futures.inCompletionOrder(
                Stream.generate(() -> segments.openWriter(request)).limit(17).toList());

        assertThat(responses.getFirst().get().getRepliesList())
                .hasSize(ProtocolLimits.MAX_BATCH_ITEMS)
                .allMatch(reply -> reply.getError().getReason() == ErrorReason.OVERLOADED);
        OpenWriterRequest oneContainer =
                OpenWriterRequest.newBuilder().addWriters(healthy).build();
        assertThat(segments.openWriter(oneContainer).get().getRepliesList()).noneMatch(OpenWriterReply::hasError);

        storeRecovery.complete(true);
        responses.getLast().get();
        assertThat(segments.openWriter(request).get().getRepliesList()).noneMatch(OpenWriterReply::hasError);
    }

    @Test
    void waitingAppendHoldsOnlyItsOwnPayloadInDirectMemory() throws Exception {
        var segments = SegmentServiceGrpc.newBlockingV2Stub(channel);
        long segmentId = cluster.createSegment(0);
        long otherSegmentId = cluster.createSegment(1);
        OpenWriterRequest open = OpenWriterRequest.newBuilder()
                .addWriters(OpenWriterItem.newBuilder().setSegmentId(segmentId))
                .build();
        long generation = segments.openWriter(open).getReplies(0).getGeneration();
        Set<String> blockedKeys = ConcurrentHashMap.newKeySet();
        cluster.interceptCreates(key -> {
            if (key.contains("/log/")) {
                blockedKeys.add(key);
                storeRecovery.join();
            }
        });
        BlockingClientCall<AppendRequest, AppendResponse> windowCall = segments.append();
        for (int index = 0; index < Format.LOG_WINDOW; index++) {
            int sequence = index + 1;
            windowCall.write(buildRequest(segmentId, generation, sequence, 1).build());
            waitUntil(sequence + " log writes are blocked", () -> blockedKeys.size() == sequence);
        }

        BlockingClientCall<AppendRequest, AppendResponse> call = segments.append();
        AppendRequest.Builder waiting = buildRequest(segmentId, generation, Format.LOG_WINDOW + 1, PAYLOAD_BYTES);
        AppendRequest.Builder refused = buildRequest(otherSegmentId, generation, 1, PAYLOAD_BYTES);
        call.write(waiting.addAppends(refused.getAppends(0))
                .setPayload(waiting.getPayload().concat(refused.getPayload()))
                .build());
        assertThat(call.read().getReplies(0).getError().getReason()).isEqualTo(ErrorReason.WRITER_FENCED);

        waitUntil(
                "the socket buffers and the other container's payload are released",
                () -> allocator.metric().usedDirectMemory() < PAYLOAD_BYTES + MAX_OVERHEAD_BYTES);
        assertThat(allocator.metric().usedDirectMemory()).isGreaterThanOrEqualTo(PAYLOAD_BYTES);
        assertThat(allocator.metric().usedHeapMemory()).isLessThan(MAX_OVERHEAD_BYTES);

        storeRecovery.complete(true);
        assertThat(call.read().getReplies(0).getOffset()).isEqualTo(Format.LOG_WINDOW);
    }

    private static AppendRequest.Builder buildRequest(long segmentId, long generation, long sequence, int length) {
        byte[] payload = new byte[length];
        var checksum = new CRC32C();
        checksum.update(payload);
        return AppendRequest.newBuilder()
                .addAppends(AppendHeader.newBuilder()
                        .setSegmentId(segmentId)
                        .setGeneration(generation)
                        .setSequence(sequence)
                        .setLength(length)
                        .setCrc32C((int) checksum.getValue()))
                .setPayload(ByteString.copyFrom(payload));
    }
}
