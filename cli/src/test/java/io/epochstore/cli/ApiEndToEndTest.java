package io.epochstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.epochstore.client.AdminClient;
import io.epochstore.client.AppendOptions;
import io.epochstore.client.AppendResult;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OutcomeUnknownException;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentOutputStream;
import io.epochstore.client.SegmentWriter;
import io.epochstore.client.Subscription;
import io.epochstore.client.WriterDigest;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ContainerReport;
import io.epochstore.protocol.v1.CreateSegmentRequest;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.OpenWriterItem;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.stub.BlockingClientCall;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every API call and its refusals, on real processes. */
@Timeout(90)
class ApiEndToEndTest {
    private static final ByteString PAYLOAD = ByteString.copyFromUtf8("123456789");
    private static final int PAYLOAD_CRC32C = 0xE3069283;

    private static RunningCluster cluster;
    private static EpochstoreClient client;

    private final String name = "trucks/" + UUID.randomUUID();
    private long segmentId;
    private SegmentWriter writer;

    @BeforeAll
    @Timeout(90)
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        cluster = RunningCluster.start(directory, 2);
        client = cluster.client();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createSegment() {
        segmentId = client.createSegment(name).join().segmentId();
        writer = client.openWriter(segmentId).join();
        assertThat(writer.append(PAYLOAD).join()).isEqualTo(new AppendResult(1, 0));
    }

    @Test
    void sealTruncationAndRetentionSurviveMove() {
        var retention = new RetentionPolicy(Duration.ofDays(730).toMillis(), 1L << 40);
        client.setRetention(segmentId, retention).join();
        client.truncateSegment(segmentId, 4).join();
        client.truncateSegment(segmentId, 2).join();
        client.sealSegment(segmentId).join();

        cluster.moveSegment(segmentId);

        var expected = new SegmentInfo(
                segmentId,
                name,
                4,
                9,
                true,
                retention,
                /* suspended= */ false,
                /* fork= */ null,
                /* retentionVersion= */ 2,
                /* importOpen= */ false);
        assertThat(client.getSegmentInfo(name).join()).isEqualTo(expected);
        assertThat(client.sealSegment(segmentId).join()).isEqualTo(expected);
        assertThat(client.read(segmentId, 4, 100).join().toStringUtf8()).isEqualTo("56789");
        assertRefused(client.read(segmentId, 3, 1), ErrorReason.OFFSET_TRUNCATED);
        assertRefused(
                client.subscribe(segmentId, 3, (offset, data) -> {}).getCompletion(), ErrorReason.OFFSET_TRUNCATED);
        assertRefused(writer.append(PAYLOAD), ErrorReason.SEGMENT_SEALED);
    }

    @Test
    void retentionUpdateKeepsALimitThatWasSetAfterItsRead() {
        var concurrentChangeApplied = new AtomicBoolean();
        try (EpochstoreClient updater =
                EpochstoreClient.connect(new ClientConfig(cluster.processes().getNodeAddresses()))) {
            SegmentInfo updated = updater.updateRetention(segmentId, current -> {
                        if (!concurrentChangeApplied.getAndSet(true)) {
                            client.setRetention(segmentId, RetentionPolicy.ofMaxAge(Duration.ofDays(730)))
                                    .join();
                        }
                        return new RetentionPolicy(current.maxAgeMillis(), 1000);
                    })
                    .join();

            assertThat(updated.retention())
                    .isEqualTo(new RetentionPolicy(Duration.ofDays(730).toMillis(), 1000));
            assertThat(client.getSegmentInfo(segmentId).join()).isEqualTo(updated);
        }
    }

    @Test
    void retentionUpdateOfAListedSegmentReadsOnlyAfterAConcurrentChange() {
        SegmentInfo listed = client.listSegments(name).findFirst().orElseThrow();
        var callCount = new AtomicInteger();

        client.updateRetention(listed, current -> {
                    callCount.incrementAndGet();
                    return new RetentionPolicy(86_400_000, current.maxSizeBytes());
                })
                .join();
        SegmentInfo updated = client.updateRetention(
                        listed, current -> new RetentionPolicy(current.maxAgeMillis(), 1000))
                .join();

        assertThat(callCount).hasValue(1);
        assertThat(updated.retention()).isEqualTo(new RetentionPolicy(86_400_000, 1000));
        assertThat(updated.retentionVersion()).isEqualTo(listed.retentionVersion() + 2);
    }

