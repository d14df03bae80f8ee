package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.OpenWriterReply;
import io.epochstore.protocol.v1.OpenWriterResponse;
import io.epochstore.protocol.v1.SegmentResponse;
import io.grpc.Status;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the client sends and reports when a reply is lost or a result has not reached the application. */
class RetrySafetyTest extends ScriptedClusterFixture {
    private static final int WINDOW = ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS;

    @Test
    void setRetentionIsNotRepeatedOverNewerPolicy() throws Exception {
        var result = client.setRetention(SEGMENT_ID, RetentionPolicy.KEEP_ALL);
        nodeA.retentionChanges.take().complete(createMismatch(4));
        nodeA.retentionChanges.take().fail(Status.UNAVAILABLE);

        var retry = nodeA.retentionChanges.take();
        retry.complete(createMismatch(6));

        assertThat(retry.request().getExpectedVersion()).isEqualTo(4);
        assertFailed(result, OutcomeUnknownException.class);
        assertThat(nodeA.retentionChanges).isEmpty();
    }

    @Test
    void setRetentionFollowsVersionsWhileNoAttemptCanHaveApplied() throws Exception {
        var result = client.setRetention(SEGMENT_ID, RetentionPolicy.KEEP_ALL);
        nodeA.retentionChanges.take().fail(Status.UNAVAILABLE);
        nodeA.retentionChanges.take().complete(createMismatch(4));
        nodeA.retentionChanges.take().complete(createMismatch(5));

        var last = nodeA.retentionChanges.take();
        last.complete(SegmentResponse.getDefaultInstance());

        assertThat(last.request().getExpectedVersion()).isEqualTo(5);
        assertThat(result.join().retention()).isEqualTo(RetentionPolicy.KEEP_ALL);
    }

    @Test
    void firstAttemptStatesVersionZeroBecauseAnAbsentOneIsUnchecked() throws Exception {
        assertThat(client.createSegment(findNameInFirstContainer())).isNotDone();

        var request = nodeA.creates.take().request();

        assertThat(request.hasExpectedVersion()).isTrue();
        assertThat(request.getExpectedVersion()).isZero();
    }

    @Test
    void firstAttemptOfDrainStatesVersionZero() throws Exception {
        // A drain goes to any node that sends routes, so only node A may remain.
        nodeB.close();
        nodeC.close();
        assertThat(client.getAdmin().drainNode("node")).isNotDone();

        var request = nodeA.drains.take().request();

        assertThat(request.hasExpectedVersion()).isTrue();
        assertThat(request.getExpectedVersion()).isZero();
    }

