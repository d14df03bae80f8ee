package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The comparison of a duplicate with its original, which precedes all later commands. */
class DuplicateAppendTest {
    private static final ContainerConfig NO_BLOCK_CACHE = ContainerConfig.DEFAULT.withMemory(
            new MemorySettings(1 << 30, 1 << 24, 1 << 24, 1 << 24, 1 << 24, 0, 1 << 20, 1 << 24));

    @Test
    void duplicateGetsItsOffsetAlthoughTheNextAppendAcknowledgesIt() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = appendTwiceAndCheckpoint(cluster, container);
            List<Append> batch = List.of(
                    writer.newAppend(2, "bb"),
                    writer.newAppend(3, "ccc"),
                    writer.newAppend(3, "ccc"),
                    writer.newAppend(4, 3, Append.ANY_OFFSET, "d"),
                    writer.newAppend(3, "ccc"));

            assertThat(cluster.await(container.append(batch, () -> {})))
                    .map(DuplicateAppendTest::getOffsetOrErrorCode)
                    .containsExactly(1L, 3L, 3L, 6L, ErrorCode.SEQUENCE_TOO_OLD);
        });
    }

    @Test
    void duplicateOfAnUncommittedAppendNeedsNoTable() {
        runScenario(NO_BLOCK_CACHE, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            var confirmation = new CompletableFuture<Void>();
            CompletableFuture<Long> duplicate = resendBeforeTheCommit(cluster, container, writer, confirmation);
            cluster.await(container.checkpointNow());
            cluster.sleepMillis(2000);
            CompletableFuture<Void> release = holdReads(cluster, "/table/");
            confirmation.complete(null);
            cluster.sleepMillis(500);
            var outcomes = container.append(List.of(writer.newAppend(3, "ccc"), writer.newAppend(3, "ccc")), () -> {});
            cluster.sleepMillis(2000);
            container.close();

            assertThat(cluster.await(outcomes))
                    .map(DuplicateAppendTest::getOffsetOrErrorCode)
                    .containsExactly(3L, 3L);
            assertThat(cluster.await(duplicate)).isEqualTo(1);
            release.complete(null);
            assertThat(cluster.append(cluster.openContainer("b"), writer.newAppend(2, "bb")))
                    .isEqualTo(1);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"SEQUENCE_TOO_OLD", "WRITER_FENCED", "SEGMENT_NOT_FOUND"})
    void duplicateKeepsItsOffsetIfALaterRequestDropsItBeforeTheReply(ErrorCode laterCode) {
        runScenario(NO_BLOCK_CACHE, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            var release = new CompletableFuture<Void>();
            CompletableFuture<Long> duplicate = resendBeforeTheCommit(cluster, container, writer, release);
            switch (laterCode) {
                case WRITER_FENCED -> cluster.openWriter(container, writer.segmentId(), writer.writerId());
                case SEGMENT_NOT_FOUND -> cluster.await(container.deleteSegment(writer.segmentId()));
                default -> cluster.append(container, writer.newAppend(3, 2, Append.ANY_OFFSET, "ccc"));
            }
            cluster.await(container.checkpointNow());
            cluster.await(container.collectNow());
            assertThat(duplicate).isNotDone();

            release.complete(null);
            assertThat(cluster.await(duplicate)).isEqualTo(1);
            cluster.assertFailure(laterCode, cluster.startAppend(container, writer.newAppend(2, "bb")));
        });
    }

    @Test
    void stopDuringComparisonAppliesNothingBehindTheDuplicate() {
        runScenario(NO_BLOCK_CACHE, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = appendTwiceAndCheckpoint(cluster, container);
            CompletableFuture<Void> release = holdReads(cluster, "/table/");
            var outcomes = container.append(List.of(writer.newAppend(2, "bb"), writer.newAppend(3, "ccc")), () -> {});
            cluster.sleepMillis(2000);
            container.close();

            cluster.assertFailure(ErrorCode.NOT_OWNER, outcomes);
            release.complete(null);
            assertThat(cluster.readAll(cluster.openContainer("b"), writer)).isEqualTo("abb");
        });
    }

    @ParameterizedTest
    @CsvSource({"old, false", "new, false", "old, true", "new, true"})
    void resendOfAnUncommittedAppendIsNotComparedWithARemovedWriter(String payload, boolean checkpointed) {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer removed = cluster.createSegment(container, "truck");
            cluster.append(container, removed.newAppend(1, "old"));
            if (checkpointed) {
                cluster.await(container.checkpointNow());
            }
            cluster.await(container.removeWriter(
                    new WriterKey(removed.segmentId(), removed.writerId()), removed.generation()));
            Writer writer = cluster.openWriter(container, removed.segmentId(), removed.writerId());
            delayCommits(cluster);
            CompletableFuture<Long> original = cluster.startAppend(container, writer.newAppend(1, payload));
            cluster.sleepMillis(20);
            assertThat(original).isNotDone();

            assertThat(cluster.append(container, writer.newAppend(1, payload))).isEqualTo(3);
            assertThat(cluster.append(container, writer.newAppend(2, "next"))).isEqualTo(6);
        });
    }

    @Test
    void resendIsNotComparedWithARemovedWriterInTheChunkOfItsOriginal() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer removed = cluster.createSegment(container, "truck");
            var key = new WriterKey(removed.segmentId(), removed.writerId());
            // Generations are consecutive, so the append can be sent before the reply to its OpenWriter.
            var writer = new Writer(removed.segmentId(), removed.writerId(), removed.generation() + 1);
            cluster.sleepMillis(2000);
            var _ = cluster.startAppend(container, removed.newAppend(1, "old"));
            var _ = container.removeWriter(key, removed.generation());
            var _ = container.openWriters(List.of(key), 42);
            assertThat(cluster.append(container, writer.newAppend(1, "new"))).isEqualTo(3);

            assertThat(cluster.append(container, writer.newAppend(1, "new"))).isEqualTo(3);
        });
    }

    @Test
    void resendIsNotComparedWithAWriterWhoseRemovalIsUncommitted() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer removed = cluster.createSegment(container, "truck");
            var key = new WriterKey(removed.segmentId(), removed.writerId());
            var writer = new Writer(removed.segmentId(), removed.writerId(), removed.generation() + 1);
            cluster.append(container, removed.newAppend(1, "old"));
            delayCommits(cluster);
            var removal = container.removeWriter(key, removed.generation());
            var _ = container.openWriters(List.of(key), 42);
            var _ = cluster.startAppend(container, writer.newAppend(1, "new"));
            cluster.sleepMillis(20);
            assertThat(removal).isNotDone();

            assertThat(cluster.append(container, writer.newAppend(1, "new"))).isEqualTo(3);
        });
    }

    private static void delayCommits(TestCluster cluster) {
        cluster.injectFault(request -> request.key().contains("/log/"), new StoreFault.Delay(Duration.ofMillis(400)));
    }

    /** Appends twice, and resends the second while it commits, so that its lookup follows the {@code confirmation} of the ownership. */
    private static CompletableFuture<Long> resendBeforeTheCommit(
            TestCluster cluster, Container container, Writer writer, CompletableFuture<Void> confirmation) {
        cluster.append(container, writer.newAppend(1, "a"));
        cluster.sleepMillis(2000);
        delayCommits(cluster);
        CompletableFuture<Long> original = cluster.startAppend(container, writer.newAppend(2, "bb"));
        cluster.sleepMillis(20);
        cluster.injectFault(
                request -> request.operation() == StoreRequest.Operation.READ
                        && request.key().contains("/epoch/"),
                new StoreFault.Hold(confirmation));
        assertThat(original).isNotDone();
        CompletableFuture<Long> duplicate = cluster.startAppend(container, writer.newAppend(2, "bb"));
        cluster.await(original);
        cluster.sleepMillis(100);
        cluster.clearFaults();
        return duplicate;
    }

    private static Writer appendTwiceAndCheckpoint(TestCluster cluster, Container container) {
        Writer writer = cluster.createSegment(container, "truck");
        cluster.append(container, writer.newAppend(1, "a"));
        cluster.append(container, writer.newAppend(2, "bb"));
        cluster.await(container.checkpointNow());
        cluster.sleepMillis(2000);
        return writer;
    }

    private static CompletableFuture<Void> holdReads(TestCluster cluster, String keyPart) {
        var release = new CompletableFuture<Void>();
        cluster.injectFault(
                request -> request.operation() == StoreRequest.Operation.READ
                        && request.key().contains(keyPart),
                new StoreFault.Hold(release));
        return release;
    }

    private static Object getOffsetOrErrorCode(Outcome<Long> outcome) {
        return outcome instanceof Outcome.Failure<Long> failure ? failure.code() : outcome.getOrThrow();
    }
}