    @Test
    void deletedSegmentIsDistinctFromItsRecreatedName() {
        Subscription subscription = client.subscribe(segmentId, 0, (offset, data) -> {});
        assertRefused(client.createSegment(name), ErrorReason.SEGMENT_EXISTS);

        client.deleteSegment(segmentId).join();
        assertRefused(client.getSegmentInfo(name), ErrorReason.SEGMENT_NOT_FOUND);
        SegmentInfo recreated = client.createSegment(name).join();
        client.deleteSegment(segmentId).join();

        assertThat(client.getSegmentInfo(recreated.segmentId()).join().length()).isZero();
        Stream.of(
                        subscription.getCompletion(),
                        writer.append(PAYLOAD),
                        client.read(segmentId, 0, 1),
                        client.openWriter(segmentId),
                        client.getSegmentInfo(segmentId),
                        client.sealSegment(segmentId),
                        client.truncateSegment(segmentId, 0),
                        client.findOffset(segmentId, Instant.EPOCH),
                        client.updateRetention(segmentId, policy -> policy),
                        client.setRetention(segmentId, RetentionPolicy.KEEP_ALL))
                .forEach(request -> assertRefused(request, ErrorReason.SEGMENT_NOT_FOUND));
    }

    @Test
    void refusesInvalidOffsetsAndLosesNothing() {
        assertThat(client.read(segmentId, 9, 1).join().size()).isZero();
        assertThat(client.read(segmentId, 0, 0).join().size()).isZero();
        assertRefused(client.read(segmentId, 10, 1), ErrorReason.OFFSET_OUT_OF_RANGE);
        assertRefused(client.read(segmentId, Long.MAX_VALUE, 1), ErrorReason.OFFSET_OUT_OF_RANGE);
        assertRefused(client.read(segmentId, -1, 1), ErrorReason.INVALID_ARGUMENT);
        assertRefused(client.truncateSegment(segmentId, 10), ErrorReason.OFFSET_OUT_OF_RANGE);
        assertRefused(client.truncateSegment(segmentId, -1), ErrorReason.INVALID_ARGUMENT);
        assertRefused(
                client.subscribe(segmentId, 10, (offset, data) -> {}).getCompletion(), ErrorReason.OFFSET_OUT_OF_RANGE);
        assertRefused(
                client.subscribe(segmentId, -1, (offset, data) -> {}).getCompletion(), ErrorReason.INVALID_ARGUMENT);
        Stream.of(writer.appendAt(8, PAYLOAD), writer.append(PAYLOAD))
                .forEach(append -> assertRefused(append, ErrorReason.OFFSET_MISMATCH));

        SegmentWriter reopened =
                client.openWriter(segmentId, writer.getWriterId()).join();

        assertThat(reopened.appendAt(9, PAYLOAD).join()).isEqualTo(new AppendResult(2, 9));
        assertThat(client.read(segmentId, 0, 100).join()).isEqualTo(PAYLOAD.concat(PAYLOAD));
    }

    @Test
    void resumedWriterFencesItsPredecessorAndGetsOriginalOffset() {
        writer.append(PAYLOAD).join();
        cluster.moveSegment(segmentId);

        try (EpochstoreClient restarted =
                EpochstoreClient.connect(cluster.getNonOwner(segmentId).getAddress())) {
            SegmentWriter resumed =
                    restarted.resumeWriter(segmentId, writer.getWriterId(), 2).join();
            assertRefused(writer.append(PAYLOAD), ErrorReason.WRITER_FENCED);
            assertThat(resumed.append(PAYLOAD).join()).isEqualTo(new AppendResult(2, 9));
            assertThat(resumed.append(PAYLOAD).join()).isEqualTo(new AppendResult(3, 18));
        }
    }

