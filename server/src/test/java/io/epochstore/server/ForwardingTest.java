package io.epochstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.LittleEndianDataInputStream;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.epochstore.client.frame.MessageCodec;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.frame.FrameType;
import io.epochstore.protocol.v1.AdminResponse;
import io.epochstore.protocol.v1.AdminServiceGrpc;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.CallOpening;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.GetNodeStatusRequest;
import io.epochstore.protocol.v1.GetSegmentInfoRequest;
import io.epochstore.protocol.v1.OpenWriterItem;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.RunMaintenanceRequest;
import io.epochstore.protocol.v1.SealSegmentRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.SubscriptionStart;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls the owner of container 0 through the other node of a cluster. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForwardingTest {
    private static TestCluster cluster;
    private static ManagedChannel channel;
    private static SegmentServiceGrpc.SegmentServiceBlockingV2Stub segments;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 2);
        cluster.getClient().getAdmin().moveContainer(0, "node-0").join();
        var headers = new Metadata();
        headers.put(Routing.FORWARD_TO_HEADER, "node-0");
        channel = NettyChannelBuilder.forTarget(cluster.getNode("node-1").getAddress())
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .maxInboundMessageSize(ProtocolLimits.MAX_MESSAGE_BYTES)
                .usePlaintext()
                .build();
        segments = SegmentServiceGrpc.newBlockingV2Stub(channel);
    }

    @AfterAll
    static void stopCluster() {
        channel.shutdownNow();
        cluster.close();
    }

    @Test
    void relaysAppendsReadsAndSubscriptionsOfTheLargestSize() throws Exception {
        long segmentId = cluster.createSegment(0);
        ByteString expected = appendRandomPayloads(segmentId);
        assertThat(segments.sealSegment(SealSegmentRequest.newBuilder()
                                .setSegmentId(segmentId)
                                .build())
                        .getSegment()
                        .getLength())
                .isEqualTo(expected.size());

        var read =
                segments.read(ReadRequest.newBuilder().setSegmentId(segmentId).build());
        ByteString readBytes = ByteString.EMPTY;
        while (read.hasNext()) {
            ByteString data = read.read().getData();
            // At 50 kbit/s to the relay, each response then arrives before the client takes the path for silent.
            assertThat(data.size()).isLessThanOrEqualTo(16 << 10);
            readBytes = readBytes.concat(data);
        }
        assertThat(readBytes.toByteArray()).isEqualTo(expected.toByteArray());

        var subscription = segments.subscribe();
        subscription.write(SubscribeRequest.newBuilder()
                .addStarts(
                        SubscriptionStart.newBuilder().setSegmentId(segmentId).setLimitOffset(Long.MAX_VALUE))
                .build());
        ByteString deliveredBytes = ByteString.EMPTY;
        while (deliveredBytes.size() < expected.size()) {
            deliveredBytes = deliveredBytes.concat(subscription.read().getPayload());
        }
        assertThat(deliveredBytes.toByteArray()).isEqualTo(expected.toByteArray());
        subscription.halfClose();
    }

    @Test
    void relaysReceiptsInBothDirections() throws Exception {
        GetSegmentInfoRequest request = GetSegmentInfoRequest.newBuilder()
                .setSegmentId(cluster.createSegment(0))
                .build();
        var responseHeaders = new AtomicReference<Metadata>();
        assertThat(presentReceipts(List.of())
                        .withInterceptors(
                                MetadataUtils.newCaptureMetadataInterceptor(responseHeaders, new AtomicReference<>()))
                        .getSegmentInfo(request)
                        .hasError())
                .isFalse();
        Receipt issued = Receipts.readHeader(responseHeaders.get()).getFirst();
        Receipt uncommitted = Receipts.createReceipt(0, issued.getEpoch(), issued.getClaimId(), Long.MAX_VALUE);
        Receipt corrupted = issued.toBuilder().setLogOffset(Long.MAX_VALUE).build();

        assertThat(presentReceipts(List.of(issued, corrupted))
                        .getSegmentInfo(request)
                        .hasError())
                .isFalse();
        assertThat(presentReceipts(List.of(issued, uncommitted))
                        .getSegmentInfo(request)
                        .getError()
                        .getReason())
                .isEqualTo(ErrorReason.COMMIT_LOST);
    }

    private static SegmentServiceGrpc.SegmentServiceBlockingV2Stub presentReceipts(List<Receipt> receipts) {
        var headers = new Metadata();
        Receipts.writeHeader(headers, receipts);
        return segments.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    @Test
    void relayedResponsesHaveTheDocumentedChecksums() throws Exception {
        long segmentId = createSegmentWithText("0123456789");
        var subscription = segments.subscribe();
        subscription.write(createSubscribeRequest(segmentId));

        assertThat(subscription.read().getCrc32C()).isEqualTo(computeChecksum("3456789", 5, 3, 7));
        assertThat(segments.read(ReadRequest.newBuilder()
                                .setSegmentId(segmentId)
                                .setOffset(3)
                                .build())
                        .read()
                        .getCrc32C())
                .isEqualTo(computeChecksum("3456789", 3, 10));
        subscription.halfClose();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void framesHaveTheSameChecksumOnlyIfTheClientAcceptsIt(boolean acceptsChecksums) throws Exception {
        long segmentId = createSegmentWithText("0123456789");
        CallOpening opening = CallOpening.newBuilder()
                .setMethodName(SegmentServiceGrpc.getSubscribeMethod().getFullMethodName())
                .setAcceptsChecksums(acceptsChecksums)
                .build();
        var allocator = new UnpooledByteBufAllocator(/* preferDirect= */ false);
        HostAndPort owner = HostAndPort.fromString(cluster.getNode("node-0").getAddress());
        try (var socket = new Socket(owner.getHost(), owner.getPort())) {
            socket.getOutputStream()
                    .write(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(
                            FrameFormat.prependPreface(
                                    allocator, FrameFormat.encodeFrame(allocator, FrameType.OPEN, opening)),
                            FrameFormat.encodeFrame(allocator, FrameType.MESSAGE, createSubscribeRequest(segmentId)))));
            var input = new LittleEndianDataInputStream(socket.getInputStream());
            input.skipNBytes(FrameFormat.PREFACE.size());
            byte[] body;
            do {
                body = new byte[input.readInt()];
                input.skipNBytes(1);
                input.readFully(body);
            } while (body.length == 0);

            SubscribeResponse response =
                    MessageCodec.SUBSCRIBE.responseDecoder().apply(Unpooled.wrappedBuffer(body));
            assertThat(response.getPayload().toStringUtf8()).isEqualTo("3456789");
            assertThat(response.hasCrc32C()).isEqualTo(acceptsChecksums);
            assertThat(response.getCrc32C()).isEqualTo(acceptsChecksums ? computeChecksum("3456789", 5, 3, 7) : 0);
        }
    }

    private static long createSegmentWithText(String text) {
        long segmentId = cluster.createSegment(0);
        cluster.getClient()
                .openWriter(segmentId)
                .join()
                .append(ByteString.copyFromUtf8(text))
                .join();
        return segmentId;
    }

    private static SubscribeRequest createSubscribeRequest(long segmentId) {
        return SubscribeRequest.newBuilder()
                .addStarts(SubscriptionStart.newBuilder()
                        .setSubscriptionId(5)
                        .setSegmentId(segmentId)
                        .setOffset(3)
                        .setLimitOffset(Long.MAX_VALUE))
                .build();
    }

    private static int computeChecksum(String data, long... fields) {
        Hasher checksum = Hashing.crc32c().newHasher();
        Arrays.stream(fields).forEach(checksum::putLong);
        return checksum.putString(data, UTF_8).hash().asInt();
    }

    @Test
    void relaysTheStatusOfTheOwner() throws Exception {
        var call = segments.append();
        call.write(AppendRequest.newBuilder()
                .addAppends(AppendHeader.newBuilder().setLength(1))
                .build());

        assertThatThrownBy(call::read).hasMessageStartingWith("INVALID_ARGUMENT: the append lengths total");
    }

    @Test
    void relaysMaintenanceButNoOtherAdminCall() throws Exception {
        var admin = AdminServiceGrpc.newBlockingV2Stub(channel);
        RunMaintenanceRequest request = RunMaintenanceRequest.newBuilder()
                .setTask(RunMaintenanceRequest.Task.COMPACT)
                .build();

        assertThat(admin.runMaintenance(request)).isEqualTo(AdminResponse.getDefaultInstance());
        assertThat(admin.getNodeStatus(GetNodeStatusRequest.getDefaultInstance())
                        .getNodeId())
                .isEqualTo("node-1");
    }

    private static ByteString appendRandomPayloads(long segmentId) throws Exception {
        OpenWriterRequest open = OpenWriterRequest.newBuilder()
                .addWriters(OpenWriterItem.newBuilder().setSegmentId(segmentId))
                .build();
        AppendHeader.Builder header = AppendHeader.newBuilder()
                .setSegmentId(segmentId)
                .setGeneration(segments.openWriter(open).getReplies(0).getGeneration());
        var call = segments.append();
        ByteString appendedBytes = ByteString.EMPTY;
        for (int length : new int[] {ProtocolLimits.MAX_APPEND_BYTES, 1, 100_000}) {
            byte[] payload = new byte[length];
            new Random(length).nextBytes(payload);
            header.setSequence(header.getSequence() + 1)
                    .setLength(length)
                    .setCrc32C(Hashing.crc32c().hashBytes(payload).asInt());
            call.write(AppendRequest.newBuilder()
                    .addAppends(header)
                    .setPayload(ByteString.copyFrom(payload))
                    .build());
            appendedBytes = appendedBytes.concat(ByteString.copyFrom(payload));
        }
        call.halfClose();
        while (call.hasNext()) {
            assertThat(call.read().getRepliesList()).noneMatch(AppendReply::hasError);
        }
        return appendedBytes;
    }
}
