package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures that other stores had in truncation, compaction and collection. See {@code docs/regression-tests.md}. */
class ReclamationRegressionTest {
    private static final long PRELOADED_SEGMENT_ID = Format.MAX_CONTAINERS + TestCluster.CONTAINER_ID;

    private static SegmentRow createSegmentRow(long startOffset, long length) {
        return new SegmentRow(
                PRELOADED_SEGMENT_ID,
                "truck",
                0,
                SegmentRow.State.OPEN,
                startOffset,
                length,
                RetentionPolicy.KEEP_ALL,
                0);
    }

    @Test
    void compactionWhosePublicationFailedIsRepeatedAndItsFirstOutputDeleted() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "data"));
            cluster.injectFault(
                    request -> request.key().contains("/journal/")
                            && !cluster.findKeys("/segment/").isEmpty(),
                    TestCluster.REJECTION);
            cluster.assertFailure(ErrorCode.NOT_OWNER, first.compactNow());
            cluster.assertFailedWith(first, ObjectStoreException.class);
            cluster.clearFaults();

            Container second = cluster.openContainer("a");
            cluster.await(second.compactNow());
            cluster.await(second.collectNow());

            assertThat(cluster.findKeys("/segment/")).singleElement().asString().startsWith("c3/E2/");
            assertThat(cluster.readAll(second, writer)).isEqualTo("data");
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 120_000})
    void successorFinishesDeletionsThatFailedBeforeACrash(long millisBeforeCrash) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "dead"));
            cluster.await(first.compactNow());
            cluster.append(first, writer.newAppend(2, "live"));
            cluster.injectFault(request -> request.operation() == Operation.DELETE, TestCluster.TRANSIENT_FAILURE);
            cluster.await(first.truncateSegment(writer.segmentId(), 4));
            cluster.sleepMillis(millisBeforeCrash);
            first.close();
            assertThat(cluster.findKeys("/segment/")).hasSize(1);
            cluster.clearFaults();

            Container second = cluster.openContainer("b");
            cluster.sleepMillis(120_000);

            assertThat(cluster.findKeys("/segment/")).isEmpty();
            assertThat(cluster.readText(second, writer.segmentId(), 4, 4)).isEqualTo("live");
        });
    }

    @Test
    void eachTakeoverLeavesOnlyFiveObjects() {
        int takeoverCount = 200;
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            for (int sequence = 1; sequence <= takeoverCount; sequence++) {
                long offset = cluster.append(container, writer.newAppend(sequence, "x"));
                cluster.await(container.truncateSegment(writer.segmentId(), offset));
                cluster.await(container.checkpointNow());
                container.close();
                container = cluster.openContainer("a");
            }
            cluster.await(container.collectNow());

            assertThat(cluster.findKeys("/log/")).hasSize(takeoverCount);
            assertThat(cluster.findKeys("/journal/"))
                    .filteredOn(key -> !key.startsWith("c3/E" + (takeoverCount + 1)))
                    .hasSize(3 * takeoverCount);
            assertThat(cluster.findKeys("/pack/")).hasSize(1);
            assertThat(cluster.findKeys("/table/")).hasSizeLessThan(10);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void segmentOfManyChunksIsReclaimedInBoundedBatchesAcrossACrash(boolean deletes) {
        int chunkCount = 100_000;
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            List<ExtentRow> extents = IntStream.range(0, chunkCount)
                    .mapToObj(
                            offset -> new SegmentChunkKey(TestCluster.CONTAINER_ID, 1, PRELOADED_SEGMENT_ID, offset, 0))
                    .map(key ->
                            ExtentRow.of(ChunkExtent.ofSegmentChunk(key, 1), TimeIndex.of(key.startOffset() + 1, 0)))
                    .toList();
            extents.forEach(extent -> cluster.getObjects().put(extent.chunk().format(), new byte[1]));
            cluster.preloadSegment(createSegmentRow(0, chunkCount), extents);
            Container first = cluster.openContainer("a");
            cluster.await(
                    deletes
                            ? first.deleteSegment(PRELOADED_SEGMENT_ID)
                            : first.truncateSegment(PRELOADED_SEGMENT_ID, chunkCount));
            cluster.await(first.checkpointNow());
            String firstKey = extents.getFirst().chunk().format();
            for (int poll = 0; poll < 6000 && cluster.getObjects().containsKey(firstKey); poll++) {
                cluster.sleepMillis(10);
            }
            first.close();
            assertThat(cluster.findKeys("/segment/").size()).isBetween(chunkCount / 2, chunkCount - 1);
            assertThat(cluster.runFsck().problems()).isEmpty();

            cluster.openContainer("b");
            cluster.sleepMillis(120_000);

            assertThat(cluster.findKeys("/segment/").size()).isZero();
        });
    }

    @Test
    void outageOfFiveMinutesKeepsRetriesAndMemoryBounded() {
        int budgetBytes = 100_000;
        runScenario(
                ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(budgetBytes)), cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    var requestCount = new AtomicInteger();
                    cluster.injectFault(_ -> requestCount.incrementAndGet() > 0, TestCluster.TRANSIENT_FAILURE);
                    List<CompletableFuture<Long>> pending = new ArrayList<>();
                    for (int attempt = 0; attempt < 3000; attempt++) {
                        CompletableFuture<Long> append =
                                cluster.startAppend(container, writer.newAppend(pending.size() + 1, "x".repeat(1000)));
                        cluster.sleepMillis(100);
                        if (append.isDone()) {
                            cluster.assertFailure(ErrorCode.OVERLOADED, append);
                        } else {
                            pending.add(append);
                        }
                    }
                    assertThat(pending).hasSizeBetween(1, budgetBytes / 1000);
                    // Each log slot in flight, and each of a few background tasks, retries less than once a second.
                    assertThat(requestCount.get()).isLessThan(300 * (Format.LOG_WINDOW + 8));

                    cluster.clearFaults();
                    pending.forEach(cluster::await);
                    cluster.sleepMillis(120_000);

                    assertThat(cluster.findKeys("/log/")).isEmpty();
                    assertThat(cluster.readAll(container, writer)).hasSize(1000 * pending.size());
                    assertThat(cluster.runFsck().problems()).isEmpty();
                });
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 1L << 31, 1L << 32, 1L << 53})
    void truncationIsExactAtEveryOffsetAcrossChunksAndTakeovers(long middleOffset) {
        String content = "abcdefghijkl";
        long baseOffset = middleOffset - 5;
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            cluster.preloadSegment(createSegmentRow(baseOffset, baseOffset), List.of());
            Container container = cluster.openContainer("a");
            Writer writer = cluster.openWriter(container, PRELOADED_SEGMENT_ID, new UUID(0, 1));
            for (int index = 0; index < 4; index++) {
                cluster.append(container, writer.newAppend(index + 1, content.substring(3 * index, 3 * index + 3)));
                cluster.await(index == 1 ? container.compactNow() : container.checkpointNow());
            }
            for (int index = 1; index <= content.length(); index++) {
                long offset = baseOffset + index;
                cluster.await(container.truncateSegment(PRELOADED_SEGMENT_ID, offset));
                cluster.await(index == 8 ? container.compactNow() : container.collectNow());
                container = cluster.openContainer("node-" + index);

                ContainerException refusal = cluster.assertFailure(
                        ErrorCode.OFFSET_TRUNCATED, container.openRead(PRELOADED_SEGMENT_ID, offset - 1, 1));
                assertThat(refusal.getOffset()).isEqualTo(offset);
                assertThat(cluster.readText(container, PRELOADED_SEGMENT_ID, offset, Long.MAX_VALUE))
                        .isEqualTo(content.substring(index));
            }
            assertThat(cluster.findKeys("/segment/")).isEmpty();
            assertThat(cluster.append(container, writer.newAppend(5, "m"))).isEqualTo(baseOffset + content.length());
        });
    }

    @Test
    void chunkSizeThatCouldOverflowIsRefusedByTheSettings() {
        Duration hour = Duration.ofHours(1);
        assertThatThrownBy(() -> new CompactionSettings(hour, Integer.MAX_VALUE, 1, hour, hour, hour, hour))
                .hasMessageContaining("targetChunkBytes 2147483647");
        assertThatThrownBy(() -> new CheckpointSettings(Integer.MAX_VALUE, 1, hour, 1, 1))
                .hasMessageContaining("logBytes 2147483647");
    }

    @Test
    void unfinishedUploadsDoNotCountTowardSizeRetention() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.await(container.setRetention(writer.segmentId(), new RetentionPolicy(0, 4)));
            cluster.append(container, writer.newAppend(1, "data"));
            cluster.await(container.checkpointNow());
            long freeSlot = container.getStatus().hint().logOffset();
            cluster.injectFault(
                    request ->
                            request.key().contains("/segment/") || request.key().endsWith("/log/O" + freeSlot),
                    TestCluster.TRANSIENT_FAILURE);
            var _ = container.compactNow();
            var _ = cluster.startAppend(container, writer.newAppend(2, "uncommitted"));

            cluster.sleepMillis(120_000);

            assertThat(cluster.getObjects())
                    .as("a truncation in the log")
                    .doesNotContainKey("c3/E1/log/O" + (freeSlot + 1));
            assertThat(cluster.readAll(container, writer)).isEqualTo("data");
        });
    }
}
