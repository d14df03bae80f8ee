package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.write.commit.CommitPolicy;
import io.epochstore.core.write.commit.CommitSettings;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AppendTest {
    @Test
    void appendsSurviveTakeoversBeforeAndAfterCheckpoint() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            assertThat(cluster.append(first, writer.newAppend(1, "one"))).isZero();
            assertThat(cluster.readAll(first, writer)).isEqualTo("one");

            Container second = cluster.openContainer("b");
            assertThat(cluster.readAll(second, writer)).isEqualTo("one");
            assertThat(cluster.append(second, writer.newAppend(2, "two"))).isEqualTo(3);
            cluster.await(second.checkpointNow());
            assertThat(second.getStatus().backlog().liveLogChunks()).isZero();

            assertThat(cluster.readAll(cluster.openContainer("c"), writer)).isEqualTo("onetwo");
        });
    }

    @Test
    void retryReturnsOriginalOffsetAcrossSealTakeoverCheckpointAndReopen() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "one"));
            cluster.await(first.checkpointNow());
            cluster.append(first, writer.newAppend(2, "two"));
            cluster.await(first.sealSegment(writer.segmentId()));
            assertThat(cluster.append(first, writer.newAppend(2, "two"))).isEqualTo(3);

            Container second = cluster.openContainer("b");
            assertThat(cluster.append(second, writer.newAppend(1, "one"))).isZero();
            cluster.await(second.checkpointNow());

            Container third = cluster.openContainer("c");
            Writer reopened = cluster.openWriter(third, writer.segmentId(), writer.writerId());
            assertThat(cluster.append(third, reopened.newAppend(2, "two"))).isEqualTo(3);
            cluster.assertFailure(ErrorCode.WRITER_FENCED, cluster.startAppend(third, writer.newAppend(2, "two")));
            cluster.assertFailure(ErrorCode.SEGMENT_SEALED, cluster.startAppend(third, reopened.newAppend(3, "x")));
            assertThat(cluster.readAll(third, writer)).isEqualTo("onetwo");
        });
    }

    @Test
    void delayedOpenAttemptDoesNotFenceItsRetryOrReviveFencedGeneration() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            var key = new WriterKey(cluster.createSegment(first, "truck").segmentId(), new UUID(5, 5));
            long generation = cluster.await(first.openWriters(List.of(key), -7))
                    .getFirst()
                    .getOrThrow()
                    .generation();
            var writer = new Writer(key.segmentId(), key.writerId(), generation);

            Container second = cluster.openContainer("b");
            cluster.await(second.openWriters(List.of(key), -7));
            cluster.append(second, writer.newAppend(1, "one"));
            cluster.await(second.checkpointNow());

            Container third = cluster.openContainer("c");
            cluster.await(third.openWriters(List.of(key), -7));
            assertThat(cluster.append(third, writer.newAppend(2, "two"))).isEqualTo(3);

            cluster.await(third.openWriters(List.of(key), 8));
            cluster.await(third.openWriters(List.of(key), -7));
            cluster.assertFailure(ErrorCode.WRITER_FENCED, cluster.startAppend(third, writer.newAppend(3, "x")));
        });
    }

    @Test
    void eachInvalidAppendOfBatchGetsItsOwnErrorAndChangesNothing() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "a"));
            cluster.append(container, writer.newAppend(2, 1, 1, "b"));
            List<Map.Entry<ErrorCode, Append>> cases = List.of(
                    Map.entry(ErrorCode.INVALID_ARGUMENT, writer.newAppend(3, "")),
                    Map.entry(ErrorCode.INVALID_ARGUMENT, writer.newAppend(0, "x")),
                    Map.entry(ErrorCode.INVALID_ARGUMENT, writer.newAppend(3, -1, 2, "x")),
                    Map.entry(ErrorCode.INVALID_ARGUMENT, writer.newAppend(3, 0, -2, "x")),
                    Map.entry(ErrorCode.APPEND_TOO_LARGE, writer.newAppend(3, "x".repeat(Limits.MAX_APPEND_BYTES + 1))),
                    Map.entry(
                            ErrorCode.CHECKSUM_MISMATCH,
                            new Append(
                                    writer.segmentId(),
                                    writer.writerId(),
                                    writer.generation(),
                                    3,
                                    0,
                                    2,
                                    7,
                                    Unpooled.wrappedBuffer(new byte[1]))),
                    Map.entry(ErrorCode.OFFSET_MISMATCH, writer.newAppend(3, 0, 1, "x")),
                    Map.entry(ErrorCode.SEQUENCE_GAP, writer.newAppend(4, "x")),
                    Map.entry(ErrorCode.SEQUENCE_TOO_OLD, writer.newAppend(1, "a")),
                    Map.entry(
                            ErrorCode.WRITER_NOT_FOUND,
                            new Writer(writer.segmentId(), new UUID(9, 9), 1).newAppend(1, "x")),
                    Map.entry(ErrorCode.SEGMENT_NOT_FOUND, new Writer(-1, writer.writerId(), 1).newAppend(1, "x")));
            List<Append> batch = Stream.concat(
                            cases.stream().map(Map.Entry::getValue), Stream.of(writer.newAppend(3, "c")))
                    .toList();

            List<Outcome<Long>> outcomes = cluster.await(container.append(batch, () -> {}));

            assertThat(outcomes.subList(0, cases.size()))
                    .extracting("code")
                    .isEqualTo(cases.stream().map(Map.Entry::getKey).toList());
            assertThat(outcomes.getLast().getOrThrow()).isEqualTo(2);
            assertThat(cluster.readAll(container, writer)).isEqualTo("abc");
        });
    }

    @Test
    void oversizedBatchIsRefusedAndLargestAppendIsAccepted() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            Append largest = writer.newAppend(1, "x".repeat(Limits.MAX_APPEND_BYTES));
            cluster.assertFailure(
                    ErrorCode.INVALID_ARGUMENT, container.append(Collections.nCopies(3, largest), () -> {}));
            cluster.assertFailure(
                    ErrorCode.INVALID_ARGUMENT,
                    container.append(
                            Collections.nCopies(Limits.MAX_BATCH_ITEMS + 1, writer.newAppend(1, "x")), () -> {}));
            assertThat(cluster.append(container, largest)).isZero();
            assertThat(cluster.await(container.getSegmentInfo("truck")).length())
                    .isEqualTo(Limits.MAX_APPEND_BYTES);
        });
    }

    @Test
    void duplicateRejectionAndReadDoNotRevealUncommittedAppend() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            var original = cluster.startAppend(container, writer.newAppend(1, "one"));
            cluster.sleepMillis(1000);
            var duplicate = cluster.startAppend(container, writer.newAppend(1, "one"));
            var rejected = cluster.startAppend(container, writer.newAppend(2, 0, 0, "two"));
            cluster.sleepMillis(2000);

            assertThat(List.of(original, duplicate, rejected)).noneMatch(CompletableFuture::isDone);
            assertThat(cluster.readAll(container, writer)).isEmpty();
            release.complete(null);
            assertThat(cluster.await(duplicate)).isZero();
            assertThat(cluster.assertFailure(ErrorCode.OFFSET_MISMATCH, rejected)
                            .getOffset())
                    .isEqualTo(3);
        });
    }

    @Test
    void pipelinedWritersKeepTheirOrderWithoutRowCache() {
        var commit = new CommitSettings(CommitPolicy.ofFixedInterval(Duration.ofMillis(20)), 1000, 2000, 8, 1 << 20, 0);
        runScenario(ContainerConfig.DEFAULT.withCommit(commit), cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers = IntStream.range(0, 5)
                    .mapToObj(index -> cluster.createSegment(container, "truck-" + index))
                    .toList();
            var random = cluster.simulation.newRandom();
            List<CompletableFuture<Long>> results = new ArrayList<>();
            List<Long> expectedOffsets = new ArrayList<>();
            long[] lastSequences = new long[writers.size()];
            for (int count = 0; count < 400; count++) {
                int index = random.nextInt(writers.size());
                expectedOffsets.add(lastSequences[index]++);
                results.add(cluster.startAppend(container, writers.get(index).newAppend(lastSequences[index], "x")));
                cluster.sleepMillis(random.nextInt(50));
            }
            assertThat(results.stream().map(cluster::await).toList()).isEqualTo(expectedOffsets);
        });
    }

    @Test
    void writerKeepsBoundedNumberOfOffsets() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.await(first.append(
                    LongStream.rangeClosed(1, 5000)
                            .mapToObj(sequence -> writer.newAppend(sequence, "x"))
                            .toList(),
                    () -> {}));
            cluster.await(first.checkpointNow());

            Container second = cluster.openContainer("b");
            long lastDropped = 5000 - Limits.MAX_UNACKNOWLEDGED_APPENDS;
            assertThat(cluster.append(second, writer.newAppend(lastDropped + 1, "x")))
                    .isEqualTo(lastDropped);
            cluster.assertFailure(
                    ErrorCode.SEQUENCE_TOO_OLD, cluster.startAppend(second, writer.newAppend(lastDropped, "x")));
        });
    }

    @Test
    void groupCommitWritesOneLogChunkPerIntervalAndNoneWhenIdle() {
        CommitSettings commit = CommitSettings.DEFAULT.withPolicy(CommitPolicy.ofFixedInterval(Duration.ofMillis(100)));
        runScenario(ContainerConfig.DEFAULT.withCommit(commit), cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            long firstSlot = container.getStatus().hint().logOffset();
            for (int sequence = 1; sequence <= 200; sequence++) {
                var _ = cluster.startAppend(container, writer.newAppend(sequence, "x"));
                cluster.sleepMillis(10);
            }
            cluster.sleepMillis(600_000);
            assertThat(container.getStatus().hint().logOffset() - firstSlot).isBetween(20L, 22L);
            assertThat(container.getStatus().load())
                    .usingRecursiveComparison()
                    .ignoringFields("latestCommitMillis")
                    .isEqualTo(new ContainerStatus.Load(200, 200, 0, 0));
        });
    }

    @Test
    void deferredAppendsPrecedeALaterSealAndSurviveAHandoff() {
        CommitSettings commit = CommitSettings.DEFAULT.withPolicy(CommitPolicy.ofFixedInterval(Duration.ofSeconds(1)));
        runScenario(ContainerConfig.DEFAULT.withCommit(commit), cluster -> {
            Container container = cluster.openContainer("a");
            Writer sealed = cluster.createSegment(container, "sealed");
            Writer open = cluster.createSegment(container, "open");
            var _ = cluster.startAppend(container, open.newAppend(1, "x"));

            var beforeSeal = cluster.startAppend(container, sealed.newAppend(1, "abc"));
            assertThat(cluster.await(container.sealSegment(sealed.segmentId())).length())
                    .isEqualTo(3);
            assertThat(cluster.await(beforeSeal)).isZero();

            var beforeHandoff = cluster.startAppend(container, open.newAppend(2, "y"));
            cluster.await(container.handOff());
            assertThat(cluster.await(beforeHandoff)).isOne();
        });
    }
}
