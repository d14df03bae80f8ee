package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Container;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.ObjectKind;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import io.epochstore.core.tools.inspect.StoredSegment;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Export and object decoding, on stores that real containers write. */
class StoreToolsTest {
    private static final String NAME = "truck";
    private static final String CONTENT = "chunk-pack-log";

    @Test
    void exportsEveryRangeOfChunksPacksAndLiveLogWithoutWriting() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            writeAllTiers(cluster, container);
            container.close();
            cluster.sleepMillis(10_000);
            long writeCount = countWrites(cluster);

            StoredSegment segment = cluster.openStoredSegment(NAME);

            assertThat(listKeys(segment))
                    .extracting(ChunkKey::kind)
                    .containsExactly(ObjectKind.SEGMENT, ObjectKind.PACK, ObjectKind.LOG);
            for (int start = 0; start <= CONTENT.length(); start++) {
                for (int end = start; end <= CONTENT.length(); end++) {
                    assertThat(exportText(segment, start, end - start)).isEqualTo(CONTENT.substring(start, end));
                }
            }
            assertThat(countWrites(cluster)).isEqualTo(writeCount);
        });
    }

    @Test
    void exportDoesNotOmitAListedLogChunkWhoseGetsFindNothing() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            writeAllTiers(cluster, container);
            container.close();
            String lastKey = listKeys(cluster.openStoredSegment(NAME)).getLast().format();
            cluster.injectFault(request -> request.key().equals(lastKey), new StoreFault.ReportAbsent());

            assertThatThrownBy(() -> cluster.openStoredSegment(NAME))
                    .hasMessageContainingAll(lastKey, "a listing shows it");
        });
    }

    @Test
    void exportFollowsBytesThatASuccessorMoved() {
        runScenario(cluster -> {
            Writer writer = writeAllTiers(cluster, cluster.openContainer("a"));
            StoredSegment segment = cluster.openStoredSegment(NAME);
            String lastKey = listKeys(segment).getLast().format();

            Container successor = cluster.openContainer("b");
            cluster.append(successor, writer.newAppend(4, "-later"));
            cluster.await(successor.compactNow());
            cluster.await(successor.collectNow());

            assertThat(cluster.getObjects().containsKey(lastKey)).isFalse();
            assertThat(exportText(segment, 0, Long.MAX_VALUE)).isEqualTo(CONTENT);
        });
    }

    @Test
    void exportObservesTruncationDeletionAndANewSegmentOfTheSameName() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = writeAllTiers(cluster, container);
            cluster.await(container.truncateSegment(writer.segmentId(), 7));
            StoredSegment truncated = cluster.openStoredSegment(NAME);
            assertThat(exportText(truncated, 7, Long.MAX_VALUE)).isEqualTo(CONTENT.substring(7));
            assertThatThrownBy(() -> exportText(truncated, 6, 1)).hasMessageContaining("retained range 7 to 14");

            cluster.await(container.deleteSegment(writer.segmentId()));
            assertThatThrownBy(() -> cluster.openStoredSegment(NAME)).hasMessageContaining("does not exist");

            cluster.append(container, cluster.createSegment(container, NAME).newAppend(1, "another segment"));
            assertThat(exportText(cluster.openStoredSegment(NAME), 0, Long.MAX_VALUE))
                    .isEqualTo("another segment");
            cluster.await(container.compactNow());
            cluster.await(container.collectNow());
            assertThatThrownBy(() -> exportText(truncated, 7, Long.MAX_VALUE)).hasMessageContaining("was deleted");
        });
    }

    @Test
    void exportNamesALostOrDamagedChunk() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            writeAllTiers(cluster, container);
            container.close();
            StoredSegment segment = cluster.openStoredSegment(NAME);
            String key = listKeys(segment).get(1).format();

            cluster.getObjects().get(key)[0] ^= 1;
            assertThatThrownBy(() -> exportText(segment, 0, Long.MAX_VALUE)).hasMessageContaining(key + " is corrupt");
            cluster.getObjects().remove(key);
            assertThatThrownBy(() -> exportText(segment, 0, Long.MAX_VALUE)).hasMessageContaining(key + " is missing");
            assertThat(exportText(segment, 11, Long.MAX_VALUE)).isEqualTo("log");
        });
    }

    @Test
    void decodesEveryObjectAndDetectsEveryChangedByte() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container first = cluster.openContainer("a");
            writeAllTiers(cluster, first);
            first.close();
            cluster.openContainer("b").close();
            cluster.sleepMillis(10_000);
            ObjectDecoder decoder = cluster.createDecoder();
            List<String> types = new ArrayList<>();

            cluster.getObjects().forEach((keyText, bytes) -> {
                ChunkKey key = ChunkKey.parse(keyText).orElseThrow();
                types.add(inspectObject(decoder, key));
                for (int index = 0; index < bytes.length; index++) {
                    bytes[index] ^= 1;
                    assertThatThrownBy(() -> inspectObject(decoder, key), "byte %s of %s", index, keyText)
                            .isInstanceOf(CorruptObjectException.class);
                    bytes[index] ^= 1;
                }
            });

            assertThat(types)
                    .containsOnly(
                            "EpochRecord",
                            "FenceKey",
                            "ProgressKey",
                            "Sealed",
                            "JournalContent",
                            "LogContent",
                            "TableContent",
                            "ChunkContent");
        });
    }

    private static String inspectObject(ObjectDecoder decoder, ChunkKey key) {
        decoder.verifyPayload(key);
        return decoder.decodeMetadata(key).orElseThrow().getClass().getSimpleName();
    }

    private static Writer writeAllTiers(TestCluster cluster, Container container) {
        Writer writer = cluster.createSegment(container, NAME);
        cluster.append(container, writer.newAppend(1, "chunk-"));
        cluster.await(container.compactNow());
        cluster.append(container, writer.newAppend(2, "pack-"));
        cluster.await(container.checkpointNow());
        cluster.append(container, writer.newAppend(3, "log"));
        return writer;
    }

    private static long countWrites(TestCluster cluster) {
        return cluster.store.getRequestCount(StoreRequest.Operation.CREATE)
                + cluster.store.getRequestCount(StoreRequest.Operation.DELETE);
    }

    private static List<ChunkKey> listKeys(StoredSegment segment) {
        List<ChunkKey> keys = new ArrayList<>();
        segment.forEachRange(range -> keys.add(range.getKey()));
        return keys;
    }

    private static String exportText(StoredSegment segment, long offset, long maxLength) {
        var output = new ByteArrayOutputStream();
        try {
            segment.exportBytes(offset, maxLength, output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toString(UTF_8);
    }
}
