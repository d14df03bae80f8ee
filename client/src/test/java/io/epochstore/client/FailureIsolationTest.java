package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochstore.client.ScriptedNode.ReceivedAppend;
import io.epochstore.client.call.Errors;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.OpenWriterReply;
import io.epochstore.protocol.v1.OpenWriterResponse;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.SubscriptionEvent;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every failure reaches the calls that it affects, and leaves the client usable. */
class FailureIsolationTest extends ScriptedClusterFixture {
    @Test
    void checkedExceptionOfListenerFailsOnlyItsSubscription() throws Exception {
        Subscription failing =
                client.subscribe(SEGMENT_ID, 0, (offset, data) -> throwUndeclared(new IOException("injected")));
        var stream = nodeA.subscribes.take();
        List<String> delivered = new CopyOnWriteArrayList<>();
        Subscription other = client.subscribe(SEGMENT_ID, 0, (offset, data) -> delivered.add(data.toStringUtf8()));
        nodeA.subscribes.take();

        var event = SubscriptionEvent.newBuilder().setLength(1).setEndOfSegment(true);
        stream.respond(SubscribeResponse.newBuilder()
                .addEvents(event.setSubscriptionId(1))
                .addEvents(event.setSubscriptionId(2))
                .setPayload(ByteString.copyFromUtf8("aa"))
                .build());

        assertFailed(failing.getCompletion(), IOException.class);
        assertThat(other.getCompletion().join()).isOne();
        assertThat(delivered).containsExactly("a");
    }

    @Test
    void malformedOwnerAddressDelaysOnlyItsContainer() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        publishRoute(nodeC.createRoute(0, 2, true).toBuilder()
                .setAddress("not an address")
                .build());
        // Once the client follows this route, it also has the previous one.
        publishRoute(nodeA.createRoute(1, 2, true));
        SegmentWriter otherWriter = openWriter(nodeA, CONTAINER_1_SEGMENT_ID);

        var delayed = writer.append(PAYLOAD);
        var other = otherWriter.append(PAYLOAD);
        nodeA.takeAppend().acknowledge(1);
        assertThat(other.join().offset()).isOne();

