package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochstore.client.AdminClient;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentWriter;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ListSegmentsRequest;
import io.epochstore.protocol.v1.OpenWriterItem;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.PrefixRequest;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.PrefixSubscriptionStart;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.SubscriptionEvent;
import io.epochstore.protocol.v1.SubscriptionLimit;
import io.epochstore.protocol.v1.SubscriptionStart;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Calls one node through generated stubs, as a client in another language would. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProtocolTest {
    private static TestCluster cluster;
    private static ManagedChannel channel;
    private static SegmentServiceGrpc.SegmentServiceBlockingV2Stub segments;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1);
        channel = NettyChannelBuilder.forTarget(cluster.getNode("node-0").getAddress())
                .maxInboundMessageSize(ProtocolLimits.MAX_MESSAGE_BYTES)
                .usePlaintext()
                .build();
        segments = SegmentServiceGrpc.newBlockingV2Stub(channel);
    }

    @AfterAll
    static void stopNode() {
        channel.shutdownNow();
        cluster.close();
    }

    /** The keepalive of a client or a relay waits behind such a request, and only a frame of the node prevents its timeout. */
    @Test
    void slowRequestIsAnsweredWithKeepalives() throws Exception {
        try (var connection = new RawConnection(
                HostAndPort.fromString(cluster.getNode("node-0").getAddress()).getPort())) {
            connection.startCall(SegmentServiceGrpc.getAppendMethod());
            connection.sendPartialRequest(1 << 20, 0);

            int pingCount = 0;
            for (int frameCount = 0; frameCount < 100 && pingCount < 2; frameCount++) {
                Thread.sleep(100);
                connection.sendData(new byte[1000]);
                pingCount += connection.countReceivedFrames(Http2FrameTypes.PING);
            }

            assertThat(pingCount).isGreaterThanOrEqualTo(2);
        }
    }

    @Test
    void resumptionWithAGapFencesNothing() {
        EpochstoreClient client = cluster.getClient();
        long segmentId = cluster.createSegment(0);
        SegmentWriter writer = client.openWriter(segmentId).join();
        assertThat(writer.append(new byte[1]).join().sequence()).isOne();

        assertThatThrownBy(client.resumeWriter(segmentId, writer.getWriterId(), 3)::join)
                .cause()
                .hasFieldOrPropertyWithValue("reason", ErrorReason.SEQUENCE_GAP);

        assertThat(writer.append(new byte[1]).join().offset()).isOne();
        assertThat(client.resumeWriter(segmentId, writer.getWriterId(), 3)
                        .join()
                        .getNextSequence())
                .isEqualTo(3);
    }

    @Test
    void refusesInvalidAppendsWithoutFailingTheirBatch() throws Exception {
        long segmentId = cluster.createSegment(0);
        OpenWriterRequest open = OpenWriterRequest.newBuilder()
                .addWriters(OpenWriterItem.newBuilder().setSegmentId(segmentId))
                .build();
        var checksum = new CRC32C();
        checksum.update(0);
        AppendHeader valid = AppendHeader.newBuilder()
                .setSegmentId(segmentId)
                .setGeneration(segments.openWriter(open).getReplies(0).getGeneration())
                .setSequence(1)
                .setLength(1)
                .setCrc32C((int) checksum.getValue())
                .build();
        int oversizedLength = ProtocolLimits.MAX_APPEND_BYTES + 1;

        BlockingClientCall<AppendRequest, AppendResponse> call = segments.append();
        call.write(AppendRequest.newBuilder()
                .addAppends(valid.toBuilder().setRequestId(1).setCrc32C(1))
                .addAppends(valid.toBuilder().setRequestId(2).setLength(oversizedLength))
                .addAppends(valid.toBuilder().setRequestId(3).setExpectedOffset(-1))
                .addAppends(valid.toBuilder().setRequestId(4).setSegmentId(0xFFFF))
                .addAppends(valid.toBuilder().setRequestId(5))
                .addAppends(valid.toBuilder().setRequestId(6).setSequence(2).setExpectedOffset(9))
                .setPayload(ByteString.copyFrom(new byte[oversizedLength + 5]))
                .build());
        call.halfClose();
        Map<Long, ErrorDetail> errors = new TreeMap<>();
        while (call.hasNext()) {
            call.read().getRepliesList().forEach(reply -> errors.put(reply.getRequestId(), reply.getError()));
        }

        assertThat(errors.values())
                .extracting(ErrorDetail::getReason)
                .containsExactly(
                        ErrorReason.CHECKSUM_MISMATCH,
                        ErrorReason.APPEND_TOO_LARGE,
                        ErrorReason.INVALID_ARGUMENT,
                        ErrorReason.INVALID_ARGUMENT,
                        ErrorReason.ERROR_REASON_UNSPECIFIED,
                        ErrorReason.OFFSET_MISMATCH);
        assertThat(errors.get(6L).getOffset()).isOne();
    }

    @Test
    void failsAppendStreamWhoseLengthsDisagreeWithPayload() throws Exception {
        BlockingClientCall<AppendRequest, AppendResponse> call = segments.append();
        call.write(AppendRequest.newBuilder()
                .addAppends(AppendHeader.newBuilder().setLength(-1))
                .addAppends(AppendHeader.newBuilder().setLength(1))
                .build());

        assertThatThrownBy(call::read).hasMessageStartingWith("INVALID_ARGUMENT: the append lengths total");
    }

    @Test
    void refusesOversizedBatchAndPage() throws Exception {
        OpenWriterRequest batch = OpenWriterRequest.newBuilder()
                .addAllWriters(
                        Collections.nCopies(ProtocolLimits.MAX_BATCH_ITEMS + 1, OpenWriterItem.getDefaultInstance()))
                .build();
        ListSegmentsRequest page = ListSegmentsRequest.newBuilder()
                .setPageSize(ProtocolLimits.MAX_LIST_PAGE_SIZE + 1)
                .build();

        assertThatThrownBy(() -> segments.openWriter(batch)).hasMessageContaining("the limit is 8192");
        assertThat(segments.listSegments(page).getError().getReason()).isEqualTo(ErrorReason.INVALID_ARGUMENT);
    }

    @Test
    void subscriptionStopsAtItsLimitWithoutBlockingOthers() throws Exception {
        long segmentId = cluster.createSegment(1);
        cluster.getClient()
                .openWriter(segmentId)
                .join()
                .append(ByteString.copyFromUtf8("data"))
                .join();
        SubscriptionStart.Builder start = SubscriptionStart.newBuilder().setSegmentId(segmentId);
        BlockingClientCall<SubscribeRequest, SubscribeResponse> call = segments.subscribe();

        call.write(SubscribeRequest.newBuilder()
                .addStarts(start.setSubscriptionId(1))
                .addStarts(start.setSubscriptionId(2).setLimitOffset(1))
                .build());
        assertThat(call.read().getEventsList())
                .extracting(SubscriptionEvent::getSubscriptionId)
                .containsExactly(2L);

        call.write(SubscribeRequest.newBuilder()
                .addLimits(SubscriptionLimit.newBuilder().setSubscriptionId(1).setLimitOffset(4))
                .build());
        SubscribeResponse resumed = call.read();
        assertThat(resumed.getEventsList())
                .extracting(SubscriptionEvent::getSubscriptionId)
                .containsExactly(1L);
        assertThat(resumed.getPayload().toStringUtf8()).isEqualTo("data");
        call.halfClose();
    }

    @Test
    void halfClosedCallEndsWithItsLastSubscription() throws Exception {
        long segmentId = cluster.createSegment(1);
        BlockingClientCall<SubscribeRequest, SubscribeResponse> call = segments.subscribe();
        call.write(SubscribeRequest.newBuilder()
                .addStarts(
                        SubscriptionStart.newBuilder().setSegmentId(segmentId).setLimitOffset(Long.MAX_VALUE))
                .build());
        call.halfClose();

        cluster.getClient()
                .openWriter(segmentId)
                .join()
                .append(ByteString.copyFromUtf8("data"))
                .join();
        assertThat(call.read())
                .isNotNull()
                .extracting(SubscribeResponse::getPayload)
                .isEqualTo(ByteString.copyFromUtf8("data"));

        cluster.getClient().sealSegment(segmentId).join();
        assertThat(call.read().getEventsList())
                .extracting(SubscriptionEvent::getEndOfSegment)
                .containsExactly(true);
        assertThat(call.read()).isNull();
    }

    @Test
    void halfClosedCallWithoutSubscriptionsEnds() throws Exception {
        BlockingClientCall<SubscribeRequest, SubscribeResponse> call = segments.subscribe();
        call.halfClose();

        assertThat(call.read()).isNull();
    }

    @Test
    void stalledReadersDelayNeitherAppendsNorOtherReads() throws Exception {
        long segmentId = cluster.createSegment(2);
        byte[] payload = new byte[ProtocolLimits.MAX_APPEND_BYTES];
        new Random(1).nextBytes(payload);
        BlockingClientCall<SubscribeRequest, SubscribeResponse> tail = segments.subscribe();
        tail.write(SubscribeRequest.newBuilder()
                .addStarts(
                        SubscriptionStart.newBuilder().setSegmentId(segmentId).setLimitOffset(Long.MAX_VALUE))
                .build());
        SegmentWriter writer = cluster.getClient().openWriter(segmentId).join();
        writer.append(payload).join();
        BlockingClientCall<?, ReadResponse> stalledRead =
                segments.read(ReadRequest.newBuilder().setSegmentId(segmentId).build());
        writer.append(payload).join();
        cluster.getClient().sealSegment(segmentId).join();

        assertThat(cluster.getClient()
                        .read(segmentId, payload.length, payload.length)
                        .join()
                        .toByteArray())
                .isEqualTo(payload);
        stalledRead.cancel("end of test", null);
        ByteString delivered = ByteString.EMPTY;
        while (delivered.size() < 2 * payload.length) {
            delivered = delivered.concat(tail.read().getPayload());
        }
        assertThat(delivered.substring(payload.length).toByteArray()).isEqualTo(payload);
        tail.halfClose();
    }

    @Test
    void subscriptionsBeyondSendBudgetReceiveEveryByteInOrder() throws Exception {
        long segmentId = cluster.createSegment(3);
        SubscribeRequest.Builder request = SubscribeRequest.newBuilder();
        long[] nextOffsets = new long[50];
        for (int index = 0; index < nextOffsets.length; index++) {
            request.addStartsBuilder()
                    .setSubscriptionId(index)
                    .setSegmentId(segmentId)
                    .setLimitOffset(Long.MAX_VALUE);
        }
        BlockingClientCall<SubscribeRequest, SubscribeResponse> call = segments.subscribe();
        call.write(request.build());
        int length = 5 << 20;
        cluster.getClient()
                .openWriter(segmentId)
                .join()
                .append(new byte[length])
                .join();

        while (Longs.min(nextOffsets) < length) {
            for (SubscriptionEvent event : call.read().getEventsList()) {
                assertThat(event.getOffset()).isEqualTo(nextOffsets[(int) event.getSubscriptionId()]);
                nextOffsets[(int) event.getSubscriptionId()] += event.getLength();
            }
        }
        assertThat(nextOffsets).containsOnly(length);
        call.halfClose();
    }

    @Test
    void refusesMoveToUnknownNodeAndDrainOfLastNode() {
        AdminClient admin = cluster.getClient().getAdmin();

        assertThatThrownBy(admin.moveContainer(0, "absent")::join).hasMessageContaining("no live node has the id");
        assertThatThrownBy(admin.drainNode("node-0")::join).hasMessageContaining("no other node can take");
    }

    @Test
    void reportsHealth() {
        assertThat(HealthGrpc.newBlockingStub(channel)
                        .check(HealthCheckRequest.getDefaultInstance())
                        .getStatus())
                .isEqualTo(HealthCheckResponse.ServingStatus.SERVING);
    }

    @Test
    void prefixSubscriptionRefusesMalformedRequests() throws Exception {
        PrefixRequest start = PrefixRequest.newBuilder()
                .setStart(PrefixSubscriptionStart.getDefaultInstance())
                .build();
        PrefixRequest offset =
                PrefixRequest.newBuilder().addSegmentIds(1 << 16).addOffsets(0).build();

        for (List<PrefixRequest> requests : List.of(
                List.of(offset),
                List.of(offset.toBuilder().clearOffsets().build()),
                List.of(offset, offset, start),
                List.of(start, offset),
                List.of(start, start),
                List.of(start.toBuilder()
                        .setStart(PrefixSubscriptionStart.newBuilder().setContainerId(-1))
                        .build()))) {
            BlockingClientCall<PrefixRequest, PrefixResponse> call = segments.subscribePrefix();
            for (PrefixRequest request : requests) {
                call.write(request);
            }
            call.halfClose();

            assertThat(call.read().getError().getReason())
                    .as("%s", requests)
                    .isIn(ErrorReason.INVALID_ARGUMENT, ErrorReason.SEGMENT_NOT_FOUND);
            assertThat(call.read()).isNull();
        }
    }

    @Test
    void errorOrCancellationEndsOnlyItsPrefixSession() throws Exception {
        long segmentId = cluster.createSegment(0);
        String name = cluster.getClient().getSegmentInfo(segmentId).join().name();
        BlockingClientCall<PrefixRequest, PrefixResponse> call = segments.subscribePrefixes();
        for (int sessionId = 1; sessionId <= 3; sessionId++) {
            call.write(PrefixRequest.newBuilder()
                    .setSessionId(sessionId)
                    .setStart(PrefixSubscriptionStart.newBuilder()
                            .setNamePrefix(name)
                            .setContainerId(sessionId == 1 ? -1 : 0))
                    .setLimitBytes(100)
                    .build());
            PrefixResponse response = call.read();
            assertThat(response.getSessionId()).isEqualTo(sessionId);
            assertThat(response.hasError()).isEqualTo(sessionId == 1);
        }
        call.write(PrefixRequest.newBuilder().setSessionId(2).setCancel(true).build());
        // The node answers this after it has applied the cancellation.
        call.write(PrefixRequest.newBuilder().setSessionId(4).addOffsets(0).build());
        assertThat(call.read().getError().getReason()).isEqualTo(ErrorReason.INVALID_ARGUMENT);

        cluster.getClient().openWriter(segmentId).join().append(new byte[10]).join();

        PrefixResponse delivery = call.read();
        assertThat(delivery.getSessionId()).isEqualTo(3);
        assertThat(delivery.getLengthsList()).containsExactly(10);
        call.cancel("done", null);
    }

    @Test
    void prefixSubscriptionSendsNothingBeyondItsLimit() throws Exception {
        long segmentId = cluster.createSegment(0);
        cluster.getClient().openWriter(segmentId).join().append(new byte[10]).join();
        BlockingClientCall<PrefixRequest, PrefixResponse> call = segments.subscribePrefix();
        String name = cluster.getClient().getSegmentInfo(segmentId).join().name();

        call.write(PrefixRequest.newBuilder()
                .setStart(PrefixSubscriptionStart.newBuilder().setNamePrefix(name))
                .build());
        for (int limitBytes : List.of(4, 8)) {
            call.write(PrefixRequest.newBuilder().setLimitBytes(limitBytes).build());
            PrefixResponse response = call.read();
            while (response.getPayload().isEmpty()) {
                response = call.read();
            }
            assertThat(response.getOffsetsList()).containsExactly(limitBytes - 4L);
            assertThat(response.getLengthsList()).containsExactly(4);
        }
        call.cancel("the test has ended", null);
    }
}