    @Test
    void resendingMoreThanOneWindowAppendsNothingTwice() {
        int appendCount = 3 * ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS;
        Stream.generate(() -> writer.append(PAYLOAD))
                .limit(appendCount - 1)
                .toList()
                .getLast()
                .join();

        SegmentWriter resumed =
                client.resumeWriter(segmentId, writer.getWriterId(), 1).join();
        resumed.verifyReplay(WriterDigest.EMPTY, Stream.generate(() -> PAYLOAD).iterator());
        var results = Stream.generate(() -> resumed.append(PAYLOAD))
                .limit(appendCount + 1)
                .toList();

        assertThat(results.getFirst().join().offset()).isEqualTo(AppendResult.UNKNOWN_OFFSET);
        assertThat(results.getLast().join().offset()).isEqualTo(9L * appendCount);
    }

    @Test
    void verifiedReplayAcceptsAppendsWithEventTimes() {
        AppendOptions options = new AppendOptions().setEventTime(Instant.ofEpochSecond(1));
        for (int count = 0; count < 3; count++) {
            writer.append(PAYLOAD, options).join();
        }

        SegmentWriter resumed =
                client.resumeWriter(segmentId, writer.getWriterId(), 1).join();
        resumed.verifyReplay(WriterDigest.EMPTY, Stream.generate(() -> PAYLOAD).iterator());
        var results =
                Stream.generate(() -> resumed.append(PAYLOAD, options)).limit(4).toList();

        assertThat(results.getFirst().join().offset()).isEqualTo(AppendResult.UNKNOWN_OFFSET);
        assertThat(results.getLast().join().offset()).isEqualTo(27);
    }

    @Test
    void expiredResendWithAnotherPayloadFails() {
        writer.append(PAYLOAD).join();
        writer.append(PAYLOAD).join();
        SegmentWriter resumed =
                client.resumeWriter(segmentId, writer.getWriterId(), 1).join();
        ByteString otherPayload = ByteString.copyFromUtf8("987654321");

        var expiredResend = resumed.append(otherPayload);
        var _ = resumed.append(PAYLOAD);
        var _ = resumed.append(PAYLOAD);
        var newAppend = resumed.append(otherPayload);

        assertThatThrownBy(expiredResend::join).cause().isInstanceOf(OutcomeUnknownException.class);
        assertRefused(newAppend, ErrorReason.SEQUENCE_EXPIRED);
        assertThatThrownBy(resumed::close).isInstanceOf(OutcomeUnknownException.class);

        SegmentWriter resumedAtLast =
                client.resumeWriter(segmentId, writer.getWriterId(), 3).join();
        Stream.of(resumedAtLast.append(otherPayload), resumedAtLast.append(otherPayload))
                .forEach(append -> assertRefused(append, ErrorReason.RESEND_MISMATCH));
        assertThat(client.getSegmentInfo(segmentId).join().length()).isEqualTo(27);
    }

    @Test
    void digestVerifiesReplayOfTruncatedAppendsOnAnotherNode() {
        ByteString second = ByteString.copyFromUtf8("second");
        ByteString third = ByteString.copyFromUtf8("third!");
        Stream.of(second, third).forEach(payload -> writer.append(payload).join());
        client.truncateSegment(segmentId, 21).join();
        cluster.moveSegment(segmentId);
        WriterDigest confirmed = WriterDigest.EMPTY.add(PAYLOAD);
        SegmentWriter reopened =
                client.openWriter(segmentId, writer.getWriterId()).join();

        assertReplayRefused(reopened, confirmed, List.of(third, third), ErrorReason.RESEND_MISMATCH);
        assertReplayRefused(reopened, confirmed, List.of(third, second), ErrorReason.RESEND_MISMATCH);
        assertReplayRefused(
                reopened, WriterDigest.EMPTY.add(third), List.of(second, third), ErrorReason.RESEND_MISMATCH);
        assertReplayRefused(reopened, confirmed, List.of(second), ErrorReason.INVALID_ARGUMENT);
        assertReplayRefused(reopened, reopened.getDigestAtOpen().add(third), List.of(), ErrorReason.SEQUENCE_GAP);
        Iterator<ByteString> replay = List.of(second, third, PAYLOAD).iterator();
        reopened.verifyReplay(confirmed, replay);

        assertThat(reopened.append(replay.next()).join()).isEqualTo(new AppendResult(4, 21));
    }