    @Test
    void createIsNotRepeatedAfterItsNameWasDeleted() throws Exception {
        var result = client.createSegment(findNameInFirstContainer());
        nodeA.creates.take().complete(createMismatch(4));
        nodeA.creates.take().fail(Status.UNAVAILABLE);

        var retry = nodeA.creates.take();
        retry.complete(createMismatch(6));

        assertThat(retry.request().getExpectedVersion()).isEqualTo(4);
        assertFailed(result, OutcomeUnknownException.class);
        assertThat(nodeA.creates).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void createFollowsVersionOfNewOwnerOnlyIfPreviousOwnerRefusedIt(boolean refused) throws Exception {
        var result = client.createSegment(findNameInFirstContainer());
        nodeA.creates.take().complete(createMismatch(4));
        var superseded = nodeA.creates.take();
        publishRoute(nodeA.createRoute(1, 2, true));
        publishRoute(nodeC.createRoute(0, 2, true));
        var retry = nodeC.creates.take();

        if (refused) {
            superseded.complete(createRefusal(ErrorReason.NOT_OWNER));
            // This reply follows the refusal on the same connection.
            var laterCall = client.truncateSegment(CONTAINER_1_SEGMENT_ID, 0);
            nodeA.truncations.take().complete(SegmentResponse.getDefaultInstance());
            laterCall.join();
        }
        retry.complete(createMismatch(6));

        if (refused) {
            nodeC.creates.take().complete(SegmentResponse.getDefaultInstance());
            result.join();
        } else {
            assertFailed(result, OutcomeUnknownException.class);
            assertThat(nodeC.creates).isEmpty();
        }
    }

    @Test
    void truncationAboveLengthIsUnknownWhileDelayedCopyCanApply() throws Exception {
        var result = client.truncateSegment(SEGMENT_ID, 100);
        nodeA.truncations.take().fail(Status.UNAVAILABLE);
        nodeA.truncations
                .take()
                .complete(SegmentResponse.newBuilder()
                        .setError(ErrorDetail.newBuilder().setReason(ErrorReason.OFFSET_OUT_OF_RANGE))
                        .build());

        assertFailed(result, OutcomeUnknownException.class);
    }

    @Test
    void createWithLostReplyIsUnknownIfItsNameHasAnotherSegment() throws Exception {
        var result = client.createSegment(findNameInFirstContainer());
        nodeA.creates.take().complete(createMismatch(4));
        nodeA.creates.take().fail(Status.UNAVAILABLE);
        nodeA.creates.take().complete(createRefusal(ErrorReason.SEGMENT_EXISTS));

        assertFailed(result, OutcomeUnknownException.class);
    }

    @Test
    void createIsRefusedIfOnlyItsVersionRequestLostTheReply() throws Exception {
        var result = client.createSegment(findNameInFirstContainer());
        nodeA.creates.take().fail(Status.UNAVAILABLE);
        nodeA.creates.take().complete(createRefusal(ErrorReason.SEGMENT_EXISTS));

        assertRefused(result, ErrorReason.SEGMENT_EXISTS);
    }

    @Test
    void mutationWithLostReplyIsUnknownIfItsSegmentIsDeleted() throws Exception {
        var result = client.truncateSegment(SEGMENT_ID, 100);
        nodeA.truncations.take().fail(Status.UNAVAILABLE);
        nodeA.truncations.take().complete(createRefusal(ErrorReason.SEGMENT_NOT_FOUND));

        assertFailed(result, OutcomeUnknownException.class);
    }

    @Test
    void fencingOpenWithLostReplyIsUnknownIfItsSegmentIsDeleted() throws Exception {
        var result = client.openWriter(SEGMENT_ID, new UUID(0, 1));
        refuseOpen(createMismatch(4).getError());
        nodeA.opens.take().fail(Status.UNAVAILABLE);
        refuseOpen(createRefusal(ErrorReason.SEGMENT_NOT_FOUND).getError());

        assertFailed(result, OutcomeUnknownException.class);
    }

    @Test
    void undeliveredResultsAreNeitherAcknowledgedNorDisplaced() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        SegmentWriter otherWriter = openWriter(nodeA, SEGMENT_ID);
        var callbackRelease = new CompletableFuture<Void>();
        var firstCallback = writer.append(PAYLOAD).thenRun(callbackRelease::join);
        var results =
                Stream.generate(() -> writer.append(PAYLOAD)).limit(WINDOW).toList();
        var received = nodeA.takeAppends(WINDOW);
        received.subList(0, WINDOW - 1).forEach(append -> append.acknowledge(0));
        received.get(WINDOW - 1).refuse(ErrorReason.OVERLOADED);

        var resent = nodeA.takeAppend();
        assertThat(resent.header().getAcknowledgedSequence()).isZero();
        resent.acknowledge(0);
        assertThat(otherWriter.append(PAYLOAD)).isNotDone();
        assertThat(nodeA.takeAppend().getSequence()).isEqualTo(1);

        callbackRelease.complete(null);
        firstCallback.join();
        assertThat(nodeA.takeAppend().getSequence()).isEqualTo(results.size() + 1);
    }

    @Test
    void callbackThatFillsAppendBufferDoesNotDeadlock() throws Exception {
        reconnectClient(createConfig().setAppendBufferBytes(WINDOW << 10));
        int appendCount = 8 * WINDOW;
        var results = client.openWriter(SEGMENT_ID)
                .thenApply(writer -> Stream.generate(() -> writer.append(PAYLOAD))
                        .limit(appendCount)
                        .toList());
        acceptOpen(nodeA, 0);

        for (int count = 0; count < appendCount; count += WINDOW) {
            nodeA.takeAppends(WINDOW).forEach(append -> append.acknowledge(0));
        }

        assertThat(results.join().get(appendCount - 1).join().sequence()).isEqualTo(appendCount);
    }

    private void refuseOpen(ErrorDetail error) throws InterruptedException {
        nodeA.opens
                .take()
                .complete(OpenWriterResponse.newBuilder()
                        .addReplies(OpenWriterReply.newBuilder().setError(error))
                        .build());
    }

    private static SegmentResponse createRefusal(ErrorReason reason) {
        return SegmentResponse.newBuilder()
                .setError(ErrorDetail.newBuilder().setReason(reason))
                .build();
    }

    private static SegmentResponse createMismatch(long currentVersion) {
        return SegmentResponse.newBuilder()
                .setError(ErrorDetail.newBuilder()
                        .setReason(ErrorReason.VERSION_MISMATCH)
                        .setCurrentVersion(currentVersion))
                .build();
    }
}
