package io.epochstore.core.format.metadata;

import static io.epochstore.core.format.table.TableFixture.CONTAINER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableFixture;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InlineExtentsTest {
    private static final int SEGMENT_COUNT = 12;
    private static final int PACK_COUNT = 8;
    private static final int PACK_BYTES = 10_000;

    @Test
    void storedBytesOfAPageAndOfThePackListNeverChange() {
        var key = new PackKey(CONTAINER_ID, 2, 5);
        var times = new TimeIndex(List.of(new TimeIndex.Sample(15, 90), new TimeIndex.Sample(30, 100)));
        PackRow page = PackRow.ofInlinePage(
                key,
                100,
                7,
                List.of(
                        new ExtentRow(3, 10, 20, key, 0, times),
                        new ExtentRow(9, 0, 6, key, 24, TimeIndex.of(6, 103))));
        var codec = new RowCodec(CONTAINER_ID);
        Row pageRow = RowCodec.encodePack(page);
        Row listRow = InlineExtents.encodePackList(List.of(key));

        assertThat(HexFormat.of().formatHex(pageRow.getValue()))
                .isEqualTo("640700" + "0d0f64" + "030a140000010f0a" + "060006040300");
        assertThat(codec.decodePack(pageRow)).isEqualTo(page);
        assertThat(HexFormat.of().formatHex(listRow.getKey())).isEqualTo("1d");
        assertThat(InlineExtents.decodePackList(codec, listRow)).containsExactly(key);
    }

    @Test
    void lookupsDoNotDependOnWhichExtentsAreInline() {
        for (int seed = 0; seed < 20; seed++) {
            var random = new Random(seed);
            TableFixture.runScenario(seed, TableFixture.SMALL_SETTINGS, fixture -> {
                MetadataBatch expected = new MetadataView(CONTAINER_ID, fixture.openView()).newBatch();
                MetadataBatch batch = new MetadataView(CONTAINER_ID, fixture.openView()).newBatch();
                long[] lengths = new long[SEGMENT_COUNT];
                for (int packIndex = 0; packIndex < PACK_COUNT; packIndex++) {
                    var key = new PackKey(CONTAINER_ID, 1, packIndex);
                    List<ExtentRow> extents = drawExtents(random, key, lengths);
                    extents.forEach(expected::putExtent);
                    batch.listInlinePack(key);
                    Lists.partition(extents, 3)
                            .forEach(page -> batch.putInlinePage(PackRow.ofInlinePage(key, PACK_BYTES, 0, page)));
                    ChunkReferences.promoteInlineExtents(
                            batch,
                            extents.stream().filter(_ -> random.nextInt(3) == 0).toList());
                }
                fixture.flushBatch(batch.getChanges());

                var actual = new MetadataView(CONTAINER_ID, fixture.openView());
                assertThat(actual.scanAllExtents().count())
                        .isLessThan(expected.scanAllExtents().count());
                for (int segmentId = 0; segmentId < SEGMENT_COUNT; segmentId++) {
                    for (long offset = 0; offset <= lengths[segmentId]; offset++) {
                        long timeMillis = random.nextInt(2 * PACK_COUNT + 2);
                        assertThat(actual.scanExtents(segmentId, offset).toList())
                                .isEqualTo(
                                        expected.scanExtents(segmentId, offset).toList());
                        assertThat(actual.findExtent(segmentId, offset))
                                .isEqualTo(expected.findExtent(segmentId, offset));
                        assertThat(actual.findOffsetByTime(segmentId, offset, timeMillis))
                                .isEqualTo(expected.findOffsetByTime(segmentId, offset, timeMillis));
                    }
                }
            });
        }
    }

    /** Returns the next extent of most segments, and advances their {@code lengths}. */
    private static List<ExtentRow> drawExtents(Random random, PackKey key, long[] lengths) {
        List<ExtentRow> extents = new ArrayList<>();
        for (int segmentId = 0; segmentId < SEGMENT_COUNT; segmentId++) {
            if (random.nextInt(4) > 0) {
                long startOffset = lengths[segmentId];
                var times = new TimeIndex(List.of(
                        new TimeIndex.Sample(startOffset + 1, 2 * key.offset()),
                        new TimeIndex.Sample(startOffset + 3, 2 * key.offset() + random.nextInt(3))));
                extents.add(new ExtentRow(segmentId, startOffset, 3, key, 7 * extents.size(), times));
                lengths[segmentId] += 3;
            }
        }
        return extents;
    }
}