    @Test
    void expiredResendThatDiffersFromVerifiedReplayFails() {
        writer.append(PAYLOAD).join();
        SegmentWriter resumed =
                client.resumeWriter(segmentId, writer.getWriterId(), 1).join();
        resumed.verifyReplay(WriterDigest.EMPTY, List.of(PAYLOAD, PAYLOAD).iterator());

        assertThatThrownBy(resumed.append(ByteString.copyFromUtf8("987654321"))::join)
                .cause()
                .isInstanceOf(OutcomeUnknownException.class);
    }

    private static void assertReplayRefused(
            SegmentWriter verifier, WriterDigest previous, List<ByteString> payloads, ErrorReason expectedReason) {
        assertRefused(
                CompletableFuture.runAsync(() -> verifier.verifyReplay(previous, payloads.iterator()), Runnable::run),
                expectedReason);
    }

    @Test
    void largeDataIsIntactAfterMaintenance() throws IOException {
        byte[] largest = RunningCluster.createRandomBytes(ProtocolLimits.MAX_APPEND_BYTES);
        writer.append(largest).join();
        try (var output = new SegmentOutputStream(writer)) {
            output.write(largest);
            output.write('!');
        }
        byte[] expected = Bytes.concat(largest, largest, new byte[] {'!'});
        int containerId = Routing.getContainerOfSegment(segmentId);

        client.sealSegment(segmentId).join();
        client.getAdmin().compactContainer(containerId).join();
        client.getAdmin().auditContainer(containerId, 0).join();
        client.getAdmin().collectContainer(containerId).join();

        var read = new ByteArrayOutputStream();
        try (InputStream input = client.openInputStream(segmentId, 9, Long.MAX_VALUE)) {
            input.transferTo(read);
        }
        assertThat(Arrays.mismatch(read.toByteArray(), expected)).isEqualTo(-1);
        var tailed = new ByteArrayOutputStream();
        client.subscribe(
                        segmentId,
                        9,
                        (offset, data) -> tailed.writeBytes(data.toByteArray()),
                        Thread::startVirtualThread)
                .getCompletion()
                .join();
        assertThat(Arrays.mismatch(tailed.toByteArray(), expected)).isEqualTo(-1);
    }

    @Test
    void findsOffsetsBeforeAndAfterAllCommits() {
        assertThat(client.findOffset(segmentId, Instant.EPOCH).join()).isZero();
        assertThat(client.findOffset(segmentId, Instant.now().plus(Duration.ofDays(1)))
                        .join())
                .isEqualTo(9);
    }

    @Test
    void listsSeveralPagesPerContainer() {
        List<String> names = IntStream.range(10_000, 14_500)
                .mapToObj(index -> "../🚚 %s/" + index)
                .toList();
        names.stream().map(client::createSegment).toList().forEach(CompletableFuture::join);

        assertThat(client.listSegments("../🚚").map(SegmentInfo::name).toList()).isEqualTo(names);
    }

    @Test
    void sizeRetentionAppliesOnlyAfterItIsResumed() throws InterruptedException {
        AdminClient admin = client.getAdmin();
        admin.setRetentionPaused(true).join();
        RunningCluster.waitUntil(() -> admin.getClusterStatus().join().nodeReports().values().stream()
                .flatMap(node -> node.getContainersList().stream())
                .allMatch(ContainerReport::getRetentionPaused));
        admin.compactContainer(Routing.getContainerOfSegment(segmentId)).join();
        writer.append(PAYLOAD).join();
        client.setRetention(segmentId, RetentionPolicy.ofMaxSize(9)).join();
        admin.collectContainer(Routing.getContainerOfSegment(segmentId)).join();
        assertThat(client.getSegmentInfo(segmentId).join().startOffset()).isZero();

        admin.setRetentionPaused(false).join();

        RunningCluster.waitUntil(() -> client.getSegmentInfo(segmentId).join().startOffset() > 0);
        assertThat(client.read(segmentId, 9, 100).join()).isEqualTo(PAYLOAD);
    }

