package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.core.write.checkpoint.InlineSettings;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many slow segments, whose extents are inline until their packs are merged. */
class PackMergeTest {
    private static final int APPEND_BYTES = 128;
    private static final int FEW_SEGMENTS = 150;

    /** A merge covers about a third of the segments. */
    private static final ContainerConfig SMALL_MERGES = ContainerConfig.DEFAULT.withCheckpoint(
            CheckpointSettings.DEFAULT.withInline(new InlineSettings(1024, 2, 4, 200)));

    /** The segments of one container, each of which has had the same number of appends. */
    private static final class Fleet {
        final TestCluster cluster;
        final List<Writer> writers;
        Container container;
        int appendCount;

        Fleet(TestCluster cluster, int segmentCount) {
            this.cluster = cluster;
            container = cluster.openContainer("a");
            List<WriterKey> keys = IntStream.range(0, segmentCount)
                    .mapToObj(index -> container.createSegment("truck" + index, RetentionPolicy.KEEP_ALL, 0))
                    .toList()
                    .stream()
                    .map(created -> new WriterKey(cluster.await(created).segmentId(), new UUID(0, 1)))
                    .toList();
            writers = Streams.zip(
                            keys.stream(),
                            cluster.await(container.openWriters(keys)).stream(),
                            (key, opened) -> new Writer(
                                    key.segmentId(),
                                    key.writerId(),
                                    opened.getOrThrow().generation()))
                    .toList();
        }

        void appendToAll() {
            int sequence = ++appendCount;
            List<Append> appends = writers.stream()
                    .map(writer ->
                            writer.newAppend(sequence, sequence - 1, Append.ANY_OFFSET, computeText(writer, sequence)))
                    .toList();
            cluster.await(container.append(appends, () -> {})).forEach(Outcome::getOrThrow);
        }

        void writeCheckpoints(int checkpointCount) {
            for (int index = 0; index < checkpointCount; index++) {
                appendToAll();
                cluster.await(container.checkpointNow());
            }
        }

        void verifyBytes(Writer writer, int firstSequence) {
            assertThat(cluster.readText(
                            container, writer.segmentId(), (firstSequence - 1L) * APPEND_BYTES, Long.MAX_VALUE))
                    .isEqualTo(IntStream.rangeClosed(firstSequence, appendCount)
                            .mapToObj(sequence -> computeText(writer, sequence))
                            .collect(Collectors.joining()));
        }

        MetadataView readRows() {
            return cluster.createInspector().getVersion().metadata();
        }

        List<PackKey> listInlinePacks() {
            return readRows().getInlineExtents().listPacks();
        }

        private static String computeText(Writer writer, int sequence) {
            return Strings.padEnd(writer.segmentId() + ":" + sequence, APPEND_BYTES, '.');
        }
    }

    @Test
    void anHourOfSlowSegmentsCostsFewRowsAndRequests() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            var traffic = new StoreTraffic(cluster);
            var fleet = new Fleet(cluster, 1000);
            traffic.resetCounts();
            for (int index = 0; index < 350; index++) {
                fleet.appendToAll();
                cluster.sleepMillis(10_000);
            }

            long appendedBytes = (long) fleet.writers.size() * fleet.appendCount * APPEND_BYTES;
            assertThat(traffic.sumCreatedBytes("/table/")).isLessThan(appendedBytes);
            assertThat((double) traffic.sumCreatedBytes("/") / appendedBytes).isLessThan(4.2);
            assertThat(fleet.readRows().scanAllExtents().count()).isLessThan(17L * fleet.writers.size());

            traffic.resetCounts();
            fleet.verifyBytes(fleet.writers.get(7), 1);
            assertThat(traffic.countReads("/pack/")).isBetween(2L, 30L);

            traffic.resetCounts();
            for (int index = 0; index < fleet.writers.size(); index += 100) {
                fleet.verifyBytes(fleet.writers.get(index), 1);
            }
            assertThat(traffic.sumReadBytes("/")).isLessThan(20 * appendedBytes / 100);

