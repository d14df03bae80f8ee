package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.client.ScriptedNode.ReceivedAppend;
import io.epochstore.client.append.AppendPipeline;
import io.epochstore.client.append.WriterSession;
import io.epochstore.client.call.Connection;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.SubscriptionStart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How much the client sends to a slow or overloaded node, and on which streams. */
class CongestionTest extends ScriptedClusterFixture {
    private static final ByteString MEDIUM_PAYLOAD = ByteString.copyFrom(new byte[64 << 10]);
    private static final ByteString LARGE_PAYLOAD =
            ByteString.copyFrom(new byte[WriterSession.BULK_THRESHOLD_BYTES / 2]);

    @Test
    void overloadStopsSendingWhileEarlierAppendIsUnanswered() throws Exception {
        SegmentWriter markerWriter = openMarkerWriter();
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        submitAppends(writer, PAYLOAD, 2);
        var sent = nodeA.takeAppends(2);
        sent.get(1).refuse(ErrorReason.OVERLOADED);
        assertNothingIsSent(markerWriter);

        submitAppends(writer, PAYLOAD, 1);
        assertNothingIsSent(markerWriter);

        sent.get(0).acknowledge(0);
        assertThat(nodeA.takeAppends(2)).map(ReceivedAppend::getSequence).containsExactly(2L, 3L);
    }

    @Test
    void overloadHalvesResendAndItsRepetitionLeavesOnlyProbe() throws Exception {
        SegmentWriter markerWriter = openMarkerWriter();
        submitAppends(openWriter(nodeA, SEGMENT_ID), MEDIUM_PAYLOAD, 16);
        for (int expectedCount : List.of(16, 8, 1, 1)) {
            nodeA.takeAppends(expectedCount).forEach(append -> append.refuse(ErrorReason.OVERLOADED));
        }
        nodeA.takeAppend().acknowledge(0);
        nodeA.takeAppends(9);
        assertNothingIsSent(markerWriter);

        publishRoute(nodeC.createRoute(0, 2, true));
        assertThat(nodeC.takeAppends(15).get(0).getSequence()).isEqualTo(2);
    }

    @Test
    void nodeThatKeepsRefusingGetsOnlyAProbe() throws Exception {
        submitAppends(openWriter(nodeA, SEGMENT_ID), MEDIUM_PAYLOAD, 4);
        for (int expectedCount : List.of(4, 4, 4, 1)) {
            nodeA.takeAppends(expectedCount).forEach(append -> append.refuse(ErrorReason.CONTAINER_UNAVAILABLE));
        }

        nodeA.takeAppend().acknowledge(0);

        assertThat(nodeA.takeAppends(3)).map(ReceivedAppend::getSequence).containsExactly(2L, 3L, 4L);
    }

    @Test
    void overloadedNodeGetsFewRetriesOfManySubscriptionsAndAllOnceItAccepts() throws Exception {
        int subscriptionCount = 2000;
        for (int index = 0; index < subscriptionCount; index++) {
            var unused = client.subscribe(SEGMENT_ID, index, (offset, data) -> {});
        }

        int refusedCount = 0;
        for (long endNanos = System.nanoTime() + 2_000_000_000; System.nanoTime() - endNanos < 0; ) {
            refusedCount += refuseNextSubscriptions();
        }
        Set<Long> resumedOffsets = new HashSet<>();
        while (resumedOffsets.size() < subscriptionCount) {
            nodeA.subscribes.take().request().getStartsList().forEach(start -> resumedOffsets.add(start.getOffset()));
        }

        assertThat(refusedCount).isLessThan(4 * subscriptionCount);
    }

    @Test
    void retryOfARequestDoesNotWaitForThoseOfRefusedSubscriptions() throws Exception {
        for (int index = 0; index < 3000; index++) {
            var unused = client.subscribe(SEGMENT_ID, index, (offset, data) -> {});
        }
        for (int refusedCount = 0; refusedCount < 3100; ) {
            refusedCount += refuseNextSubscriptions();
        }

        var truncation = client.truncateSegment(SEGMENT_ID, 0);
        nodeA.truncations
                .take()
                .complete(SegmentResponse.newBuilder()
                        .setError(ErrorDetail.newBuilder().setReason(ErrorReason.OVERLOADED))
                        .build());

        // Behind the subscriptions, the retry would wait for a minute.
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(10).toNanos();
        while (nodeA.truncations.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            var unused = refuseNextSubscriptions();
        }
        assertThat(nodeA.truncations).hasSize(1);
        nodeA.truncations.take().complete(SegmentResponse.getDefaultInstance());
        truncation.join();
    }

