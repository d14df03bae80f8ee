package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.DrainNodeRequest;
import io.epochstore.protocol.v1.MoveContainerRequest;
import io.epochstore.protocol.v1.OpenWriterItem;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscriptionLimit;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests at and beyond the limits on size, items and text. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RequestLimitTest {
    private static TestCluster cluster;
    private static ManagedChannel channel;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1);
        channel = NettyChannelBuilder.forTarget(cluster.getNode("node-0").getAddress())
                .usePlaintext()
                .build();
    }

    @AfterAll
    static void stopNode() {
        channel.shutdownNow();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "gzip"})
    void refusesOpenWriterWithMillionsOfItems(String compression) {
        OpenWriterRequest request = OpenWriterRequest.newBuilder()
                .addAllWriters(Collections.nCopies(8_500_000, OpenWriterItem.getDefaultInstance()))
                .build();

        assertThatThrownBy(() -> SegmentServiceGrpc.newBlockingV2Stub(channel)
                        .withCompression(compression)
                        .openWriter(request))
                .hasMessageStartingWith("INVALID_ARGUMENT: the request exceeds the limit of 1048576 bytes");
    }

    @Test
    void acceptsAFullBatchOfTheLargestItems() throws Exception {
        OpenWriterItem item = OpenWriterItem.newBuilder()
                .setSegmentId(-1)
                .setWriterIdHigh(1)
                .setWriterIdLow(1)
                .setExpectedVersion(-1)
                .build();
        OpenWriterRequest request = OpenWriterRequest.newBuilder()
                .addAllWriters(Collections.nCopies(ProtocolLimits.MAX_BATCH_ITEMS, item))
                .build();

        assertThat(SegmentServiceGrpc.newBlockingV2Stub(channel)
                        .openWriter(request)
                        .getRepliesCount())
                .isEqualTo(ProtocolLimits.MAX_BATCH_ITEMS);
    }

    @Test
    void limitsEveryBatchOfASubscribeRequest() throws Exception {
        int itemCount = ProtocolLimits.MAX_BATCH_ITEMS + 1;
        assertRefused(
                SubscribeRequest.newBuilder()
                        .addAllLimits(Collections.nCopies(itemCount, SubscriptionLimit.getDefaultInstance())),
                "limits");
        assertRefused(
                SubscribeRequest.newBuilder().addAllCancelledSubscriptionIds(Collections.nCopies(itemCount, 300L)),
                "cancelled_subscription_ids");
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "gzip"})
    void acceptsUnknownFieldsOnlyWithinTheSizeLimit(String compression) {
        var health = HealthGrpc.newBlockingStub(channel).withCompression(compression);

        assertThat(health.check(buildHealthCheck(10)).getStatus()).isEqualTo(HealthCheckResponse.ServingStatus.SERVING);
        assertThatThrownBy(() -> health.check(buildHealthCheck(100_000)))
                .hasMessageStartingWith("INVALID_ARGUMENT: the request exceeds the limit of 1024 bytes");
    }

    @Test
    void errorsContainNoInvalidNodeId() throws Exception {
        var admin = AdminServiceGrpc.newBlockingV2Stub(channel);
        String nodeId = "line\n".repeat(1000);

        assertThat(admin.drainNode(
                                DrainNodeRequest.newBuilder().setNodeId(nodeId).build())
                        .getError()
                        .getMessage())
                .isEqualTo("node_id must match [A-Za-z0-9._-]{1,50}");
        assertThat(admin.moveContainer(MoveContainerRequest.newBuilder()
                                .setTargetNodeId(nodeId)
                                .build())
                        .getError()
                        .getMessage())
                .isEqualTo("target_node_id must match [A-Za-z0-9._-]{1,50}");
    }

    @Test
    void statusEscapesControlCharacters() {
        HealthCheckRequest request =
                HealthCheckRequest.newBuilder().setService("a\nb").build();

        assertThatThrownBy(() -> HealthGrpc.newBlockingStub(channel).check(request))
                .hasMessageEndingWith("a\\u000Ab");
    }

    @Test
    void reflectionDescribesTheWrappedServices() throws Exception {
        var call = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
        call.write(ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol(SegmentServiceGrpc.SERVICE_NAME)
                .build());

        assertThat(call.read().hasFileDescriptorResponse()).isTrue();
        call.halfClose();
    }

    private static HealthCheckRequest buildHealthCheck(int unknownFieldCount) {
        UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
        for (int index = 0; index < unknownFieldCount; index++) {
            fields.mergeVarintField(99, 1);
        }
        return HealthCheckRequest.newBuilder().setUnknownFields(fields.build()).build();
    }

    private static void assertRefused(SubscribeRequest.Builder request, String fieldName) throws Exception {
        var call = SegmentServiceGrpc.newBlockingV2Stub(channel).subscribe();
        call.write(request.build());

        assertThatThrownBy(call::read)
                .hasMessage("INVALID_ARGUMENT: the batch has too many %s; the limit is 8192", fieldName);
    }
}
