package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.epochstore.client.ScriptedNode.ReceivedAppend;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.RemoveWriterResponse;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentWriterTest extends ScriptedClusterFixture {
    /** A scripted node returns no receipt, like a node of version 0.2.0. */
    @Test
    void annotationIsNotSentToANodeThatIgnoresIt() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);

        for (AppendOptions options : List.of(
                new AppendOptions().setEventTime(Instant.EPOCH),
                new AppendOptions().setAttributeUpdate(new AttributeUpdate().put(1, 1, PAYLOAD)))) {
            assertThatThrownBy(() -> writer.append(PAYLOAD, options)).hasMessageContaining("0.2.0");
        }

        var result = writer.appendAt(0, PAYLOAD);
        nodeA.takeAppend().acknowledge(0);
        assertThat(result.join()).isEqualTo(new AppendResult(1, 0));
    }

    @Test
    void batchesOpensAndAppendsOfManyWriters() throws Exception {
        reconnectClient(createConfig().setLinger(Duration.ofMillis(200)));
        var opens =
                Stream.generate(() -> client.openWriter(SEGMENT_ID)).limit(1000).toList();
        int requestCount = 0;
        for (int openCount = 0; openCount < opens.size(); openCount += acceptOpen(nodeA, 0)) {
            requestCount++;
        }
        var results = opens.stream().map(open -> open.join().append(PAYLOAD)).toList();

        var received = nodeA.takeAppends(results.size());

        assertThat(requestCount).isLessThan(100);
        assertThat(received.stream()
                        .map(append -> append.exchange().responses())
                        .distinct())
                .hasSize(1);
        assertThat(received.stream().map(append -> append.exchange().request()).distinct())
                .hasSizeLessThan(100);
        assertThat(received).allSatisfy(append -> {
            assertThat(append.payload()).isEqualTo(PAYLOAD);
            assertThat(append.header().getCrc32C()).isEqualTo(0xE3069283);
            assertThat(append.header().getGeneration()).isEqualTo(7);
        });
    }

    @Test
    void completesInSequenceOrderWhenRepliesAreReordered() throws Exception {
        List<AppendResult> completed = new CopyOnWriteArrayList<>();
        var results = submitAppends(openWriter(nodeA, SEGMENT_ID), 3).stream()
                .map(result -> result.thenAccept(completed::add))
                .toList();

        Lists.reverse(nodeA.takeAppends(3)).forEach(append -> append.acknowledge(append.getSequence() << 32));

        results.forEach(CompletableFuture::join);
        assertThat(completed)
                .containsExactly(
                        new AppendResult(1, 1L << 32), new AppendResult(2, 2L << 32), new AppendResult(3, 3L << 32));
    }

    @Test
    void resendsInOrderAfterOverloadAndSequenceGap() throws Exception {
        var results = submitAppends(openWriter(nodeA, SEGMENT_ID), 3);
        var first = nodeA.takeAppends(3);
        first.get(1).refuse(ErrorReason.OVERLOADED);
        first.get(0).acknowledge(0);
        results.get(0).join();
        // This result follows the first one on the callback thread, so the first has been delivered.
        openWriter(nodeB, CONTAINER_1_SEGMENT_ID);
        first.get(2).refuse(ErrorReason.SEQUENCE_GAP);

        var second = nodeA.takeAppends(2);
        second.forEach(append -> append.acknowledge(append.getSequence()));

        assertThat(second).extracting(ReceivedAppend::getSequence).containsExactly(2L, 3L);
        assertThat(second.get(0).header().getAcknowledgedSequence()).isEqualTo(1);
        assertThat(results).extracting(result -> result.join().offset()).containsExactly(0L, 2L, 3L);
    }

    @Test
    void limitsUnacknowledgedAppendsPerWriter() throws Exception {
        int limit = ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS;
        var results = submitAppends(openWriter(nodeA, SEGMENT_ID), limit + 5);

        nodeA.takeAppends(limit).get(0).acknowledge(0);

        AppendHeader next = nodeA.takeAppend().header();
        assertThat(next.getSequence()).isEqualTo(limit + 1);
        assertThat(next.getAcknowledgedSequence())
                .isEqualTo(results.get(0).join().sequence());
    }

    @Test
    void refusalFailsAllLaterAppendsOfOnlyThatWriter() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        SegmentWriter otherWriter = openWriter(nodeA, SEGMENT_ID);
        var results = submitAppends(writer, 2);
        var otherResult = otherWriter.append(PAYLOAD);

        var received = nodeA.takeAppends(3);
        received.get(0).refuse(ErrorReason.WRITER_FENCED);
        received.get(1).refuse(ErrorReason.WRITER_FENCED);
        received.get(2).acknowledge(0);

        results.forEach(result -> assertRefused(result, ErrorReason.WRITER_FENCED));
        assertRefused(writer.append(PAYLOAD), ErrorReason.WRITER_FENCED);
        assertThatThrownBy(writer::close).isInstanceOf(RequestRefusedException.class);
        assertThat(otherResult.join().offset()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "WRITER_FENCED,0,false",
        "SEGMENT_NOT_FOUND,0,false",
        "SEGMENT_SEALED,0,true",
        "OFFSET_MISMATCH,11,true",
        "OFFSET_MISMATCH,9,false"
    })
    void refusalAfterLostReplyIsDefiniteOnlyIfItExcludesTheFirstAttempt(
            ErrorReason reason, long length, boolean definite) throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).appendAt(10, PAYLOAD);
        nodeA.takeAppend().exchange().fail(Status.UNAVAILABLE);

        nodeA.takeAppend().refuse(ErrorDetail.newBuilder().setReason(reason).setOffset(length));

        assertFailed(result, definite ? RequestRefusedException.class : OutcomeUnknownException.class);
    }

    @Test
    void timeoutLeavesOnlySentAppendsUnknown() throws Exception {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(3)));
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        var results = submitAppends(writer, ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS + 1);

        assertThatThrownBy(writer::flush)
                .isInstanceOf(OutcomeUnknownException.class)
                .hasMessageContaining("3000 ms");
        assertFailed(results.get(results.size() - 2), OutcomeUnknownException.class);
        assertFailed(results.get(results.size() - 1), UnavailableException.class);
    }

    @Test
    void unavailableContainerLeavesBufferMemoryForOthers() throws Exception {
        reconnectClient(createConfig().setAppendBufferBytes(100_000));
        SegmentWriter blockedWriter = openWriter(nodeA, SEGMENT_ID);
        ByteString payload = ByteString.copyFrom(new byte[9800]);
        assertThat(Stream.generate(() -> blockedWriter.tryAppend(payload)).takeWhile(Optional::isPresent))
                .hasSize(5);
        var blockedAppend = new FutureTask<>(() -> blockedWriter.append(payload).join());
        Thread thread = new Thread(blockedAppend);
        thread.start();
        waitUntil(() -> thread.getState() == Thread.State.WAITING);

        var result = openWriter(nodeB, CONTAINER_1_SEGMENT_ID).append(payload);
        nodeB.takeAppend().acknowledge(42);
        assertThat(result.join().offset()).isEqualTo(42);
        assertThat(blockedWriter.getNextSequence()).isEqualTo(6);

        nodeA.takeAppends(5).forEach(append -> append.acknowledge(0));
        nodeA.takeAppend().acknowledge(43);
        assertThat(blockedAppend.get()).isEqualTo(new AppendResult(6, 43));
    }

    @Test
    void resumedWriterResendsOriginalSequences() throws Exception {
        var open = client.resumeWriter(SEGMENT_ID, UUID.randomUUID(), 4);
        acceptOpen(nodeA, 5);
        var results = submitAppends(open.join(), 2);

        var received = nodeA.takeAppends(2);
        received.get(0).acknowledge(81);
        received.get(1).acknowledge(90);

        assertThat(received.get(0).header().getAcknowledgedSequence()).isEqualTo(3);
        assertThat(results)
                .extracting(CompletableFuture::join)
                .containsExactly(new AppendResult(4, 81), new AppendResult(5, 90));
    }

    @Test
    void nodeWithoutDigestVerifiesNoReplay() throws Exception {
        var open = client.resumeWriter(SEGMENT_ID, UUID.randomUUID(), 1);
        acceptOpen(nodeA, 1);

        assertThatThrownBy(() -> open.join()
                        .verifyReplay(WriterDigest.EMPTY, List.of(PAYLOAD).iterator()))
                .isInstanceOfSatisfying(
                        RequestRefusedException.class,
                        refusal -> assertThat(refusal.getReason()).isEqualTo(ErrorReason.SEQUENCE_EXPIRED));
        var results = submitAppends(open.join(), 1);
        nodeA.takeAppend().refuse(ErrorReason.SEQUENCE_EXPIRED);

        assertFailed(results.get(0), OutcomeUnknownException.class);
    }

    @Test
    void refusesToResumeAfterSequenceGap() throws Exception {
        var open = client.resumeWriter(SEGMENT_ID, UUID.randomUUID(), 7);
        acceptOpen(nodeA, 5);
        assertRefused(open, ErrorReason.SEQUENCE_GAP);
    }

    @Test
    void invalidPayloadConsumesNoSequenceAndLargestPayloadFitsOneMessage() throws Exception {
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);
        assertThatThrownBy(() -> writer.append(new byte[0]).join()).isInstanceOf(RequestRefusedException.class);
        assertThatThrownBy(() -> writer.append(new byte[ProtocolLimits.MAX_APPEND_BYTES + 1])
                        .join())
                .hasMessageContaining("16777217");

        var results =
                List.of(writer.append(new byte[1 << 20]), writer.append(new byte[ProtocolLimits.MAX_APPEND_BYTES]));
        nodeA.takeAppends(2).forEach(append -> append.acknowledge(0));

        assertThat(results).extracting(result -> result.join().sequence()).containsExactly(1L, 2L);
    }

    @Test
    void abortFailsPendingAndLaterRequests() throws Exception {
        SegmentWriter idleWriter = openWriter(nodeA, SEGMENT_ID);
        var sent = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        nodeA.takeAppend();

        client.abort();

        assertFailed(sent, OutcomeUnknownException.class);
        assertFailed(idleWriter.append(PAYLOAD), UnavailableException.class);
        assertFailed(client.openWriter(SEGMENT_ID), UnavailableException.class);
        assertFailed(client.read(SEGMENT_ID, 0, 1), UnavailableException.class);
        assertFailed(client.subscribe(SEGMENT_ID, 0, (offset, data) -> {}).getCompletion(), UnavailableException.class);
    }

    @Test
    void closeWaitsForPendingAppends() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).append(PAYLOAD);
        Thread closer = new Thread(client::close);
        closer.start();
        waitUntil(() -> closer.getState() == Thread.State.WAITING);

        nodeA.takeAppend().acknowledge(3);

        closer.join();
        assertThat(result.join().offset()).isEqualTo(3);
    }

    @Test
    void outputStreamReportsFailedAppendOnClose() throws Exception {
        var output = new SegmentOutputStream(openWriter(nodeA, SEGMENT_ID));
        output.write(new byte[300 << 10]);
        nodeA.takeAppend().refuse(ErrorReason.SEGMENT_SEALED);

        assertThatThrownBy(output::close)
                .isInstanceOf(IOException.class)
                .hasCauseInstanceOf(RequestRefusedException.class);
    }

    @Test
    void resumedWriterSendsNoNewAppendBehindRefusedResend() throws Exception {
        SegmentWriter markerWriter = openWriter(nodeA, SEGMENT_ID);
        var open = client.resumeWriter(SEGMENT_ID, UUID.randomUUID(), 5);
        acceptOpen(nodeA, 5);
        var results = submitAppends(open.join(), 2);
        submitAppends(markerWriter, 1);

        var received = nodeA.takeAppends(2);
        received.get(0).refuse(ErrorReason.RESEND_MISMATCH);

        assertThat(received).map(ReceivedAppend::getSequence).containsExactly(5L, 1L);
        results.forEach(result -> assertRefused(result, ErrorReason.RESEND_MISMATCH));
    }

    @Test
    void refusalHasTheOffsetOfItsError() throws Exception {
        var result = openWriter(nodeA, SEGMENT_ID).appendAt(10, PAYLOAD);

        nodeA.takeAppend()
                .refuse(ErrorDetail.newBuilder()
                        .setReason(ErrorReason.OFFSET_MISMATCH)
                        .setOffset(17));

        assertThatThrownBy(result::join)
                .cause()
                .isInstanceOfSatisfying(
                        RequestRefusedException.class,
                        refusal -> assertThat(refusal.getOffset()).hasValue(17));
    }

    @Test
    void removesOnlyClosedWriterWhoseIdWasNeverExposed() throws Exception {
        List<SegmentWriter> writers =
                new ArrayList<>(List.of(openWriter(nodeA, SEGMENT_ID), openWriter(nodeA, 2 * SEGMENT_ID)));
        writers.forEach(SegmentWriter::close);
        assertThat(writers.get(0).getWriterId()).isNotNull();
        writers.clear();

        waitUntil(() -> {
            System.gc();
            return !nodeA.removals.isEmpty();
        });
        assertThat(nodeA.removals.take().request().getSegmentId()).isEqualTo(2 * SEGMENT_ID);

        var removed = openWriter(nodeA, 3 * SEGMENT_ID).closeAndRemove();
        var removal = nodeA.removals.take();
        removal.complete(RemoveWriterResponse.getDefaultInstance());
        assertThat(removal.request().getSegmentId()).isEqualTo(3 * SEGMENT_ID);
        assertThat(removal.request().getGeneration()).isEqualTo(7);
        removed.join();
    }
}