        publishRoute(nodeC.createRoute(0, 3, true));
        nodeC.takeAppend().acknowledge(2);
        assertThat(delayed.join().offset()).isEqualTo(2);
    }

    @Test
    void exceptionInLoopTaskFailsPendingCallsButNotLaterOnes() throws Exception {
        SegmentWriter idleWriter = openWriter(nodeA, SEGMENT_ID);
        var append = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        nodeA.takeAppend();
        var read = client.read(SEGMENT_ID, 0, 1);
        Subscription subscription = client.subscribe(SEGMENT_ID, 0, (offset, data) -> {});

        // The event's length exceeds the payload.
        nodeA.subscribes
                .take()
                .respond(SubscribeResponse.newBuilder()
                        .addEvents(SubscriptionEvent.newBuilder().setLength(1))
                        .build());

        assertFailed(append, OutcomeUnknownException.class);
        assertFailed(read, UnavailableException.class);
        assertFailed(subscription.getCompletion(), UnavailableException.class);
        publishRoute(nodeC.createRoute(0, 2, true));
        var later = idleWriter.append(PAYLOAD);
        nodeC.takeAppend().acknowledge(9);
        assertThat(later.join().offset()).isEqualTo(9);
    }

    @Test
    void subscriptionFailsOnceAnotherClusterHasReplacedItsOwn() throws Exception {
        try (var foreignNode = new ScriptedNode("other-cluster")) {
            nodes.forEach(node -> node.addMember(foreignNode));
            reconnectClient(createConfig().setConnectTimeout(Duration.ofSeconds(2)));
            Subscription subscription = client.subscribe(SEGMENT_ID, 0, (offset, data) -> {});
            nodeA.subscribes.take();

            nodes.forEach(ScriptedNode::close);

            assertThatThrownBy(subscription.getCompletion()::join)
                    .hasCauseInstanceOf(UnavailableException.class)
                    .hasMessageContainingAll(foreignNode.getAddress(), "other-cluster");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"DATA_CORRUPTED", "INTERNAL"})
    void writerResendsAfterReadErrorOfNode(ErrorReason reason) throws Exception {
        SegmentWriter otherWriter = openWriter(nodeA, SEGMENT_ID);
        var results = submitAppends(openWriter(nodeA, SEGMENT_ID), 2);
        var other = otherWriter.append(PAYLOAD);
        var sent = nodeA.takeAppends(3);
        sent.get(0).refuse(reason);
        sent.get(1).refuse(ErrorReason.SEQUENCE_GAP);

        var resent = nodeA.takeAppends(2);
        sent.get(2).acknowledge(0);
        assertThat(other.join().offset()).isZero();
        resent.forEach(append -> append.acknowledge(append.getSequence()));

        assertThat(resent).map(ReceivedAppend::payload).containsOnly(PAYLOAD);
        assertThat(results).map(result -> result.join().offset()).containsExactly(1L, 2L);
    }

    @Test
    void refusalOfOneOpenDoesNotAffectTheOthersOfItsBatch() throws Exception {
        reconnectClient(createConfig().setLinger(Duration.ofMillis(500)));
        var refused = client.openWriter(SEGMENT_ID);
        var applied = client.openWriter(SEGMENT_ID);

        nodeA.opens
                .take()
                .complete(OpenWriterResponse.newBuilder()
                        .addReplies(createOpenRefusal(ErrorReason.OVERLOADED))
                        .addReplies(OpenWriterReply.newBuilder().setLastSequence(3))
                        .build());

        assertThat(acceptOpen(nodeA, 5)).isOne();
        assertThat(applied.join().getLastSequenceAtOpen()).isEqualTo(3);
        assertThat(refused.join().getLastSequenceAtOpen()).isEqualTo(5);
    }

    @Test
    void definiteRefusalOfOneOpenDoesNotHideUnknownOutcomeOfAnother() throws Exception {
        reconnectClient(createConfig().setLinger(Duration.ofMillis(500)));
        var results = List.of(client.openWriter(SEGMENT_ID), client.openWriter(SEGMENT_ID));
        var open = nodeA.opens.take();

        open.complete(OpenWriterResponse.newBuilder()
                .addReplies(createOpenRefusal(ErrorReason.NOT_OWNER))
                .addReplies(createOpenRefusal(ErrorReason.OUTCOME_UNKNOWN))
                .build());
        nodeA.opens.take().fail(Status.PERMISSION_DENIED);

        assertFailed(results.get(1), OutcomeUnknownException.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"DATA_CORRUPTED", "OVERLOADED"})
    void openThatMayHaveFencedHasUnknownOutcome(ErrorReason reason) throws Exception {
        reconnectClient(createConfig().setLinger(Duration.ofMillis(500)));
        var results = List.of(client.openWriter(SEGMENT_ID), client.openWriter(SEGMENT_ID));
        var mismatch = OpenWriterReply.newBuilder()
                .setError(ErrorDetail.newBuilder()
                        .setReason(ErrorReason.VERSION_MISMATCH)
                        .setCurrentVersion(7));
        nodeA.opens
                .take()
                .complete(OpenWriterResponse.newBuilder()
                        .addReplies(mismatch)
                        .addReplies(mismatch)
                        .build());
        nodeA.opens.take().fail(Status.UNAVAILABLE);

        nodeA.opens
                .take()
                .complete(OpenWriterResponse.newBuilder()
                        .addReplies(createOpenRefusal(reason))
                        .addReplies(OpenWriterReply.getDefaultInstance())
                        .build());
        if (reason == ErrorReason.OVERLOADED) {
            nodeA.opens.take().fail(Status.PERMISSION_DENIED);
        }

        assertFailed(results.get(0), OutcomeUnknownException.class);
    }

    @Test
    void timeoutOfAppendIncludesItsWaitForResends() throws Exception {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(3)));
        SegmentWriter otherWriter = openWriter(nodeB, CONTAINER_1_SEGMENT_ID);
        var resumed = client.resumeWriter(SEGMENT_ID, UUID.randomUUID(), 1);
        acceptOpen(nodeA, 1);
        var delayed = submitAppends(resumed.join(), 2).get(1);
        ReceivedAppend resend = nodeA.takeAppend();
        Thread.sleep(700);
        var delayedEndedFirst = otherWriter.append(PAYLOAD).handle((result, failure) -> delayed.isDone());
        Thread.sleep(700);

        resend.acknowledge(0);

        assertThat(delayedEndedFirst.join()).isTrue();
        assertThatThrownBy(delayed::join).hasMessageContaining("timed out");
    }

    @Test
    void readErrorDoesNotRestartTheTimeout() throws Exception {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(3)));
        SegmentWriter otherWriter = openWriter(nodeB, CONTAINER_1_SEGMENT_ID);
        var resent = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        ReceivedAppend attempt = nodeA.takeAppend();
        Thread.sleep(700); // Exceeds the interval between two checks of the timeouts.
        var resentEndedFirst = otherWriter.append(PAYLOAD).handle((result, failure) -> resent.isDone());

        attempt.refuse(ErrorReason.DATA_CORRUPTED);

        assertThat(resentEndedFirst.join()).isTrue();
    }

    @Test
    void timeoutOfAppendIncludesItsWaitBehindAFullWindow() throws Exception {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(6)));
        SegmentWriter otherWriter = openWriter(nodeB, CONTAINER_1_SEGMENT_ID);
        int windowSize = ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS;
        var delayed =
                submitAppends(openWriter(nodeA, SEGMENT_ID), windowSize + 1).get(windowSize);
        var sent = nodeA.takeAppends(windowSize);
        Thread.sleep(700);
        var delayedEndedFirst = otherWriter.append(PAYLOAD).handle((result, failure) -> delayed.isDone());
        nodeB.takeAppend();
        Thread.sleep(2000);

        sent.forEach(append -> append.acknowledge(0));

        assertThat(delayedEndedFirst.join()).isTrue();
    }

    @Test
    void persistentReadErrorFailsWriterWithItsReason() throws Exception {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(2)));
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);

        do {
            nodeA.takeAppend().refuse(ErrorReason.DATA_CORRUPTED);
            waitUntil(() -> result.isDone() || !nodeA.appends.isEmpty());
        } while (!result.isDone());

        assertRefused(result, ErrorReason.DATA_CORRUPTED);
    }

    @Test
    void lossOfAcknowledgedAppendsFailsWriterWithoutResend() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);

        nodeA.takeAppend()
                .refuse(ErrorDetail.newBuilder()
                        .setReason(ErrorReason.DATA_CORRUPTED)
                        .setOffset(1));

        assertRefused(result, ErrorReason.DATA_CORRUPTED);
    }

    private static OpenWriterReply createOpenRefusal(ErrorReason reason) {
        return OpenWriterReply.newBuilder()
                .setError(Errors.createError(reason, "injected"))
                .build();
    }

    @SuppressWarnings("unchecked") // The erased cast is what bypasses the compiler's check.
    private static <T extends Exception> void throwUndeclared(Exception failure) throws T {
        throw (T) failure;
    }
}
