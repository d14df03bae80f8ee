package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.chunk.SegmentChunkSettings;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The compression and the storage class of segment chunks, as the users of a container see them. */
class CompressionTest {
    private static final int APPEND_BYTES = 400_000;
    private static final ContainerConfig DIRECT_CHUNKS = ContainerConfig.DEFAULT.withCheckpoint(
            new CheckpointSettings(128_000_000, 192, Duration.ofSeconds(15), /* segmentChunkBytes= */ 1000, 8));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void segmentChunksAreCompressedAndEveryReaderGetsTheLogicalBytes(boolean bypassesPacks) {
        runScenario(bypassesPacks ? DIRECT_CHUNKS : ContainerConfig.DEFAULT, 1, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            String expected = appendAndCheckpoint(cluster, container, writer, 1, 3);
            assertThat(cluster.findKeys("/pack/").isEmpty()).isEqualTo(bypassesPacks);
            compactAndCollect(cluster, container);

            assertThat(sumChunkBytes(cluster)).isBetween(1, expected.length() / 2);
            Container successor = cluster.openContainer("b");
            assertThat(cluster.readAll(successor, writer)).isEqualTo(expected);
            assertThat(cluster.readText(successor, writer.segmentId(), 262_000, 1000))
                    .isEqualTo(expected.substring(262_000, 263_000));
            assertThat(exportText(cluster)).isEqualTo(expected);
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void levelZeroStoresRawChunks() {
        runScenario(TestConfigs.withoutCompression(DIRECT_CHUNKS), 1, cluster -> {
            Container container = cluster.openContainer("a");
            String expected = appendAndCheckpoint(cluster, container, cluster.createSegment(container, "truck"), 1, 1);

            assertThat(new String(getOnlyChunk(cluster), UTF_8)).startsWith(expected);
        });
    }

    @Test
    void compactionMergesSmallCompressedChunks() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            var expected = new StringBuilder();
            for (int sequence = 1; sequence <= 5; sequence++) {
                expected.append(appendAndCheckpoint(cluster, container, writer, sequence, 1));
                compactAndCollect(cluster, container);
            }

            assertThat(getOnlyChunk(cluster)).hasSizeLessThan(expected.length() / 2);
            assertThat(cluster.readAll(container, writer)).isEqualTo(expected.toString());
        });
    }

    @Test
    void repeatedUploadOfACompressedChunkHasTheSameContent() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            String expected = appendAndCheckpoint(cluster, container, writer, 1, 2);
            var attemptCount = new AtomicInteger();
            cluster.injectFault(
                    request -> request.operation() == Operation.CREATE
                            && request.key().contains("/segment/")
                            && attemptCount.incrementAndGet() == 1,
                    new StoreFault.LoseResponse());
            compactAndCollect(cluster, container);

            assertThat(attemptCount).hasValueGreaterThan(1);
            assertThat(getOnlyChunk(cluster)).hasSizeLessThan(expected.length() / 2);
            assertThat(cluster.readAll(container, writer)).isEqualTo(expected);
        });
    }

    @Test
    void corruptBlockFailsOnlyItsOwnReadsAndFsckReportsIt() {
        runScenario(DIRECT_CHUNKS, 1, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            String expected = appendAndCheckpoint(cluster, container, writer, 1, 1);
            getOnlyChunk(cluster)[100] ^= 1;

            cluster.assertFailure(
                    ErrorCode.DATA_CORRUPTED,
                    cluster.environment.scheduler().fork("read", () -> cluster.readAll(container, writer)));
            assertThat(cluster.readText(container, writer.segmentId(), 256 << 10, APPEND_BYTES))
                    .isEqualTo(expected.substring(256 << 10));
            assertThat(cluster.runFsck().corruptObjects()).isOne();
        });
    }

    @Test
    void checkpointWithoutMemoryForCompressionWritesAPack() {
        var smallBudgets = new MemorySettings(1 << 30, 1 << 24, 1 << 24, 1 << 24, APPEND_BYTES, 0, 1 << 20, 1 << 24);
        runScenario(DIRECT_CHUNKS.withMemory(smallBudgets), 1, cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers =
                    List.of(cluster.createSegment(container, "truck"), cluster.createSegment(container, "van"));
            String expected = generateText(1);
            cluster.appendToAll(container, writers, 1, expected);
            cluster.await(container.checkpointNow());

            assertThat(cluster.findKeys("/segment/")).hasSize(1);
            assertThat(cluster.findKeys("/pack/")).hasSize(1);
            compactAndCollect(cluster, container);
            assertThat(sumChunkBytes(cluster)).isLessThan(APPEND_BYTES);
            assertThat(writers)
                    .map(writer -> cluster.readAll(container, writer))
                    .containsOnly(expected);
        });
    }

    /** Six appends exceed the size up to which compaction merges chunks. */
    @ParameterizedTest
    @CsvSource({
        "6, 0, 0, GLACIER_IR",
        "6, 90, 0, GLACIER_IR",
        "6, 0, 1000000000000000, GLACIER_IR",
        "4, 0, 0, STANDARD",
        "6, 89, 0, STANDARD",
        "6, 0, 100000000, STANDARD"
    })
    void onlyFinalAndLongLivedSegmentChunksAreCold(
            int appendCount, int maxAgeDays, long maxSizeBytes, StorageClass expectedClass) {
        runScenario(withGlacier(ContainerConfig.DEFAULT), 1, cluster -> {
            Map<String, StorageClass> coldObjects = recordColdObjects(cluster);
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(
                    container, new RetentionPolicy(Duration.ofDays(maxAgeDays).toMillis(), maxSizeBytes));
            appendAndCheckpoint(cluster, container, writer, 1, appendCount);
            compactAndCollect(cluster, container);

            List<String> keys = cluster.findKeys("/segment/");
            assertThat(keys).hasSize(1);
            assertThat(coldObjects.getOrDefault(keys.getFirst(), StorageClass.STANDARD))
                    .isEqualTo(expectedClass);
            assertThat(coldObjects.keySet()).isSubsetOf(keys);
        });
    }

    @Test
    void chunkThatCompressesBelowTheMinimumBilledSizeStaysInStandard() {
        runScenario(withGlacier(DIRECT_CHUNKS), 1, cluster -> {
            Map<String, StorageClass> coldObjects = recordColdObjects(cluster);
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            for (int sequence = 1; sequence <= 6; sequence++) {
                cluster.append(container, writer.newAppend(sequence, "x".repeat(APPEND_BYTES)));
            }
            cluster.await(container.checkpointNow());

            assertThat(cluster.findKeys("/segment/")).hasSize(1);
            assertThat(coldObjects).isEmpty();
        });
    }

    @Test
    void routineWorkReadsNoColdChunk() {
        runScenario(withGlacier(DIRECT_CHUNKS), 1, cluster -> {
            Map<String, StorageClass> coldObjects = recordColdObjects(cluster);
            List<String> coldReads = new ArrayList<>();
            cluster.store.addObserver(request -> {
                if (request.operation() == Operation.READ && coldObjects.containsKey(request.key())) {
                    coldReads.add(request.key());
                }
            });
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            for (int sequence = 1; sequence <= 30; sequence++) {
                cluster.append(container, writer.newAppend(sequence, generateText(sequence)));
                if (sequence % 6 == 0) {
                    cluster.await(container.checkpointNow());
                }
            }
            assertThat(coldObjects).hasSize(5);

            Container successor = cluster.openContainer("b");
            cluster.append(successor, writer.newAppend(31, "packed"));
            cluster.await(successor.truncateSegment(writer.segmentId(), 7L * APPEND_BYTES));
            compactAndCollect(cluster, successor);
            cluster.sleepMillis(Duration.ofDays(2).toMillis());

            assertThat(coldReads).isEmpty();
            assertThat(cluster.findKeys("/segment/")).hasSize(5);
        });
    }

    private static ContainerConfig withGlacier(ContainerConfig config) {
        return config.withSegmentChunks(SegmentChunkSettings.DEFAULT.withStorageClass(StorageClass.GLACIER_IR));
    }

    /** Returns a live view of the objects that later nodes create outside Standard. */
    private static Map<String, StorageClass> recordColdObjects(TestCluster cluster) {
        Map<String, StorageClass> coldObjects = new TreeMap<>();
        cluster.decorateBucket(bucket -> new ForwardingObjectStore(bucket) {
            @Override
            public CreateResult create(String key, ByteBuf content) {
                if (ChecksummedBuffer.getStorageClass(content) != StorageClass.STANDARD) {
                    coldObjects.put(key, ChecksummedBuffer.getStorageClass(content));
                }
                return super.create(key, content);
            }
        });
        return coldObjects;
    }

    private static String appendAndCheckpoint(
            TestCluster cluster, Container container, Writer writer, int firstSequence, int appendCount) {
        var appended = new StringBuilder();
        for (int sequence = firstSequence; sequence < firstSequence + appendCount; sequence++) {
            String text = generateText(sequence);
            cluster.append(container, writer.newAppend(sequence, text));
            cluster.await(container.checkpointNow());
            appended.append(text);
        }
        return appended.toString();
    }

    private static void compactAndCollect(TestCluster cluster, Container container) {
        cluster.await(container.compactNow());
        cluster.await(container.collectNow());
    }

    /** Returns text with two bits of entropy in each byte. */
    private static String generateText(long seed) {
        return new Random(seed)
                .ints(APPEND_BYTES, 'a', 'e')
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    private static String exportText(TestCluster cluster) {
        var output = new ByteArrayOutputStream();
        try {
            cluster.openStoredSegment("truck").exportBytes(0, Long.MAX_VALUE, output);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return output.toString(UTF_8);
    }

    private static byte[] getOnlyChunk(TestCluster cluster) {
        assertThat(cluster.findKeys("/segment/")).hasSize(1);
        return cluster.getObjects().get(cluster.findKeys("/segment/").getFirst());
    }

    private static int sumChunkBytes(TestCluster cluster) {
        return cluster.findKeys("/segment/").stream()
                .mapToInt(key -> cluster.getObjects().get(key).length)
                .sum();
    }
}
