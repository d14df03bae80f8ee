package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.simulator.StoreRequest.Operation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionTest {
    private static final CompactionSettings DEFAULT = CompactionSettings.DEFAULT;
    private static final ContainerConfig THIRTY_BYTE_CHUNKS = TestConfigs.withChunkSizes(30, 15);

    @Test
    void fullChunksAreNamedByEpochAndStartOffset() {
        runScenario(THIRTY_BYTE_CHUNKS, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            String expected = writePacks(cluster, container, List.of(writer), 7);
            cluster.sleepMillis(60_000);

            assertThat(cluster.findKeys("/segment/"))
                    .map(key -> key.substring(0, key.lastIndexOf('-')))
                    .containsExactly(
                            "c3/E1/segment/" + writer.segmentId() + "/O0",
                            "c3/E1/segment/" + writer.segmentId() + "/O30");
            assertThat(cluster.findKeys("/pack/")).hasSize(1);
            assertThat(cluster.readAll(cluster.openContainer("b"), writer)).isEqualTo(expected);
        });
    }

    @Test
    void compactNowReadsEachPackOnceAndLeavesNone() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers = createSegments(cluster, container, 10);
            String expected = writePacks(cluster, container, writers, 3);
            List<String> packReads = new ArrayList<>();
            cluster.store.addObserver(request -> {
                if (request.operation() == Operation.READ && request.key().contains("/pack/")) {
                    packReads.add(request.key());
                }
            });

            cluster.await(container.compactNow());
            cluster.await(container.collectNow());

            assertThat(packReads).hasSize(3).doesNotHaveDuplicates();
            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.findKeys("/segment/")).hasSize(10);
            assertThat(writers)
                    .map(writer -> cluster.readAll(container, writer))
                    .containsOnly(expected);
        });
    }

    @Test
    void failedUploadReadsItsInputsAgain() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers = createSegments(cluster, container, 3);
            String expected = writePacks(cluster, container, writers, 2);
            var attemptCount = new AtomicInteger();
            cluster.injectFault(
                    request -> request.key().endsWith("/O0-1") && attemptCount.incrementAndGet() <= 3,
                    TestCluster.TRANSIENT_FAILURE);

            cluster.await(container.compactNow());
            cluster.await(container.collectNow());

            assertThat(attemptCount).hasValueGreaterThan(3);
            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(writers)
                    .map(writer -> cluster.readAll(container, writer))
                    .containsOnly(expected);
        });
    }

    @Test
    void idleSegmentPinsNoPack() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            String expected = "x".repeat(1000);
            cluster.append(container, writer.newAppend(1, expected));

            cluster.sleepMillis(DEFAULT.maxPackAge().minusMinutes(1).toMillis());
            assertThat(cluster.findKeys("/pack/")).hasSize(1);
            cluster.sleepMillis(120_000);
            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.readAll(container, writer)).isEqualTo(expected);
        });
    }

    @Test
    void packsAreEmptiedAlthoughTheStoreClockWasOnceAhead() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers = createSegments(cluster, container, 2);
            cluster.store.setClockSkew(Duration.ofDays(365));
            writePacks(cluster, container, writers.subList(0, 1), 1);
            cluster.store.setClockSkew(Duration.ZERO);
            cluster.sleepMillis(120_000);
            assertThat(cluster.findKeys("/pack/")).isEmpty();

            writePacks(cluster, container, writers.subList(1, 2), 1);
            cluster.sleepMillis(120_000);
            assertThat(cluster.findKeys("/pack/")).hasSize(1);
            cluster.sleepMillis(DEFAULT.maxPackAge().toMillis());
            assertThat(cluster.findKeys("/pack/")).isEmpty();
        });
    }

    @Test
    void outputIsDeletedIfATableReadIsRefusedAfterItsUpload() {
        var publishedOutputCount = new AtomicInteger();
        runScenario(TestConfigs.WITHOUT_CACHES, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            String expected = writePacks(cluster, container, List.of(writer), 1);
            cluster.sleepMillis(60_000);
            cluster.injectFault(
                    request -> request.key().contains("/table/")
                            && !cluster.findKeys("/segment/").isEmpty(),
                    TestCluster.REJECTION);
            cluster.assertFailure(ErrorCode.OVERLOADED, container.compactNow());
            cluster.clearFaults();
            // Lets the refused reads that are in flight end.
            cluster.sleepMillis(1000);

            cluster.await(container.collectNow());

            if (!cluster.findKeys("/segment/").isEmpty()) {
                // If only the publication's read is refused, the output replaces the pack after the table's next check.
                cluster.sleepMillis(4000);
                cluster.await(container.collectNow());
                assertThat(cluster.findKeys("/pack/")).isEmpty();
                assertThat(cluster.findKeys("/segment/")).hasSize(1);
                publishedOutputCount.incrementAndGet();
            }
            assertThat(cluster.readAll(container, writer)).isEqualTo(expected);
        });
        assertThat(publishedOutputCount).hasValueLessThanOrEqualTo(1);
    }

    @Test
    void mostlyDeadPackIsEmptiedEarly() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer small = cluster.createSegment(container, "small");
            Writer large = cluster.createSegment(container, "large");
            cluster.append(container, small.newAppend(1, "s".repeat(1000)));
            cluster.append(container, large.newAppend(1, "l".repeat(9000)));
            cluster.sleepMillis(DEFAULT.minSparsePackAge().plusMinutes(1).toMillis());
            assertThat(cluster.findKeys("/pack/")).hasSize(1);

            cluster.await(container.deleteSegment(large.segmentId()));
            cluster.sleepMillis(90_000);

            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.readAll(container, small)).isEqualTo("s".repeat(1000));
        });
    }

    /** The segments fill a chunk in 18 to 32 minutes, so every pack is mostly dead long before it is empty. */
    @Test
    void sparsePacksDoNotShrinkTheChunksOfSteadySegments() {
        runScenario(TestConfigs.withoutCompression(TestConfigs.withChunkSizes(64_000, 8_000)), cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers = createSegments(cluster, container, 16);
            for (int minute = 1; minute <= 120; minute++) {
                for (int index = 0; index < writers.size(); index++) {
                    cluster.append(container, writers.get(index).newAppend(minute, "x".repeat(2000 + 100 * index)));
                }
                cluster.sleepMillis(60_000);
            }

            Map<String, byte[]> objects = cluster.getObjects();
            // The first chunk of each segment is smaller on purpose.
            IntSummaryStatistics sizes = cluster.findKeys("/segment/").stream()
                    .filter(key -> !key.contains("/O0-"))
                    .mapToInt(key -> Objects.requireNonNull(objects.get(key)).length)
                    .summaryStatistics();
            assertThat(sizes.getMin()).as(sizes.toString()).isBetween(60_000, 65_000);
            assertThat(cluster.findKeys("/pack/")).hasSizeLessThanOrEqualTo(33);
        });
    }

    @Test
    void bytesAboutToExpireAreNotRewritten() {
        runScenario(THIRTY_BYTE_CHUNKS, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.await(container.setRetention(writer.segmentId(), new RetentionPolicy(60_000, 0)));
            writePacks(cluster, container, List.of(writer), 7);

            cluster.sleepMillis(40_000);
            assertThat(cluster.findKeys("/segment/")).isEmpty();
            cluster.sleepMillis(120_000);
            assertThat(cluster.findKeys("/pack/")).isEmpty();
        });
    }

    @Test
    void expiredBytesAreDeletedWithoutWaitingForRetainedOnes() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers = createSegments(cluster, container, 2);
            cluster.await(container.setRetention(writers.getFirst().segmentId(), new RetentionPolicy(60_000, 0)));
            // The first checkpoint finds the policy in the log, and the second in the tables.
            for (int sequence = 1; sequence <= 2; sequence++) {
                cluster.append(container, writers.getFirst().newAppend(sequence, "expired"));
                cluster.append(container, writers.getLast().newAppend(sequence, "retained"));
                cluster.await(container.checkpointNow());
            }

            cluster.sleepMillis(150_000);

            assertThat(cluster.findKeys("/pack/"))
                    .map(key -> new String(cluster.getObjects().get(key), StandardCharsets.ISO_8859_1))
                    .hasSize(2)
                    .allMatch(pack -> pack.contains("retained") && !pack.contains("expired"));
        });
    }

    @Test
    void outputIsDiscardedIfItsInputsChangeDuringTheUpload() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer truncated = cluster.createSegment(container, "truncated");
            Writer deleted = cluster.createSegment(container, "deleted");
            String expected = writePacks(cluster, container, List.of(truncated, deleted), 3);
            CompletableFuture<Void> release = cluster.holdCreates("a", "/segment/");
            CompletableFuture<Void> compaction = container.compactNow();
            cluster.sleepMillis(2000);

            cluster.await(container.truncateSegment(truncated.segmentId(), 10));
            cluster.await(container.deleteSegment(deleted.segmentId()));
            cluster.await(container.collectNow());
            release.complete(null);
            cluster.await(compaction);
            cluster.await(container.collectNow());

            assertThat(cluster.findKeys("/segment/"))
                    .singleElement()
                    .asString()
                    .contains(truncated.segmentId() + "/O10-");
            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.readText(container, truncated.segmentId(), 10, Long.MAX_VALUE))
                    .isEqualTo(expected.substring(10));
        });
    }

    @Test
    void damagedOrLostInputIsReportedAndDoesNotStopOtherSegments() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers = createSegments(cluster, container, 2);
            writers.forEach(writer -> writePacks(cluster, container, List.of(writer), 1));
            String damagedKey = cluster.findKeys("/pack/").getFirst();
            Map<String, byte[]> objects = cluster.getObjects();
            Objects.requireNonNull(objects.get(damagedKey))[0] ^= 1;

            assertThat(cluster.assertFailure(ErrorCode.DATA_CORRUPTED, container.compactNow()))
                    .hasMessageContaining(damagedKey);
            cluster.await(container.collectNow());
            assertThat(cluster.findKeys("/pack/")).containsExactly(damagedKey);
            assertThat(cluster.findKeys("/segment/"))
                    .singleElement()
                    .asString()
                    .contains("/" + writers.getLast().segmentId() + "/");

            objects.remove(damagedKey);
            assertThat(cluster.assertFailure(ErrorCode.DATA_CORRUPTED, container.compactNow()))
                    .hasMessageContaining(damagedKey + " is missing");
        });
    }

    @Test
    void takeoverEveryTwoSecondsStarvesNeitherCompactionNorCollection() {
        runScenario(THIRTY_BYTE_CHUNKS, cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers = createSegments(cluster, container, 5);
            for (int sequence = 1; sequence <= 45; sequence++) {
                cluster.appendToAll(container, writers, sequence, formatPayload(sequence));
                cluster.sleepMillis(2000);
                container.close();
                container = cluster.openContainer("node-" + sequence);
                assertThat(cluster.findKeys("/pack/")).hasSizeLessThan(10);
            }
            assertThat(cluster.readAll(container, writers.getLast())).isEqualTo(formatContent(45));
        });
    }

    private static List<Writer> createSegments(TestCluster cluster, Container container, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> cluster.createSegment(container, "truck-" + index))
                .toList();
    }

    /** Writes {@code packCount} packs with ten bytes from each writer, and returns the content of each segment. */
    private static String writePacks(TestCluster cluster, Container container, List<Writer> writers, int packCount) {
        for (int sequence = 1; sequence <= packCount; sequence++) {
            cluster.appendToAll(container, writers, sequence, formatPayload(sequence));
            cluster.await(container.checkpointNow());
        }
        return formatContent(packCount);
    }

    private static String formatContent(int appendCount) {
        return IntStream.rangeClosed(1, appendCount)
                .mapToObj(CompactionTest::formatPayload)
                .collect(Collectors.joining());
    }

    private static String formatPayload(int sequence) {
        return "%10d".formatted(sequence);
    }
}
