package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochstore.client.frame.PayloadParts;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.ResponseChecksum;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.ListSegmentsResponse;
import io.epochstore.protocol.v1.PrefixDiscovery;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.SubscriptionEvent;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SegmentReadTest extends ScriptedClusterFixture {
    private static final long OFFSET = 1L << 32;

    @Test
    void rangeReadResumesAtNextByteAndKeepsItsEnd() throws Exception {
        try (SegmentInputStream input = client.openInputStream(SEGMENT_ID, OFFSET, Long.MAX_VALUE)) {
            nodeA.reads.take().respond(createReadResponse(OFFSET, OFFSET + 6, "abc"));
            assertThat(input.read()).isEqualTo('a');
            assertThat(input.getOffset()).isEqualTo(OFFSET + 1);

            publishRoute(nodeC.createRoute(0, 2, true));
            var resumed = nodeC.reads.take();
            resumed.complete(createReadResponse(OFFSET + 3, OFFSET + 6, "def"));

            assertThat(resumed.request().getOffset()).isEqualTo(OFFSET + 3);
            assertThat(resumed.request().getMaxLength()).isEqualTo(3);
            assertThat(input).hasContent("bcdef");
            assertThat(input.getOffset()).isEqualTo(OFFSET + 6);
        }
    }

    @Test
    void rangeReadThatEndsEarlyIsRetried() throws Exception {
        var result = client.read(SEGMENT_ID, 0, 100);
        nodeA.reads.take().complete(createReadResponse(0, 4, "ab"));
        nodeA.reads.take().complete(createReadResponse(2, 4, "cd"));

        assertThat(result.join().toStringUtf8()).isEqualTo("abcd");
    }

    @Test
    void rangeReadDiscardsCorruptedResponsesAndReadsAgain() throws Exception {
        ReadResponse fields = createReadResponse(0, 4, "abcd");
        ReadResponse intact = fields.toBuilder()
                .setCrc32C(PayloadParts.finishChecksum(ResponseChecksum.startRead(fields), fields.getData()))
                .build();
        var result = client.read(SEGMENT_ID, 0, 100);

        nodeA.reads
                .take()
                .complete(intact.toBuilder()
                        .setData(ByteString.copyFromUtf8("abXd"))
                        .build());
        nodeA.reads.take().complete(intact.toBuilder().setEndOffset(0).build());
        nodeA.reads.take().complete(intact);

        assertThat(result.join().toStringUtf8()).isEqualTo("abcd");
    }

    @Test
    void subscriptionDiscardsCorruptedResponseAndSubscribesAgain() throws Exception {
        var delivered = new CompletableFuture<ByteString>();
        try (Subscription subscription = client.subscribe(SEGMENT_ID, 0, (offset, data) -> delivered.complete(data))) {
            for (String receivedData : List.of("abXd", "abcd")) {
                var start = nodeA.subscribes.take();
                List<SubscriptionEvent> events = List.of(SubscriptionEvent.newBuilder()
                        .setSubscriptionId(start.request().getStarts(0).getSubscriptionId())
                        .setLength(4)
                        .build());
                start.respond(SubscribeResponse.newBuilder()
                        .addAllEvents(events)
                        .setCrc32C(PayloadParts.finishChecksum(
                                ResponseChecksum.startEvents(events), ByteString.copyFromUtf8("abcd")))
                        .setPayload(ByteString.copyFromUtf8(receivedData))
                        .build());
            }

            assertThat(delivered.join().toStringUtf8()).isEqualTo("abcd");
        }
    }

    @Test
    void prefixSubscriptionDiscardsCorruptedResponsesAndFailsAtAGap() throws Exception {
        List<String> delivered = new CopyOnWriteArrayList<>();
        PrefixSubscription subscription = client.subscribePrefix(
                PrefixPosition.atStart("t", ScriptedNode.CONTAINER_COUNT).selectShare(0, ScriptedNode.CONTAINER_COUNT),
                new PrefixListener() {
                    @Override
                    public void onData(PrefixSegment segment, long offset, ByteString data) {
                        delivered.add(segment.name() + " " + offset + " " + data.toStringUtf8());
                    }

                    @Override
                    public void onError(DeliveryError error) {
                        delivered.add(error.toString());
                    }
                });
        PrefixDiscovery discovery = PrefixDiscovery.newBuilder()
                .setSegmentId(SEGMENT_ID)
                .setName("t1")
                .build();
        PrefixResponse intact = addChecksum(PrefixResponse.newBuilder()
                .addDiscoveries(discovery)
                .setDiscoveryMark(SEGMENT_ID + 1)
                .addSegmentIds(SEGMENT_ID)
                .addOffsets(0)
                .addLengths(4)
                .setPayload(ByteString.copyFromUtf8("abcd")));

        for (PrefixResponse.Builder corrupted : List.of(
                intact.toBuilder().setPayload(ByteString.copyFromUtf8("abXd")),
                intact.toBuilder().setDiscoveries(0, discovery.toBuilder().setName("t2")),
                intact.toBuilder().setLengths(0, 3),
                intact.toBuilder().clearOffsets())) {
            nodeA.prefixes.take().respond(corrupted.build());
        }
        var call = nodeA.prefixes.take();
        call.respond(intact);
        call.respond(addChecksum(intact.toBuilder().clearDiscoveries().setOffsets(0, 5)));

        assertThatThrownBy(subscription.getCompletion()::join).hasMessageContaining("but expected 4");
        assertThat(delivered).containsExactly("t1 0 abcd");
    }

    private static PrefixResponse addChecksum(PrefixResponse.Builder response) {
        return response.setCrc32C(
                        PayloadParts.finishChecksum(ResponseChecksum.startPrefix(response), response.getPayload()))
                .build();
    }

    @Test
    void receivedBytesDoNotRestartTheTimeout() throws Exception {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(3)));
        var partial = client.read(SEGMENT_ID, 0, 100);
        var call = nodeA.reads.take();
        var partialEndedFirst = client.read(CONTAINER_1_SEGMENT_ID, 0, 100).handle((data, failure) -> partial.isDone());
        nodeB.reads.take();

        call.respond(createReadResponse(0, 4, "ab"));

        assertThat(partialEndedFirst.join()).isTrue();
    }

    @Test
    void receivedBytesRestartTheDefaultTimeout() throws Exception {
        ClientConfig config = createConfig();
        config.requestTimeout = Duration.ofSeconds(3);
        reconnectClient(config);
        var partial = client.read(SEGMENT_ID, 0, 100);
        var call = nodeA.reads.take();
        var partialEndedFirst = client.read(CONTAINER_1_SEGMENT_ID, 0, 100).handle((data, failure) -> partial.isDone());
        nodeB.reads.take();

        call.respond(createReadResponse(0, 4, "ab"));

        assertThat(partialEndedFirst.join()).isFalse();
        assertThatThrownBy(partial::join).hasCauseInstanceOf(UnavailableException.class);
    }

    @Test
    void listenerIsToldOnceOfConsecutiveRefusalsAndGetsDataAfterThem() throws Exception {
        List<String> events = new CopyOnWriteArrayList<>();
        Subscription subscription = client.subscribe(SEGMENT_ID, 0, new SubscriptionListener() {
            @Override
            public void onData(long offset, ByteString data) {
                events.add(data.toStringUtf8());
            }

            @Override
            public void onRefused(RequestRefusedException cause) {
                events.add(cause.getReason().name());
                if (events.contains("abc")) {
                    throw cause;
                }
            }
        });
        var refusal =
                SubscriptionEvent.newBuilder().setError(ErrorDetail.newBuilder().setReason(ErrorReason.OVERLOADED));

        sendEvent(nodeA.subscribes.take(), refusal, "");
        sendEvent(nodeA.subscribes.take(), refusal, "");
        var admitted = nodeA.subscribes.take();
        sendEvent(admitted, SubscriptionEvent.newBuilder(), "abc");
        sendEvent(admitted, refusal, "");

        assertRefused(subscription.getCompletion(), ErrorReason.OVERLOADED);
        assertThat(events).containsExactly("OVERLOADED", "abc", "OVERLOADED");
    }

    @Test
    void rangeReadRejectsGap() throws Exception {
        var result = client.read(SEGMENT_ID, 0, 100);
        nodeA.reads.take().complete(createReadResponse(1, 4, "bcd"));

        assertRefused(result, ErrorReason.INTERNAL);
    }

    @Test
    void idleReaderBoundsWhatTheNodeCanSend() throws Exception {
        String data = "x".repeat(1 << 20);
        try (SegmentInputStream input = client.openInputStream(SEGMENT_ID, 0, Long.MAX_VALUE)) {
            var read = nodeA.reads.take();
            long sentBytes = 0;
            for (int attempt = 0; attempt < 100; attempt++) {
                if (read.responses().isReady()) {
                    read.respond(createReadResponse(sentBytes, Long.MAX_VALUE, data));
                    sentBytes += data.length();
                }
                Thread.sleep(5);
            }
            assertThat(sentBytes).isLessThan(20 << 20);

            input.skipNBytes(sentBytes);
            waitUntil(read.responses()::isReady);
        }
    }

    @Test
    void subscriptionsShareStreamAndResumeAfterRedirect() throws Exception {
        List<String> delivered = new CopyOnWriteArrayList<>();
        Subscription subscription =
                client.subscribe(SEGMENT_ID, 10, (offset, data) -> delivered.add(offset + data.toStringUtf8()));
        var first = nodeA.subscribes.take();
        try (Subscription other = client.subscribe(SEGMENT_ID * 2, 0, (offset, data) -> {})) {
            assertThat(nodeA.subscribes.take().responses()).isSameAs(first.responses());
            assertThat(other.getCompletion()).isNotDone();
        }

        sendEvent(first, SubscriptionEvent.newBuilder().setOffset(10), "abc");
        sendEvent(
                first,
                SubscriptionEvent.newBuilder()
                        .setError(ErrorDetail.newBuilder()
                                .setReason(ErrorReason.NOT_OWNER)
                                .setRedirect(nodeC.createRoute(0, 2, false))),
                "");
        var resumed = nodeC.subscribes.take();
        sendEvent(resumed, SubscriptionEvent.newBuilder().setOffset(13).setEndOfSegment(true), "de");

        assertThat(resumed.request().getStarts(0).getOffset()).isEqualTo(13);
        assertThat(subscription.getCompletion().join()).isEqualTo(15);
        assertThat(delivered).containsExactly("10abc", "13de");
    }

    @Test
    void subscriptionRaisesLimitAfterDelivery() throws Exception {
        reconnectClient(createConfig().setSubscriptionWindowBytes(4));
        Subscription subscription = client.subscribe(SEGMENT_ID, 0, (offset, data) -> {});
        var start = nodeA.subscribes.take();

        sendEvent(start, SubscriptionEvent.newBuilder(), "abcde");

        assertThat(start.request().getStarts(0).getLimitOffset()).isEqualTo(4);
        assertThat(nodeA.subscribes.take().request().getLimits(0).getLimitOffset())
                .isEqualTo(9);
        subscription.close();
        assertThat(subscription.getCompletion().join()).isEqualTo(5);
    }

    @Test
    void smallEventDoesNotRetainItsResponse() throws Exception {
        var delivered = new CompletableFuture<ByteString>();
        try (Subscription subscription = client.subscribe(SEGMENT_ID, 0, (offset, data) -> delivered.complete(data))) {
            var start = nodeA.subscribes.take();
            long subscriptionId = start.request().getStarts(0).getSubscriptionId();
            start.respond(SubscribeResponse.newBuilder()
                    .addEvents(SubscriptionEvent.newBuilder()
                            .setSubscriptionId(subscriptionId)
                            .setLength(10))
                    .addEvents(SubscriptionEvent.newBuilder()
                            .setSubscriptionId(subscriptionId + 1)
                            .setLength(1000))
                    .setPayload(ByteString.copyFrom(new byte[1010]))
                    .build());

            // A slice has a class of its own.
            assertThat(delivered.join()).hasSameClassAs(ByteString.copyFrom(new byte[10]));
        }
    }

    @Test
    void subscriptionsAboveTheLimitOfAStreamUseAnother() throws Exception {
        int subscriptionCount = ProtocolLimits.MAX_STREAM_SUBSCRIPTIONS + 1;
        for (int index = 0; index < subscriptionCount; index++) {
            var unused = client.subscribe(SEGMENT_ID, 0, (offset, data) -> {});
        }

        var countByStream = new IdentityHashMap<Object, Integer>();
        int startCount = 0;
        while (startCount < subscriptionCount) {
            var batch = nodeA.subscribes.take();
            startCount += batch.request().getStartsCount();
            countByStream.merge(batch.responses(), batch.request().getStartsCount(), Integer::sum);
        }

        assertThat(countByStream.values()).allMatch(count -> count <= ProtocolLimits.MAX_STREAM_SUBSCRIPTIONS);
    }

    @Test
    void listenerExceptionEndsSubscription() throws Exception {
        Subscription subscription = client.subscribe(SEGMENT_ID, 0, (offset, data) -> {
            throw new IllegalStateException("injected failure");
        });
        var start = nodeA.subscribes.take();

        sendEvent(start, SubscriptionEvent.newBuilder(), "a");

        assertFailed(subscription.getCompletion(), IllegalStateException.class);
        waitUntil(start.responses()::isCancelled);
    }

    @Test
    void listingRefusesAPrefixWithAnUnpairedSurrogate() {
        assertRefused(
                CompletableFuture.supplyAsync(() -> client.listSegments("a" + Character.MIN_HIGH_SURROGATE)),
                ErrorReason.INVALID_ARGUMENT);
    }

    @Test
    void listingMergesPagesOfAllContainersInByteOrder() throws Exception {
        var names = CompletableFuture.supplyAsync(
                () -> client.listSegments("").map(SegmentInfo::name).toList());
        nodeA.lists.take().complete(createPage(true, "a", "c"));
        // In UTF-16, the supplementary character would precede the fullwidth letter.
        nodeB.lists.take().complete(createPage(false, "b", "🚚"));
        var secondPage = nodeA.lists.take();
        secondPage.complete(createPage(false, "Ｚ"));

        assertThat(secondPage.request().getStartAfterName()).isEqualTo("c");
        assertThat(names.join()).containsExactly("a", "b", "c", "Ｚ", "🚚");
    }

    @Test
    void listingDoesNotContinueWithoutAContainerWhosePageFailed() throws Exception {
        var listing =
                CompletableFuture.supplyAsync(() -> client.listSegments("").iterator());
        nodeA.lists.take().complete(createPage(true, "a"));
        nodeB.lists.take().complete(createPage(false, "b"));
        nodeA.lists
                .take()
                .complete(ListSegmentsResponse.newBuilder()
                        .setError(ErrorDetail.newBuilder().setReason(ErrorReason.DATA_CORRUPTED))
                        .build());

        assertThatThrownBy(listing.join()::next).isInstanceOf(RequestRefusedException.class);
        assertThatThrownBy(listing.join()::next).isInstanceOf(RequestRefusedException.class);
    }

    private static ReadResponse createReadResponse(long offset, long endOffset, String data) {
        return ReadResponse.newBuilder()
                .setOffset(offset)
                .setEndOffset(endOffset)
                .setData(ByteString.copyFromUtf8(data))
                .build();
    }

    private static ListSegmentsResponse createPage(boolean hasMore, String... names) {
        return ListSegmentsResponse.newBuilder()
                .setHasMore(hasMore)
                .addAllSegments(Stream.of(names)
                        .map(name ->
                                SegmentDescription.newBuilder().setName(name).build())
                        .toList())
                .build();
    }

    private static void sendEvent(
            ScriptedNode.Exchange<SubscribeRequest, SubscribeResponse> start,
            SubscriptionEvent.Builder event,
            String data) {
        event.setSubscriptionId(start.request().getStarts(0).getSubscriptionId())
                .setLength(data.length());
        start.respond(SubscribeResponse.newBuilder()
                .addEvents(event)
                .setPayload(ByteString.copyFromUtf8(data))
                .build());
    }
}
