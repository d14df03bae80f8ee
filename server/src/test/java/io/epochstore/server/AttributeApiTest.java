package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.epochstore.client.AppendOptions;
import io.epochstore.client.Attribute;
import io.epochstore.client.AttributeUpdate;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OffsetRange;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.SegmentWriter;
import io.epochstore.protocol.v1.AppendAnnotation;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.OpenWriterItem;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Attributes and event times through the Java client, which sends frames, and through plain gRPC. */
final class AttributeApiTest {
    private static final ByteString BYTE = ByteString.copyFromUtf8("x");
    private static final ByteString VALUE = ByteString.copyFromUtf8("value");

    private static TestCluster cluster;
    private static EpochstoreClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1);
        client = cluster.getClient();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void updatesScansAndDeletesAttributes() {
        long segmentId = cluster.createSegment(0);
        var update =
                new AttributeUpdate().requireAbsent(1, -5).put(1, -5, VALUE).put(1, 10, ByteString.EMPTY);
        client.updateAttributes(segmentId, update).join();

        assertRefusal(ErrorReason.ATTRIBUTE_MISMATCH, client.updateAttributes(segmentId, update));
        assertThat(client.findFloorAttribute(segmentId, 1, 9).join()).contains(new Attribute(-5, VALUE));
        assertThat(client.getAttribute(segmentId, 1, 9).join()).isEmpty();

        client.updateAttributes(
                        segmentId,
                        new AttributeUpdate()
                                .requireValue(1, 10, ByteString.EMPTY)
                                .deleteRange(1, -9, 9))
                .join();
        assertThat(client.scanAttributes(segmentId, 1, Long.MIN_VALUE, Long.MAX_VALUE, 256)
                        .join())
                .containsExactly(new Attribute(10, ByteString.EMPTY));
        assertRefusal(ErrorReason.INVALID_ARGUMENT, client.scanAttributes(segmentId, 1, 0, 1, 257));
    }

    /** The annotations exceed the limit of one request, and requests span two containers. */
    @Test
    void pipelinedAppendsCarryTheirOwnAnnotations() {
        List<SegmentWriter> writers = Stream.of(1, 2)
                .map(containerId ->
                        client.openWriter(cluster.createSegment(containerId)).join())
                .toList();
        ByteString padding = ByteString.copyFrom(new byte[2000]);
        for (int index = 0; index < 500; index++) {
            for (SegmentWriter writer : writers) {
                ByteString value = padding.concat(ByteString.copyFromUtf8(writer.getSegmentId() + "/" + index));
                var _ = writer.append(BYTE);
                var _ = writer.append(
                        BYTE,
                        new AppendOptions()
                                .setEventTime(Instant.ofEpochSecond(index))
                                .setAttributeUpdate(new AttributeUpdate()
                                        .requireAbsent(0, index)
                                        .putUntilTruncated(0, index, value)));
            }
        }
        for (SegmentWriter writer : writers) {
            writer.flush();
            long segmentId = writer.getSegmentId();
            assertThat(client.getAttribute(segmentId, 0, 321)
                            .join()
                            .orElseThrow()
                            .toStringUtf8())
                    .endsWith(segmentId + "/321");
            assertThat(client.findEventTimeRange(segmentId, Instant.ofEpochSecond(100), Instant.ofEpochSecond(200))
                            .join())
                    .isEqualTo(new OffsetRange(201, 400));
            assertThat(client.findEventTimeRange(segmentId, Instant.ofEpochSecond(99, 1), Instant.ofEpochSecond(199, 1))
                            .join())
                    .isEqualTo(new OffsetRange(201, 400));
            assertThat(client.findEventTimeRange(segmentId, Instant.MIN, Instant.MAX)
                            .join())
                    .isEqualTo(new OffsetRange(1, 1000));

            client.truncateSegment(segmentId, 20).join();
            assertThat(client.scanAttributes(segmentId, 0, 0, 10, 5).join())
                    .extracting(Attribute::index)
                    .containsExactly(10L);
            assertRefusal(
                    ErrorReason.ATTRIBUTE_MISMATCH,
                    writer.append(
                            BYTE, new AppendOptions().setAttributeUpdate(new AttributeUpdate().requireAbsent(0, 10))));
        }
    }

    @Test
    void refusesEventTimeLookupInSegmentWithoutEventTimes() {
        long segmentId = cluster.createSegment(3);
        client.openWriter(segmentId).join().append(BYTE).join();

        assertRefusal(ErrorReason.INVALID_ARGUMENT, client.findEventTimeRange(segmentId, Instant.MIN, Instant.MAX));
    }

    @Test
    void grpcAppendAppliesAnnotationAndRefusesInvalidIndex() {
        long segmentId = cluster.createSegment(4);
        ManagedChannel channel = Grpc.newChannelBuilder(
                        cluster.getNode("node-0").getAddress(), InsecureChannelCredentials.create())
                .build();
        try {
            long generation = SegmentServiceGrpc.newBlockingStub(channel)
                    .openWriter(OpenWriterRequest.newBuilder()
                            .addWriters(OpenWriterItem.newBuilder().setSegmentId(segmentId))
                            .build())
                    .getReplies(0)
                    .getGeneration();
            AppendRequest.Builder request = AppendRequest.newBuilder()
                    .addAppends(AppendHeader.newBuilder()
                            .setSegmentId(segmentId)
                            .setGeneration(generation)
                            .setSequence(1)
                            .setLength(1)
                            .setCrc32C(Hashing.crc32c()
                                    .hashBytes(BYTE.toByteArray())
                                    .asInt()))
                    .setPayload(BYTE)
                    .addAnnotations(
                            AppendAnnotation.newBuilder().setAppendIndex(1).setEventTimeMillis(7));
            assertThatThrownBy(() -> sendAppend(channel, request.build()))
                    .hasMessageContaining("INVALID_ARGUMENT: append_index 1");

            request.getAnnotationsBuilder(0).setAppendIndex(0);
            assertThat(sendAppend(channel, request.build()).getReplies(0).hasError())
                    .isFalse();
            assertThat(client.findEventTimeRange(segmentId, Instant.ofEpochMilli(7), Instant.ofEpochMilli(8))
                            .join())
                    .isEqualTo(new OffsetRange(0, 1));
        } finally {
            channel.shutdownNow();
        }
    }

    private static AppendResponse sendAppend(ManagedChannel channel, AppendRequest request) {
        return ClientCalls.blockingUnaryCall(
                channel, SegmentServiceGrpc.getAppendMethod(), CallOptions.DEFAULT, request);
    }

    private static void assertRefusal(ErrorReason expectedReason, CompletableFuture<?> result) {
        assertThatThrownBy(result::join)
                .cause()
                .isInstanceOfSatisfying(
                        RequestRefusedException.class,
                        refusal -> assertThat(refusal.getReason()).isEqualTo(expectedReason));
    }
}
