package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterOpening;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriterLifetimeTest {
    @Test
    void idleWriterWithTruncatedAppendsKeepsItsSequenceAndGeneration() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "one"));
            cluster.await(first.truncateSegment(writer.segmentId(), 3));
            cluster.await(first.collectNow());
            first.close();
            cluster.sleepMillis(Duration.ofDays(1000).toMillis());
            cluster.openContainer("b");
            cluster.sleepMillis(Duration.ofHours(2).toMillis());

            Container last = cluster.openContainer("c");
            assertThat(cluster.append(last, writer.newAppend(1, "one"))).isZero();
            assertThat(cluster.append(last, writer.newAppend(2, "two"))).isEqualTo(3);
            Writer reopened = cluster.openWriter(last, writer.segmentId(), writer.writerId());
            assertThat(cluster.append(last, reopened.newAppend(1, "one"))).isZero();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resendWithAnotherLengthOrChecksumIsRefused(boolean checkpointed) {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.append(container, writer.newAppend(2, "two"));
            if (checkpointed) {
                cluster.await(container.checkpointNow());
            }

            for (String payload : List.of("two", "longer")) {
                cluster.assertFailure(
                        ErrorCode.RESEND_MISMATCH, cluster.startAppend(container, writer.newAppend(1, payload)));
            }
            assertThat(cluster.append(container, writer.newAppend(2, "two"))).isEqualTo(3);
            assertThat(cluster.readAll(container, writer)).isEqualTo("onetwo");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendBehindAMismatchedResendIsNotStored(boolean afterTakeover) {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            if (afterTakeover) {
                cluster.await(container.checkpointNow());
                container = cluster.openContainer("b");
            }

            var together =
                    container.append(List.of(writer.newAppend(1, "other"), writer.newAppend(2, "two")), () -> {});
            var pipelined = cluster.startAppend(container, writer.newAppend(2, "two"));

            assertThat(cluster.await(together))
                    .extracting(outcome -> outcome instanceof Outcome.Failure<Long> failure ? failure.code() : null)
                    .containsExactly(ErrorCode.RESEND_MISMATCH, ErrorCode.SEQUENCE_GAP);
            cluster.assertFailure(ErrorCode.SEQUENCE_GAP, pipelined);
            cluster.assertFailure(ErrorCode.SEQUENCE_GAP, cluster.startAppend(container, writer.newAppend(2, "late")));
            assertThat(cluster.readAll(container, writer)).isEqualTo("one");

            assertCorrectResendEndsRefusal(cluster, container, writer);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendBehindAMismatchedResendIsNotStoredByTheNextOwner(boolean checkpointed) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "one"));
            cluster.assertFailure(ErrorCode.RESEND_MISMATCH, cluster.startAppend(first, writer.newAppend(1, "other")));
            if (checkpointed) {
                cluster.await(first.checkpointNow());
            }

            Container second = cluster.openContainer("b");
            cluster.assertFailure(ErrorCode.SEQUENCE_GAP, cluster.startAppend(second, writer.newAppend(2, "two")));
            assertThat(cluster.readAll(second, writer)).isEqualTo("one");

            assertThat(cluster.append(second, writer.newAppend(1, "one"))).isZero();
            if (checkpointed) {
                cluster.await(second.checkpointNow());
            }
            assertThat(cluster.append(cluster.openContainer("c"), writer.newAppend(2, "two")))
                    .isEqualTo(3);
        });
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void appendBehindAMismatchedResendIsNotStoredAfterAnotherResendHasMatched(
            int matchedSequence, boolean checkpointed) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "a"));
            cluster.append(first, writer.newAppend(2, "a"));
            cluster.assertFailure(ErrorCode.RESEND_MISMATCH, cluster.startAppend(first, writer.newAppend(1, "x")));
            cluster.assertFailure(ErrorCode.RESEND_MISMATCH, cluster.startAppend(first, writer.newAppend(2, "x")));
            if (checkpointed) {
                cluster.await(first.checkpointNow());
            }
            cluster.append(first, writer.newAppend(matchedSequence, "a"));
            cluster.assertFailure(ErrorCode.SEQUENCE_GAP, cluster.startAppend(first, writer.newAppend(3, "b")));

            Container second = cluster.openContainer("b");
            cluster.assertFailure(ErrorCode.SEQUENCE_GAP, cluster.startAppend(second, writer.newAppend(3, "b")));
            cluster.append(second, writer.newAppend(3 - matchedSequence, "a"));
            assertThat(cluster.append(second, writer.newAppend(3, "b"))).isEqualTo(2);
            assertThat(cluster.append(cluster.openContainer("c"), writer.newAppend(4, "b")))
                    .isEqualTo(3);
        });
    }

    @Test
    void appendBehindAMismatchedResendIsNotStoredAfterAnEviction() {
        runScenario(TestConfigs.WITHOUT_CACHES, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.assertFailure(
                    ErrorCode.RESEND_MISMATCH, cluster.startAppend(container, writer.newAppend(1, "other")));
            for (int index = 0; index < 40; index++) {
                cluster.append(
                        container,
                        cluster.createSegment(container, "other-" + index).newAppend(1, "a"));
            }

            cluster.assertFailure(ErrorCode.SEQUENCE_GAP, cluster.startAppend(container, writer.newAppend(2, "two")));
        });
    }

    /** The original is in the same request, in an earlier one that is queued or applied, or in a log chunk that is being written. */
    @ParameterizedTest
    @CsvSource({"same, false", "same, true", "earlier, false", "earlier, true", "written, false", "written, true"})
    void appendBehindAMismatchedResendOfAnUncommittedAppendIsNotStored(String originalRequest, boolean afterTakeover) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            Container container = afterTakeover ? cluster.openContainer("b") : first;
            CompletableFuture<Void> release = cluster.holdCreates(afterTakeover ? "b" : "a", "/log/");
            List<Append> appends = new ArrayList<>(
                    List.of(writer.newAppend(1, "one"), writer.newAppend(1, "other"), writer.newAppend(2, "two")));
            if (originalRequest.equals("same")) {
                appends.addFirst(writer.newAppend(1, "one"));
            } else {
                var _ = cluster.startAppend(container, writer.newAppend(1, "one"));
            }
            if (originalRequest.equals("written")) {
                cluster.sleepMillis(1000);
            }

            var outcomes = container.append(appends, () -> {});
            cluster.sleepMillis(1000);
            release.complete(null);

            assertThat(cluster.await(outcomes))
                    .<Object>map(outcome ->
                            outcome instanceof Outcome.Failure<Long> failure ? failure.code() : outcome.getOrThrow())
                    .endsWith(0L, ErrorCode.RESEND_MISMATCH, ErrorCode.SEQUENCE_GAP);
            assertThat(cluster.readAll(container, writer)).isEqualTo("one");
        });
    }

    @Test
    void appendBehindAResendOfAnUnreadableAppendIsNotStored() {
        runScenario(TestConfigs.WITHOUT_CACHES.withCommit(ContainerConfig.DEFAULT.commit()), cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.await(container.checkpointNow());
            cluster.injectFault(
                    request -> request.key().contains("/table/") && request.operation() == StoreRequest.Operation.READ,
                    new StoreFault.ReportAbsent());

            List<Outcome<Long>> outcomes = cluster.await(
                    container.append(List.of(writer.newAppend(1, "other"), writer.newAppend(2, "two")), () -> {}));
            cluster.clearFaults();

            assertThat(outcomes)
                    .extracting(outcome -> outcome instanceof Outcome.Failure<Long> failure ? failure.code() : null)
                    .containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.SEQUENCE_GAP);
            assertCorrectResendEndsRefusal(cluster, container, writer);
        });
    }

    @Test
    void newGenerationAppendsAfterAMismatchedResend() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "one"));
            cluster.assertFailure(
                    ErrorCode.RESEND_MISMATCH, cluster.startAppend(container, writer.newAppend(1, "other")));

            Writer reopened = cluster.openWriter(container, writer.segmentId(), writer.writerId());

            assertThat(cluster.append(container, reopened.newAppend(2, "two"))).isEqualTo(3);
        });
    }

    @Test
    void twoOpeningsOfOneWriterInOneRequestNeverShareAGeneration() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            var key = new WriterKey(cluster.createSegment(container, "truck").segmentId(), new UUID(7, 7));
            var opening = new WriterOpening(key, OptionalLong.of(0));

            var outcomes = cluster.await(container.openWritersConditionally(List.of(opening, opening), 42));
            assertThat(outcomes.getFirst()).isInstanceOf(Outcome.Success.class);
            assertThat(((Outcome.Failure<OpenedWriter>) outcomes.getLast()).code())
                    .isEqualTo(ErrorCode.VERSION_MISMATCH);
            assertThat(cluster.await(container.openWritersConditionally(List.of(opening, opening), 42)))
                    .isEqualTo(outcomes);

            var unconditional = cluster.await(container.openWriters(List.of(key, key), 43));
            assertThat(unconditional.getLast().getOrThrow().generation())
                    .isGreaterThan(unconditional.getFirst().getOrThrow().generation());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedRequestsOfARemovedWriterApplyNothing(boolean checkpointed) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            var key = new WriterKey(writer.segmentId(), writer.writerId());
            cluster.append(first, writer.newAppend(1, "one"));
            cluster.await(first.checkpointNow());
            assertThat(cluster.await(first.removeWriter(key, writer.generation())))
                    .isTrue();
            if (checkpointed) {
                cluster.await(first.checkpointNow());
            }

            Container second = cluster.openContainer("b");
            assertThat(cluster.await(second.removeWriter(key, writer.generation())))
                    .isFalse();
            cluster.assertFailure(ErrorCode.WRITER_NOT_FOUND, cluster.startAppend(second, writer.newAppend(1, "one")));
            cluster.openWriter(second, writer.segmentId(), writer.writerId());
            cluster.await(second.checkpointNow());
            cluster.assertFailure(ErrorCode.WRITER_FENCED, cluster.startAppend(second, writer.newAppend(1, "one")));
            cluster.assertFailure(ErrorCode.WRITER_FENCED, second.removeWriter(key, writer.generation()));
            assertThat(cluster.readAll(second, writer)).isEqualTo("one");
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void writerWhoseAcknowledgedAppendWasLostGetsAnErrorAndOthersContinue(int lostChunkCount) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer other = cluster.createSegment(first, "truck");
            Writer writer = cluster.openWriter(first, other.segmentId(), new UUID(7, 7));
            cluster.append(first, writer.newAppend(1, "lost"));
            first.close();
            for (int count = 0; count < lostChunkCount; count++) {
                cluster.getObjects().remove(cluster.findKeys("/log/").getLast());
            }

            Container second = cluster.openContainer("b");
            Append next = writer.newAppend(2, "next");
            var acknowledging = new Append(
                    writer.segmentId(),
                    writer.writerId(),
                    next.generation(),
                    2,
                    1,
                    Append.ANY_OFFSET,
                    next.crc32c(),
                    next.buffer());
            cluster.assertFailure(ErrorCode.DATA_CORRUPTED, cluster.startAppend(second, acknowledging));
            assertThat(cluster.append(second, other.newAppend(1, "other"))).isZero();
        });
    }

    /** The new append is refused, with a retryable error, until the bytes of the resend are compared. */
    private static void assertCorrectResendEndsRefusal(TestCluster cluster, Container container, Writer writer) {
        var appends = List.of(writer.newAppend(1, "one"), writer.newAppend(2, "two"));
        assertThat(cluster.await(container.append(appends, () -> {})))
                .<Object>map(outcome ->
                        outcome instanceof Outcome.Failure<Long> failure ? failure.code() : outcome.getOrThrow())
                .containsExactly(0L, ErrorCode.UNAVAILABLE);
        assertThat(cluster.append(container, writer.newAppend(2, "two"))).isEqualTo(3);
        assertThat(cluster.readAll(container, writer)).isEqualTo("onetwo");
    }
}
