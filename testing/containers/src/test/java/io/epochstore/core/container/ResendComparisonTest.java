package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.VerificationBudget;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resends whose payload has the length and CRC32C of the original. */
class ResendComparisonTest {
    private static final String ORIGINAL = "vrsvxkqp";
    private static final String COLLIDING = "edknxurb";

    @ParameterizedTest
    @CsvSource({
        "false, false, false",
        "false, false, true",
        "false, true, true",
        "true, false, false",
        "true, true, false",
        "true, true, true"
    })
    void resendWithAnotherPayloadOfEqualLengthAndChecksumIsRefused(
            boolean afterCheckpoint, boolean afterTakeover, boolean isReopened) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer opened = cluster.createSegment(first, "truck");
            cluster.append(first, opened.newAppend(1, ORIGINAL));
            if (afterCheckpoint) {
                cluster.await(first.checkpointNow());
            }
            Container container = afterTakeover ? cluster.openContainer("b") : first;
            Writer writer = isReopened ? cluster.openWriter(container, opened.segmentId(), opened.writerId()) : opened;

            cluster.assertFailure(
                    ErrorCode.RESEND_MISMATCH, cluster.startAppend(container, writer.newAppend(1, COLLIDING)));

            Container last = cluster.openContainer("c");
            cluster.assertFailure(ErrorCode.SEQUENCE_GAP, cluster.startAppend(last, writer.newAppend(2, "two")));
            assertThat(cluster.append(last, writer.newAppend(1, ORIGINAL))).isZero();
            assertThat(cluster.append(last, writer.newAppend(2, "two"))).isEqualTo(8);
            assertThat(cluster.readAll(last, writer)).isEqualTo(ORIGINAL + "two");
        });
    }

    @Test
    void resendsAreComparedWithAnOriginalOfTheSameBatch() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");

            List<Object> outcomes = appendBatch(
                    cluster,
                    container,
                    writer.newAppend(1, ORIGINAL),
                    writer.newAppend(1, ORIGINAL),
                    writer.newAppend(1, COLLIDING));

            assertThat(outcomes).containsExactly(0L, 0L, ErrorCode.RESEND_MISMATCH);
        });
    }

    /** The first original is truncated, and {@code gapBytes} of another writer follow each. */
    @ParameterizedTest
    @ValueSource(ints = {1, 60_000, 70_000})
    void eachRetainedOriginalOfABatchIsCompared(int gapBytes) {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            Writer other = cluster.openWriter(container, writer.segmentId(), new UUID(7, 7));
            for (int sequence = 1; sequence <= 4; sequence++) {
                cluster.append(container, writer.newAppend(sequence, ORIGINAL));
                cluster.append(container, other.newAppend(sequence, "x".repeat(gapBytes)));
            }
            cluster.await(container.truncateSegment(writer.segmentId(), 8));

            List<Object> outcomes = appendBatch(
                    cluster,
                    container,
                    writer.newAppend(1, ORIGINAL),
                    writer.newAppend(2, ORIGINAL),
                    writer.newAppend(3, COLLIDING),
                    writer.newAppend(4, ORIGINAL));

            assertThat(outcomes).containsExactly(0L, 8L + gapBytes, ErrorCode.RESEND_MISMATCH, 3 * (8L + gapBytes));
        });
    }

    @Test
    void retransmissionAfterATakeoverReadsNoOriginal() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, ORIGINAL));
            Container second = cluster.openContainer("b");

            assertThat(cluster.append(second, writer.newAppend(1, ORIGINAL))).isZero();

            assertThat(second.getStatus().load().readBytes()).isZero();
        });
    }

    @Test
    void resendSucceedsWhileTheChunkOfItsOriginalIsUnreachable() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, ORIGINAL));
            cluster.await(first.checkpointNow());
            Container second = cluster.openContainer("b");
            var failedReadCount = new AtomicInteger();
            cluster.injectFault(
                    request -> isChunkRead(request) && failedReadCount.incrementAndGet() > 0,
                    new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT));

            assertThat(cluster.append(second, writer.newAppend(1, ORIGINAL))).isZero();

            assertThat(failedReadCount).hasPositiveValue();
            cluster.clearFaults();
        });
    }

    @Test
    void resendWithAnotherPayloadIsRefusedAfterTheTruncationOfItsOriginal() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, ORIGINAL));
            cluster.await(container.truncateSegment(writer.segmentId(), 8));

            List<Object> outcomes = appendBatch(cluster, container, writer.newAppend(1, COLLIDING));

            KnownBug.expectFailure(
                    "bug-resend-with-equal-checksum",
                    () -> assertThat(outcomes).containsExactly(ErrorCode.RESEND_MISMATCH));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedResendWithAnotherPayloadDoesNotEndTheRefusal(boolean afterTakeover) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, ORIGINAL));
            cluster.assertFailure(
                    ErrorCode.RESEND_MISMATCH, cluster.startAppend(first, writer.newAppend(1, COLLIDING)));
            Container container = afterTakeover ? cluster.openContainer("b") : first;

            assertThat(appendBatch(cluster, container, writer.newAppend(1, COLLIDING), writer.newAppend(2, "two")))
                    .containsExactly(ErrorCode.RESEND_MISMATCH, ErrorCode.SEQUENCE_GAP);

            cluster.assertFailure(ErrorCode.SEQUENCE_GAP, cluster.startAppend(container, writer.newAppend(2, "two")));
            assertThat(cluster.readAll(container, writer)).isEqualTo(ORIGINAL);
        });
    }

    /** A client that does not wait for its resends would report {@code SEQUENCE_GAP}. */
    @Test
    void newAppendThatAccompaniesACorrectedResendGetsARetryableError() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, ORIGINAL));
            cluster.assertFailure(
                    ErrorCode.RESEND_MISMATCH, cluster.startAppend(container, writer.newAppend(1, COLLIDING)));

            assertThat(appendBatch(cluster, container, writer.newAppend(1, ORIGINAL), writer.newAppend(2, "two")))
                    .containsExactly(0L, ErrorCode.UNAVAILABLE);

            assertThat(appendBatch(cluster, container, writer.newAppend(1, ORIGINAL), writer.newAppend(2, "two")))
                    .containsExactly(0L, 8L);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originalAfterAnUnreadableOneIsCompared(boolean timesOut) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer opened = cluster.createSegment(first, "truck");
            cluster.append(first, opened.newAppend(1, ORIGINAL));
            cluster.await(first.checkpointNow());
            Container container = cluster.openContainer("b");
            cluster.append(container, opened.newAppend(2, ORIGINAL));
            Writer writer = cluster.openWriter(container, opened.segmentId(), opened.writerId());
            cluster.injectFault(
                    ResendComparisonTest::isChunkRead,
                    timesOut ? TestCluster.TRANSIENT_FAILURE : TestCluster.REJECTION);

            assertThat(appendBatch(cluster, container, writer.newAppend(1, ORIGINAL), writer.newAppend(2, COLLIDING)))
                    .containsExactly(0L, ErrorCode.RESEND_MISMATCH);

            cluster.clearFaults();
        });
    }

    /** Each read ends within its own timeout, and each batch needs four rounds of reads. */
    @Test
    void slowReadsDelayABatchAndTheBatchesOfAStreamForALimitedTime() {
        runScenario(TestConfigs.WITHOUT_CACHES.withCommit(ContainerConfig.DEFAULT.commit()), cluster -> {
            Container first = cluster.openContainer("a");
            List<Writer> writers = IntStream.range(0, 200)
                    .mapToObj(index -> cluster.createSegment(first, "truck-" + index))
                    .toList();
            // Reads of one pack would share a GET.
            for (Writer writer : writers) {
                cluster.append(first, writer.newAppend(1, ORIGINAL));
                cluster.await(first.checkpointNow());
            }
            Container container = cluster.openContainer("b");
            // The first batch also loads the rows of the writers.
            measureResends(cluster, container, writers, new VerificationBudget());
            cluster.injectFault(ResendComparisonTest::isChunkRead, new StoreFault.Delay(Duration.ofMillis(2500)));
            var budget = new VerificationBudget();

            Duration firstDuration = measureResends(cluster, container, writers, budget);
            Duration totalDuration = firstDuration;
            for (int batchIndex = 1; batchIndex < 10; batchIndex++) {
                totalDuration = totalDuration.plus(measureResends(cluster, container, writers, budget));
            }

            // The durations include the reads of tables, which precede the commit.
            assertThat(firstDuration).isBetween(Duration.ofSeconds(5), Duration.ofSeconds(8));
            assertThat(totalDuration).isLessThan(Duration.ofSeconds(30));
            cluster.clearFaults();
            cluster.sleepMillis(10_000);
            assertThat(appendBatch(cluster, container, budget, writers.getLast().newAppend(1, COLLIDING)))
                    .containsExactly(ErrorCode.RESEND_MISMATCH);
        });
    }

    private static Duration measureResends(
            TestCluster cluster, Container container, List<Writer> writers, VerificationBudget budget) {
        Append[] resends =
                writers.stream().map(writer -> writer.newAppend(1, ORIGINAL)).toArray(Append[]::new);
        long startNanos = cluster.environment.clock().nanoTime();
        assertThat(appendBatch(cluster, container, budget, resends)).containsOnly(0L);
        return Duration.ofNanos(cluster.environment.clock().nanoTime() - startNanos);
    }

    private static boolean isChunkRead(StoreRequest request) {
        return request.key().matches(".*/(pack|segment)/.*") && request.operation() == StoreRequest.Operation.READ;
    }

    /** Returns the offset or the error code of each append. */
    private static List<Object> appendBatch(TestCluster cluster, Container container, Append... appends) {
        return appendBatch(cluster, container, new VerificationBudget(), appends);
    }

    private static List<Object> appendBatch(
            TestCluster cluster, Container container, VerificationBudget budget, Append... appends) {
        AppendColumns columns = AppendColumns.copyOf(List.of(appends));
        columns.setVerificationBudget(budget);
        return cluster.await(container.append(columns)).toOutcomes().stream()
                .<Object>map(outcome ->
                        outcome instanceof Outcome.Failure<Long> failure ? failure.code() : outcome.getOrThrow())
                .toList();
    }
}