    /** Answers one request with {@code OVERLOADED}, and returns the number of its subscriptions. */
    private int refuseNextSubscriptions() throws InterruptedException {
        var exchange = nodeA.subscribes.take();
        var response = SubscribeResponse.newBuilder();
        for (SubscriptionStart start : exchange.request().getStartsList()) {
            response.addEventsBuilder()
                    .setSubscriptionId(start.getSubscriptionId())
                    .getErrorBuilder()
                    .setReason(ErrorReason.OVERLOADED);
        }
        exchange.respond(response.build());
        return response.getEventsCount();
    }

    @Test
    void streamWaitsForAcknowledgementsInsteadOfFillingTheBuffer() throws Exception {
        var stream = new SegmentOutputStream(openWriter(nodeA, SEGMENT_ID));
        var upload = new Thread(new FutureTask<>(() -> {
            stream.write(new byte[16 << 20]);
            return null;
        }));

        upload.start();
        ReceivedAppend first = nodeA.takeAppend();
        upload.join(1000);
        assertThat(upload.isAlive()).isTrue();

        first.refuse(ErrorReason.SEGMENT_SEALED);
        upload.join();
    }

    @Test
    void timeoutResendsNoAppendOfOtherWriter() throws Exception {
        SegmentWriter laterWriter = openWriter(nodeA, SEGMENT_ID);
        var expired = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        var first = nodeA.takeAppend();
        long betweenAppendsNanos = System.nanoTime();
        var later = laterWriter.append(PAYLOAD);
        var second = nodeA.takeAppend();

        AppendPipeline pipeline = client.getAppendPipeline();
        pipeline.getLoop()
                .execute(() -> pipeline.getQueue(0, Connection.APPEND_INDEX)
                        .expireAppends(Duration.ZERO, betweenAppendsNanos));
        assertFailed(expired, OutcomeUnknownException.class);

        first.acknowledge(0);
        second.acknowledge(9);

        assertThat(later.join().offset()).isEqualTo(9);
        assertThat(nodeA.appends).isEmpty();
    }

    @Test
    void bulkWritersLeaveSharedStreamOnceTheirAppendsAreAcknowledged() throws Exception {
        SegmentWriter markerWriter = openMarkerWriter();
        Set<Object> streams = new HashSet<>();
        for (int count = 0; count < 2 * Connection.BULK_APPEND_COUNT; count++) {
            submitAppends(openWriter(nodeA, SEGMENT_ID), LARGE_PAYLOAD, 5);
            var onSharedStream = nodeA.takeAppends(2);
            assertNothingIsSent(markerWriter);
            onSharedStream.forEach(append -> append.acknowledge(0));

            var onBulkStream = nodeA.takeAppends(3);
            assertThat(onBulkStream).map(ReceivedAppend::getSequence).containsExactly(3L, 4L, 5L);
            onBulkStream.forEach(append -> streams.add(append.exchange().responses()));
            assertThat(streams).doesNotContain(onSharedStream.get(0).exchange().responses());
        }

        assertThat(streams).hasSize(Connection.BULK_APPEND_COUNT);
    }

    @Test
    void otherWritersBypassBlockedSharedStream() throws Exception {
        nodeA.blockNextAppendStream();
        List<CompletableFuture<AppendResult>> results = new ArrayList<>();
        while (nodeA.appends.isEmpty() && results.size() < 32) {
            results.add(openWriter(nodeA, SEGMENT_ID).append(LARGE_PAYLOAD));
        }

        nodeA.takeAppend().acknowledge(5);

        assertThat(CompletableFuture.anyOf(results.toArray(CompletableFuture<?>[]::new))
                        .join())
                .isEqualTo(new AppendResult(1, 5));
    }

    /** Moves container 1 to node A, so that the returned writer shares a stream with those of container 0. */
    private SegmentWriter openMarkerWriter() throws InterruptedException {
        publishRoute(nodeA.createRoute(1, 2, true));
        return openWriter(nodeA, CONTAINER_1_SEGMENT_ID);
    }

    /** Streams are ordered, so after this round trip the client has also handled all earlier replies. */
    private void assertNothingIsSent(SegmentWriter markerWriter) throws InterruptedException {
        var result = markerWriter.append(PAYLOAD);
        ReceivedAppend marker = nodeA.takeAppend();
        assertThat(marker.header().getSegmentId()).isEqualTo(CONTAINER_1_SEGMENT_ID);
        marker.acknowledge(0);
        result.join();
        assertThat(nodeA.appends).isEmpty();
    }

    private static void submitAppends(SegmentWriter writer, ByteString payload, int count) {
        assertThat(Stream.generate(() -> writer.append(payload)).limit(count)).noneMatch(CompletableFuture::isDone);
    }
}
