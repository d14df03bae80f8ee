package io.epochstore.core.format.metadata;

import static io.epochstore.core.format.table.TableFixture.CONTAINER_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.PackFormat;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.table.TableFixture;
import io.epochstore.core.format.table.TableSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PackRowTest {
    private static final PackKey PACK = new PackKey(CONTAINER_ID, 1, 0);
    private static final int PACK_BYTES = 1000;

    /** Stored formats 1 and 2 have one row for a pack of any size. */
    @Property(tries = 40, seed = "1")
    void packIsMarkedWithItsLastExtent(@ForAll long seed, @ForAll boolean hasPages, @ForAll boolean hasBucket) {
        var random = new Random(seed);
        PackKey key = hasBucket ? PACK.inBucket(random.nextInt(8)) : PACK;
        List<ExtentRow> live = createExtents(key, 1 + random.nextInt(40), 1 + random.nextInt(3));
        TableFixture.runScenario(seed, TableFixture.SMALL_SETTINGS, fixture -> {
            MetadataBatch batch = openBatch(fixture);
            if (hasPages) {
                batch.putPack(createPack(key, live));
            } else {
                batch.getChanges().put(RowCodec.encodePack(createPack(key, live)));
            }
            Collections.shuffle(live, random);
            while (!live.isEmpty()) {
                fixture.flushBatch(batch.getChanges());
                batch = openBatch(fixture);
                assertThat(batch.scanGarbage()).isEmpty();
                assertThat(batch.isReferenced(key.inBucket(9))).isFalse();
                assertThat(batch.getPack(key).orElseThrow().liveExtents())
                        .containsExactlyInAnyOrderElementsOf(
                                createPack(key, live).liveExtents());

                List<ExtentRow> released = live.subList(0, 1 + random.nextInt(live.size()));
                ChunkReferences.releaseExtents(batch, BucketRecord.createInitial(1), released, 5);
                released.clear();
            }
            assertThat(batch.scanPacks()).isEmpty();
            assertThat(batch.scanGarbage()).containsExactly(new GarbageRow(0, key, PACK_BYTES, 5));
        });
    }

    @Example
    void releaseOfOneExtentRewritesOnePageAndCannotBeRepeated() {
        List<ExtentRow> extents = createExtents(PACK, 10_000, 1);
        TableFixture.runScenario(1, TableSettings.DEFAULT, fixture -> {
            MetadataBatch checkpoint = openBatch(fixture);
            checkpoint.putPack(createPack(PACK, extents));
            fixture.flushBatch(checkpoint.getChanges());
            MetadataBatch batch = openBatch(fixture);

            ChunkReferences.releaseExtents(batch, BucketRecord.createInitial(1), List.of(extents.get(5000)), 5);

            assertThat(batch.getChanges().estimateHeapBytes()).isLessThan(500);
            assertThatThrownBy(() -> ChunkReferences.releaseExtents(
                            batch, BucketRecord.createInitial(1), List.of(extents.get(5000)), 5))
                    .hasMessageContaining("does not list");
        });
    }

    @Property(tries = 40, seed = "1")
    void unreferencedBytesAreThoseBeyondAPackOfTheLiveExtents(@ForAll long seed) {
        var random = new Random(seed);
        List<ChunkExtent> extents = Stream.generate(() -> new ChunkExtent(
                        random.nextLong(1L << random.nextInt(62)),
                        random.nextLong(1L << random.nextInt(62)),
                        1 + random.nextInt(1 << random.nextInt(20)),
                        PACK,
                        0))
                .limit(1 + random.nextInt(300))
                .toList();
        var usage = new PackUsage(PACK, PackFormat.computeObjectSize(extents) + 7);
        extents.forEach(extent ->
                usage.addExtent(new PackRow.LiveExtent(extent.segmentId(), extent.startOffset(), extent.length())));

        assertThat(usage.computeUnreferencedBytes()).isEqualTo(7);
    }

    @Example
    void lookupOfInlineExtentsSeesEachChangeOfItsBatch() {
        List<ExtentRow> extents = createExtents(PACK, 4, 1);
        TableFixture.runScenario(1, TableSettings.DEFAULT, fixture -> {
            MetadataBatch batch = openBatch(fixture);
            assertThat(batch.findExtent(1, 0)).isEmpty();
            batch.listInlinePack(PACK);
            batch.putInlinePage(PackRow.ofInlinePage(PACK, PACK_BYTES, 0, extents.subList(0, 2)));
            batch.putInlinePage(PackRow.ofInlinePage(PACK, PACK_BYTES, 0, extents.subList(2, 4)));
            for (int index : List.of(1, 2, 3, 0)) {
                assertThat(batch.findExtent(index + 1, 0)).contains(extents.get(index));
            }

            ChunkReferences.releaseExtents(batch, BucketRecord.createInitial(1), List.of(extents.get(1)), 5);

            assertThat(batch.findExtent(2, 0)).isEmpty();
        });
    }

    private static MetadataBatch openBatch(TableFixture fixture) {
        return new MetadataView(CONTAINER_ID, fixture.openView()).newBatch();
    }

    private static PackRow createPack(PackKey key, List<ExtentRow> extents) {
        return new PackRow(key, PACK_BYTES, 0, Lists.transform(extents, PackRow.LiveExtent::of));
    }

    private static List<ExtentRow> createExtents(PackKey key, int segmentCount, int extentsPerSegment) {
        List<ExtentRow> extents = new ArrayList<>();
        for (int segmentId = 1; segmentId <= segmentCount; segmentId++) {
            for (int offset = 0; offset < extentsPerSegment; offset++) {
                extents.add(new ExtentRow(segmentId, offset, 1, key, extents.size(), TimeIndex.of(offset + 1, 0)));
            }
        }
        return extents;
    }
}