    @Test
    void refusesInvalidAdministrativeRequests() {
        assertRefused(client.getAdmin().moveContainer(0, "absent"), ErrorReason.NODE_NOT_FOUND);
        assertRefused(client.getAdmin().drainNode("absent"), ErrorReason.NODE_NOT_FOUND);
        assertRefused(client.getAdmin().drainNode("../absent"), ErrorReason.INVALID_ARGUMENT);
        assertRefused(
                client.getAdmin().moveContainer(RunningCluster.CONTAINER_COUNT, "node-0"),
                ErrorReason.INVALID_ARGUMENT);
        assertRefused(client.getAdmin().compactContainer(-1), ErrorReason.INVALID_ARGUMENT);
    }

    /** Uses the generated stubs, because the Java client never sends these requests. */
    @Test
    void nodeRefusesInvalidRequestsPerItem() throws Exception {
        String invalidName = IntStream.range(0, 100)
                .mapToObj(index -> "\n" + index)
                .filter(candidate -> Routing.getContainerOfName(candidate, RunningCluster.CONTAINER_COUNT)
                        == Routing.getContainerOfSegment(segmentId))
                .findFirst()
                .orElseThrow();
        ManagedChannel channel = Grpc.newChannelBuilder(
                        cluster.getOwner(segmentId).getAddress(), InsecureChannelCredentials.create())
                .build();
        try {
            var stub = SegmentServiceGrpc.newBlockingV2Stub(channel);
            assertThat(stub.createSegment(CreateSegmentRequest.newBuilder()
                                    .setName(invalidName)
                                    .build())
                            .getError()
                            .getReason())
                    .isEqualTo(ErrorReason.INVALID_ARGUMENT);
            long generation = stub.openWriter(OpenWriterRequest.newBuilder()
                            .addWriters(OpenWriterItem.newBuilder().setSegmentId(segmentId))
                            .build())
                    .getReplies(0)
                    .getGeneration();
            AppendHeader valid = AppendHeader.newBuilder()
                    .setSegmentId(segmentId)
                    .setGeneration(generation)
                    .setSequence(1)
                    .setCrc32C(PAYLOAD_CRC32C)
                    .build();
            var call = stub.append();

            List<AppendReply> replies = List.of(
                    sendAppend(call, valid.toBuilder().setCrc32C(1), PAYLOAD),
                    sendAppend(call, valid.toBuilder(), ByteString.EMPTY),
                    sendAppend(
                            call,
                            valid.toBuilder(),
                            ByteString.copyFrom(new byte[ProtocolLimits.MAX_APPEND_BYTES + 1])),
                    sendAppend(call, valid.toBuilder().setSequence(2), PAYLOAD),
                    sendAppend(call, valid.toBuilder().setWriterIdLow(1), PAYLOAD));

            assertThat(replies)
                    .extracting(reply -> reply.getError().getReason())
                    .containsExactly(
                            ErrorReason.CHECKSUM_MISMATCH,
                            ErrorReason.INVALID_ARGUMENT,
                            ErrorReason.APPEND_TOO_LARGE,
                            ErrorReason.SEQUENCE_GAP,
                            ErrorReason.WRITER_FENCED);
            assertThat(sendAppend(call, valid.toBuilder(), PAYLOAD).getOffset()).isEqualTo(9);
        } finally {
            channel.shutdownNow();
        }
    }

    private static AppendReply sendAppend(
            BlockingClientCall<AppendRequest, AppendResponse> call, AppendHeader.Builder header, ByteString payload)
            throws Exception {
        call.write(AppendRequest.newBuilder()
                .addAppends(header.setLength(payload.size()))
                .setPayload(payload)
                .build());
        return call.read().getReplies(0);
    }

    private static void assertRefused(CompletableFuture<?> future, ErrorReason expectedReason) {
        assertThatThrownBy(future::join).cause().isInstanceOfSatisfying(RequestRefusedException.class, refusal -> {
            assertThat(refusal.getReason()).as(refusal.getMessage()).isEqualTo(expectedReason);
            assertThat(refusal.getMessage()).isNotBlank();
        });
    }
}
