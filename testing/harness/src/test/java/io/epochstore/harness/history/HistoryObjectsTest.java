package io.epochstore.harness.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.emulator.storage.ObjectInfo;
import io.epochstore.emulator.storage.VirtualObjects;
import io.epochstore.objectstore.BucketLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryObjectsTest {
    private static final List<String> NAMES =
            IntStream.range(0, 30).mapToObj(index -> "truck-" + index).toList();
    private static final History HISTORY =
            new History(new HistoryPlan(1, new UUID(2, 3), 12, 500, 1000, 2000, "s3://first/a,s3://second", NAMES));

    @Test
    void listsEachChunkInKeyOrderInItsOwnBucket() {
        List<String> expected = HISTORY.getSegments().stream()
                .flatMap(segment -> LongStream.range(0, segment.chunkCount()).mapToObj(segment::getChunkKey))
                .filter(key -> BucketLayout.of(2).locate(key) == 0)
                .map(key -> "a/" + key)
                .sorted()
                .toList();
        VirtualObjects objects =
                HistoryObjects.createForBucket(HISTORY, "first").orElseThrow();

        assertThat(objects.getObjectCount()).isEqualTo(expected.size());
        assertThat(listKeys(objects, "")).isEqualTo(expected);
        Random random = new Random(1);
        for (int round = 0; round < 100; round++) {
            String sample = expected.get(random.nextInt(expected.size())) + "x";
            String firstKey = sample.substring(0, random.nextInt(sample.length() + 1));
            assertThat(listKeys(objects, firstKey))
                    .isEqualTo(expected.stream()
                            .filter(key -> key.compareTo(firstKey) >= 0)
                            .toList());
        }
        assertThat(HistoryObjects.createForBucket(HISTORY, "third")).isEmpty();
    }

    @Test
    void honoursDeletions() throws IOException {
        VirtualObjects objects =
                HistoryObjects.createForBucket(HISTORY, "second").orElseThrow();
        List<String> keys = listKeys(objects, "");
        String key = keys.get(7);

        assertThat(objects.deleteObject(key.replace("/E1/", "/E2/"))).isNull();
        assertThat(objects.deleteObject(key).key()).isEqualTo(key);
        assertThat(objects.deleteObject(key)).isNull();
        assertThat(objects.openObject(key)).isNull();
        assertThat(listKeys(objects, "")).hasSize(keys.size() - 1).doesNotContain(key);
        assertThat(objects.getObjectCount()).isEqualTo(keys.size() - 1);
    }

    @Test
    void endsListingOfDeletedPrefixWithoutVisitingLaterSegments() throws IOException {
        VirtualObjects objects =
                HistoryObjects.createForBucket(HISTORY, "second").orElseThrow();
        List<String> keys = listKeys(objects, "");
        String prefix = keys.getFirst().substring(0, keys.getFirst().indexOf("/E1/") + 1);
        List<String> prefixedKeys =
                keys.stream().filter(key -> key.startsWith(prefix)).toList();
        assertThat(objects.listObjects(prefix, prefix))
                .toIterable()
                .map(ObjectInfo::key)
                .isEqualTo(prefixedKeys);
        for (String key : prefixedKeys) {
            objects.deleteObject(key);
        }
        assertThat(objects.listObjects(prefix, prefix)).isExhausted();
        assertThat(listKeys(objects, "")).isNotEmpty().isEqualTo(keys.subList(prefixedKeys.size(), keys.size()));
    }

    @Test
    void contentDependsOnSegmentChunkAndBlock() {
        Stream<ByteBuffer> samples = Stream.of("truck-0", "truck-1")
                .map(HISTORY::getSegment)
                .flatMap(segment -> Stream.of(0, ChunkExtent.BLOCK_BYTES, History.CHUNK_BYTES)
                        .map(offset -> ByteBuffer.wrap(segment.readBytes(offset, 16))));
        assertThat(samples).doesNotHaveDuplicates();
    }

    @Test
    void datesChunksEvenly() {
        HistorySegment segment = new History(
                        new HistoryPlan(1, new UUID(2, 3), 1, 4, 1000, 2000, "s3://first", List.of("truck")))
                .getSegment("truck");
        assertThat(segment.getCommitTimeMillis(0)).isEqualTo(1250);
        assertThat(segment.findOffset(1500)).isEqualTo(History.CHUNK_BYTES);
        assertThat(segment.findOffset(1501)).isEqualTo(2L * History.CHUNK_BYTES);
        assertThat(segment.findOffset(2001)).isEqualTo(segment.length());
    }

    private static List<String> listKeys(VirtualObjects objects, String firstKey) {
        return ImmutableList.copyOf(Iterators.transform(objects.listObjects("", firstKey), ObjectInfo::key));
    }
}