            cluster.sleepMillis(Duration.ofMinutes(5).toMillis());
            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.findKeys("/segment/")).hasSameSizeAs(fleet.writers);
            fleet.verifyBytes(fleet.writers.get(7), 1);
        });
    }

    @Test
    void successorsContinueASweep() {
        runScenario(SMALL_MERGES, 2, cluster -> {
            var fleet = new Fleet(cluster, FEW_SEGMENTS);
            for (int index = 0; index < 6; index++) {
                fleet.writeCheckpoints(3);
                fleet.container = cluster.openContainer("node" + index);
                cluster.sleepMillis(250 + 40 * index);
                fleet.verifyBytes(fleet.writers.get(index * 20), 1);
            }
            cluster.sleepMillis(60_000);

            assertThat(fleet.listInlinePacks()).hasSizeLessThan(4);
            fleet.writers.forEach(writer -> fleet.verifyBytes(writer, 1));
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void lookupsByTimeAreTheSameBeforeAndAfterAMerge() {
        runScenario(SMALL_MERGES, 1, cluster -> {
            var fleet = new Fleet(cluster, FEW_SEGMENTS);
            long segmentId = fleet.writers.get(70).segmentId();
            List<Long> times = new ArrayList<>();
            for (int index = 0; index < 10; index++) {
                times.add(cluster.environment.clock().currentTimeMillis());
                fleet.writeCheckpoints(1);
                cluster.sleepMillis(30_000);

                for (int earlier = 0; earlier <= index; earlier++) {
                    assertThat(cluster.await(fleet.container.findOffset(segmentId, times.get(earlier))))
                            .isEqualTo((long) earlier * APPEND_BYTES);
                }
            }
            assertThat(fleet.listInlinePacks()).hasSizeBetween(1, 3);
        });
    }

    @Test
    void truncationsAndDeletionsDuringAMergeFreeAllPacks() {
        runScenario(SMALL_MERGES, 2, cluster -> {
            var fleet = new Fleet(cluster, FEW_SEGMENTS);
            fleet.writeCheckpoints(4);
            CompletableFuture<Void> upload = cluster.holdCreates("a", "/pack/");
            cluster.sleepMillis(11_000);
            cluster.await(fleet.container.truncateSegment(fleet.writers.get(1).segmentId(), 2 * APPEND_BYTES));
            cluster.await(fleet.container.deleteSegment(fleet.writers.get(2).segmentId()));
            cluster.await(fleet.container.collectNow());
            upload.complete(null);
            cluster.sleepMillis(60_000);

            assertThat(fleet.listInlinePacks()).isEmpty();
            assertThat(fleet.readRows()
                            .scanExtents(fleet.writers.get(1).segmentId(), 0)
                            .map(ExtentRow::startOffset))
                    .containsExactly(2L * APPEND_BYTES, 3L * APPEND_BYTES);
            assertThat(fleet.readRows().scanExtents(fleet.writers.get(2).segmentId(), 0))
                    .isEmpty();
            fleet.verifyBytes(fleet.writers.get(1), 3);
            assertThat(cluster.runFsck().problems()).isEmpty();

            fleet.writers.stream()
                    .filter(writer -> !writer.equals(fleet.writers.get(2)))
                    .forEach(writer -> cluster.await(fleet.container.deleteSegment(writer.segmentId())));
            cluster.await(fleet.container.collectNow());
            assertThat(cluster.findKeys("/pack/")).isEmpty();
        });
    }

    @Test
    void aMergeLeavesADamagedExtentWhereItIs() {
        runScenario(SMALL_MERGES, 1, cluster -> {
            var fleet = new Fleet(cluster, FEW_SEGMENTS);
            fleet.writeCheckpoints(3);
            byte[] pack = requireNonNull(
                    cluster.getObjects().get(fleet.listInlinePacks().get(1).format()));
            pack[0] ^= 1;
            fleet.writeCheckpoints(1);
            cluster.sleepMillis(60_000);

            assertThat(fleet.listInlinePacks()).isEmpty();
            assertThat(fleet.readRows().scanAllExtents()).hasSize(FEW_SEGMENTS + 3);
            pack[0] ^= 1;
            fleet.writers.forEach(writer -> fleet.verifyBytes(writer, 1));
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void checkpointsWriteRowsWhileMergesAreStalled() {
        runScenario(SMALL_MERGES, 1, cluster -> {
            var fleet = new Fleet(cluster, FEW_SEGMENTS);
            var reads = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.operation() == StoreRequest.Operation.READ
                            && request.key().contains("/pack/"),
                    new StoreFault.Hold(reads));
            fleet.writeCheckpoints(20);
            assertThat(fleet.listInlinePacks()).hasSize(16);

            reads.complete(null);
            fleet.writers.forEach(writer -> fleet.verifyBytes(writer, 1));
        });
    }

    @Test
    void exportReadsMergedAndInlineExtents() {
        runScenario(SMALL_MERGES, 1, cluster -> {
            var fleet = new Fleet(cluster, FEW_SEGMENTS);
            fleet.writeCheckpoints(4);
            cluster.sleepMillis(60_000);
            fleet.writeCheckpoints(2);
            assertThat(fleet.listInlinePacks()).hasSize(2);

            var output = new ByteArrayOutputStream();
            assertThatCode(() -> cluster.openStoredSegment("truck99").exportBytes(0, Long.MAX_VALUE, output))
                    .doesNotThrowAnyException();
            assertThat(output.toString(StandardCharsets.UTF_8))
                    .hasSize(6 * APPEND_BYTES)
                    .isEqualTo(cluster.readAll(fleet.container, fleet.writers.get(99)));
        });
    }
}
