package io.epochstore.core.format.metadata;

import static io.epochstore.core.format.table.TableFixture.CONTAINER_ID;
import static io.epochstore.core.format.table.TableFixture.SMALL_SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.table.TableFixture;
import io.epochstore.core.format.table.TableSettings;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class MetadataViewTest {
    private static final int CHUNK_BYTES = 64_000_000;

    @Property(tries = 50, seed = "1")
    void rowsSurviveEncoding(@ForAll @LongRange(max = Long.MAX_VALUE / 2) long number, @ForAll long bits) {
        var segment = new SegmentRow(
                number,
                "trück/" + bits,
                bits,
                SegmentRow.State.SEALED,
                number,
                number + 9,
                new RetentionPolicy(number, 7),
                8);
        var writer = new WriterRow(
                number,
                new UUID(bits, ~bits),
                1,
                bits,
                2,
                3,
                number + 9,
                ImmutableLongArray.of(number, number + 4),
                ImmutableLongArray.of(WriterRow.computeFingerprint(1000, -1)),
                new AppendDigest(2, bits),
                /* mismatchBits= */ BigInteger.ZERO,
                /* isSequenceUnproved= */ false);
        var packKey = new PackKey(CONTAINER_ID, number, 5);
        var extent = new ExtentRow(
                number,
                number,
                9,
                packKey,
                6,
                new TimeIndex(
                        List.of(new TimeIndex.Sample(number + 4, 1), new TimeIndex.Sample(number + 9, number + 1))));
        var pack = new PackRow(packKey, 100, number, List.of(PackRow.LiveExtent.of(extent)));
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            MetadataView view = commitBatch(fixture, batch -> {
                batch.putSegment(segment);
                batch.putSegmentName(segment.name(), number);
                batch.putWriter(writer);
                batch.putExtent(extent);
                batch.putPack(pack);
                batch.putPendingMark(number);
                batch.addGarbage(packKey, number, 4);
            });

            assertThat(view.getSegmentId(segment.name())).contains(number);
            assertThat(view.scanSegments(0)).containsExactly(segment);
            assertThat(view.scanWriters(number)).containsExactly(writer);
            assertThat(view.scanAllExtents()).containsExactly(extent);
            assertThat(view.scanPacks()).containsExactly(pack);
            assertThat(view.scanPendingMarks(0)).containsExactly(number);
            assertThat(view.scanGarbage()).containsExactly(new GarbageRow(0, packKey, number, 4));
        });
    }

    @Property(tries = 40, seed = "1")
    void extentLookupsMatchModelThroughCompactionAndTruncation(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        List<ExtentRow> model = new ArrayList<>(List.of(newExtent(2, 0, CHUNK_BYTES, 100)));
        TableFixture.runScenario(seed, SMALL_SETTINGS, fixture -> {
            // The neighbors' times are in the opposite order to their keys.
            commitBatch(
                    fixture,
                    batch -> Stream.of(newExtent(1, 0, 1, 1_000_000), model.getFirst(), newExtent(3, 0, 1, 0))
                            .forEach(batch::putExtent));
            while (model.getLast().getEndOffset() < 3L << 31) {
                commitBatch(fixture, batch -> changeExtents(batch, model, random));
                fixture.planMerge().ifPresent(fixture::executeMerge);
                assertLookupsMatch(openView(fixture), model, random);
            }
        });
    }

    private static void changeExtents(MetadataBatch batch, List<ExtentRow> model, RandomGenerator random) {
        for (int count = 0; count < 6; count++) {
            ExtentRow last = model.getLast();
            model.add(newExtent(
                    2,
                    last.getEndOffset(),
                    random.nextInt(1, CHUNK_BYTES),
                    last.getLastCommitTimeMillis() + random.nextInt(3)));
            batch.putExtent(model.getLast());
        }
        int index = random.nextInt(model.size() - 1);
        List<ExtentRow> inputs = model.subList(index, index + 2);
        int length = inputs.getFirst().length() + inputs.getLast().length();
        if (length < 4 * CHUNK_BYTES) {
            ExtentRow output = newExtent(
                    2, inputs.getFirst().startOffset(), length, inputs.getLast().getLastCommitTimeMillis());
            batch.replaceExtents(inputs, output);
            inputs.clear();
            model.add(index, output);
        }
        if (random.nextBoolean()) {
            batch.deleteExtent(model.removeFirst());
        }
    }

    private static void assertLookupsMatch(MetadataView view, List<ExtentRow> model, RandomGenerator random) {
        ExtentRow probe = model.get(random.nextInt(model.size()));
        for (long offset : new long[] {probe.startOffset() - 1, probe.startOffset(), probe.getEndOffset()}) {
            assertThat(view.findExtent(2, offset))
                    .isEqualTo(model.stream()
                            .filter(extent -> extent.startOffset() <= offset && offset < extent.getEndOffset())
                            .findFirst());
        }
        long timeMillis = probe.getLastCommitTimeMillis() + random.nextInt(-1, 2);
        assertThat(view.findOffsetByTime(2, 0, timeMillis))
                .isEqualTo(model.stream()
                        .filter(extent -> extent.getLastCommitTimeMillis() >= timeMillis)
                        .mapToLong(ExtentRow::startOffset)
                        .findFirst());
        assertThat(view.scanExtents(2, 0)).isEqualTo(model);
    }

    @Test
    void coldLookupByOffsetOrTimeTakesTwoRoundTrips() {
        TableFixture.runScenario(1, new TableSettings(1024, 1 << 18, 4, 1 << 16, 8), fixture -> {
            Iterator<ExtentRow> history = LongStream.range(0, 100_000)
                    .mapToObj(MetadataViewTest::newHistoryExtent)
                    .iterator();
            fixture.getChunks()
                    .addAll(MetadataBulkLoader.loadTables(
                            fixture.getTables(), List.of(newSegment(1, "a")), history, 2, fixture::allocateKey));
            for (int run = 0; run < 3; run++) {
                commitBatch(
                        fixture,
                        batch -> LongStream.range(0, 1000)
                                .forEach(index -> batch.putExtent(newHistoryExtent(index * 100))));
            }
            ExtentRow expected = newHistoryExtent(54_321);

            fixture.resetCache(1 << 20);
            assertThat(fixture.countRoundTrips(() -> assertThat(
                                    openView(fixture).findExtent(1, expected.startOffset() + 5))
                            .contains(expected)))
                    .isEqualTo(2);
            fixture.resetCache(1 << 20);
            assertThat(fixture.countRoundTrips(
                            () -> assertThat(openView(fixture).findOffsetByTime(1, 0, 54_321))
                                    .hasValue(expected.startOffset())))
                    .isEqualTo(2);
        });
    }

    @Test
    void queueScansDoNotReadTombstonesBelowTheirHeads() {
        TableFixture.runScenario(1, new TableSettings(256, 1 << 18, 4, 1 << 16, 8), fixture -> {
            List<PackKey> keys = LongStream.range(0, 10_000)
                    .mapToObj(offset -> new PackKey(CONTAINER_ID, 1, offset))
                    .toList();
            commitBatch(
                    fixture,
                    batch -> keys.forEach(key -> {
                        batch.addGarbage(key, 1, 1);
                        batch.putPack(new PackRow(key, 1, 1, List.of()));
                    }));
            commitBatch(fixture, batch -> {
                batch.removeGarbage(batch.scanGarbage().limit(9_999).toList());
                keys.subList(0, 9_999).forEach(batch::deletePack);
            });
            fixture.resetCache(1 << 24);

            long roundTrips = fixture.countRoundTrips(() -> {
                assertThat(openView(fixture).scanGarbage().map(GarbageRow::key)).containsExactly(keys.getLast());
                assertThat(openView(fixture).scanPacks().map(PackRow::key)).containsExactly(keys.getLast());
            });

            assertThat(roundTrips).isLessThanOrEqualTo(5);
            MetadataView view =
                    commitBatch(fixture, batch -> batch.putPack(new PackRow(keys.getFirst(), 1, 1, List.of())));
            assertThat(view.scanPacks().map(PackRow::key)).containsExactly(keys.getFirst(), keys.getLast());
        });
    }

    @Test
    void listsSegmentsByPrefixInPages() {
        List<String> names = List.of("a", "b", "b/1", "b/2", "b/é", "c");
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            MetadataView view = commitBatch(
                    fixture,
                    batch -> names.forEach(name -> {
                        batch.putSegment(newSegment(names.indexOf(name), name));
                        batch.putSegmentName(name, names.indexOf(name));
                    }));

            assertThat(view.scanSegmentNames("", "").limit(10))
                    .map(Map.Entry::getKey)
                    .isEqualTo(names);
            assertThat(view.scanSegmentNames("b", "").limit(2))
                    .map(Map.Entry::getKey)
                    .containsExactly("b", "b/1");
            assertThat(view.scanSegmentNames("b", "b/1").limit(10))
                    .map(Map.Entry::getKey)
                    .containsExactly("b/2", "b/é");
        });
    }

    @Property(tries = 100, seed = "1")
    void timeIndexIsBoundedAndErrsEarlyByAtMostOneInterval(
            @ForAll @Size(min = 1, max = 200) List<@IntRange(max = 1000) Integer> times) {
        List<Integer> sorted = times.stream().sorted().toList();
        var index = new TimeIndex(IntStream.range(0, sorted.size())
                .mapToObj(offset -> new TimeIndex.Sample(offset + 1L, sorted.get(offset)))
                .toList());
        var extent = new ExtentRow(1, 0, sorted.size(), new PackKey(CONTAINER_ID, 1, 0), 0, index);
        int intervalMillis = (sorted.getLast() - sorted.getFirst()) / TimeIndex.MAX_SAMPLES;

        assertThat(index.samples()).hasSizeLessThanOrEqualTo(TimeIndex.MAX_SAMPLES);
        for (int timeMillis : sorted) {
            int offset = (int) extent.findOffsetByTime(timeMillis);
            assertThat(offset).isLessThanOrEqualTo(sorted.indexOf(timeMillis));
            assertThat(sorted.get(offset)).isGreaterThanOrEqualTo(timeMillis - intervalMillis);
        }
    }

    private static MetadataView openView(TableFixture fixture) {
        return new MetadataView(CONTAINER_ID, fixture.openView());
    }

    @Property(tries = 50, seed = "1")
    void overlappingSuspectIntervalsYieldTheLowestStartThatCoversATime(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        long[] expected = LongStream.range(0, 100).toArray();
        TableFixture.runScenario(seed, SMALL_SETTINGS, fixture -> {
            for (int count = 0; count < 15; count++) {
                int start = random.nextInt(80);
                int end = start + random.nextInt(20);
                IntStream.rangeClosed(start, end).forEach(time -> expected[time] = Math.min(expected[time], start));
                MetadataView view = commitBatch(fixture, batch -> batch.addSuspectInterval(start, end));
                assertThat(LongStream.range(0, 100)
                                .map(view::findMinCommitTimeMillis)
                                .toArray())
                        .isEqualTo(expected);
            }
        });
    }

    private static MetadataView commitBatch(TableFixture fixture, Consumer<MetadataBatch> changes) {
        MetadataBatch batch = openView(fixture).newBatch();
        changes.accept(batch);
        fixture.flushBatch(batch.getChanges());
        return openView(fixture);
    }

    private static SegmentRow newSegment(long segmentId, String name) {
        return new SegmentRow(segmentId, name, 0, SegmentRow.State.OPEN, 0, 0, RetentionPolicy.KEEP_ALL, 0);
    }

    private static ExtentRow newHistoryExtent(long index) {
        return newExtent(1, index * CHUNK_BYTES, CHUNK_BYTES, index);
    }

    private static ExtentRow newExtent(long segmentId, long startOffset, int length, long timeMillis) {
        var chunk = new SegmentChunkKey(CONTAINER_ID, 1, segmentId, startOffset, 0);
        return new ExtentRow(segmentId, startOffset, length, chunk, 0, TimeIndex.of(startOffset + length, timeMillis));
    }
}
