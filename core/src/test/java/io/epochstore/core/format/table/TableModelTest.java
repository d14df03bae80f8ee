package io.epochstore.core.format.table;

import static io.epochstore.core.format.table.TableFixture.SMALL_SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.simulator.StoreFault;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Compares the tree with a {@link TreeMap} through random batches, merges, cache losses and lost responses. */
class TableModelTest {
    private static final byte[] KEY_ALPHABET = {0, 1, 0x7f, (byte) 0x80, (byte) 0xff};

    @Property(tries = 60, seed = "1")
    void readsMatchModel(@ForAll long seed) {
        compareWithModel(seed, TableModelTest::generateKey);
    }

    @Property(tries = 60, seed = "1")
    void readsMatchModelIfUserTextFillsSeveralChunks(@ForAll long seed) {
        compareWithModel(
                seed,
                random -> random.nextBoolean()
                        ? generateKey(random)
                        : Table.SEGMENT_NAMES.encodeKey("truck-" + random.nextInt(1000)));
    }

    /** The tree starts with the exact bounds that format 8 wrote, or empty. */
    @Property(tries = 60, seed = "1")
    void readsMatchModelIfAttributesFillSeveralChunks(@ForAll long seed, @ForAll boolean hasExactBounds) {
        compareWithModel(seed, TableModelTest::generateAttributeKey, hasExactBounds ? 2000 : 0);
    }

    @Test
    void attributesOfSmallSegmentsAreNotOneMergeUnit() {
        Iterator<Row> rows = IntStream.range(0, 3000)
                .mapToObj(index -> new Row(Table.ATTRIBUTES.encodeKey(index / 3, 1, index), new byte[8]))
                .iterator();
        TableFixture.runScenario(
                1,
                SMALL_SETTINGS,
                fixture -> assertThat(new SortedRun(fixture.getTables().bulkLoad(rows, fixture::allocateKey))
                                .listMergeUnits())
                        .hasSizeGreaterThan(50)
                        .allMatch(unit -> unit.size() == 1));
    }

    private static byte[] generateAttributeKey(RandomGenerator random) {
        long segmentId = random.nextInt(1, random.nextBoolean() ? 4 : 40) * 7L % 41;
        return random.nextBoolean()
                ? Table.ATTRIBUTES.encodeKey(segmentId, random.nextInt(-1, 1), random.nextInt(-40, 40))
                : Table.ATTRIBUTE_EXPIRIES.encodeKey(segmentId, random.nextInt(80), -1, -1);
    }

    /** Writes {@code rows} to level 2 in descending order, as separate merges may. */
    private static void loadWithExactBounds(TableFixture fixture, List<Row> rows) {
        for (List<Row> part : Lists.partition(rows, 20).reversed()) {
            var batch = new WriteBatch();
            part.forEach(batch::put);
            TableChunkDescriptor chunk = fixture.getTables().flush(batch, fixture.allocateKey());
            fixture.getChunks()
                    .add(new TableChunkDescriptor(
                            chunk.key(),
                            2,
                            chunk.sizeBytes(),
                            chunk.indexSizeBytes(),
                            part.getFirst().getKey(),
                            part.getLast().getKey()));
        }
        fixture.resetCache(64 << 20);
    }

    private static void compareWithModel(long seed, Function<RandomGenerator, byte[]> keyGenerator) {
        compareWithModel(seed, keyGenerator, 0);
    }

    private static void compareWithModel(
            long seed, Function<RandomGenerator, byte[]> keyGenerator, int initialRowCount) {
        var random = new SplittableRandom(seed);
        NavigableMap<byte[], Row> model = new TreeMap<>(Row.KEY_ORDER);
        TableFixture.runScenario(seed, SMALL_SETTINGS, fixture -> {
            Stream.generate(() -> keyGenerator.apply(random))
                    .limit(initialRowCount)
                    .forEach(key -> model.put(key, new Row(key, new byte[1])));
            loadWithExactBounds(fixture, List.copyOf(model.values()));
            fixture.getObjectStore()
                    .setFaultInjector(
                            _ -> random.nextInt(20) == 0 ? new StoreFault.LoseResponse() : new StoreFault.None());
            for (int round = 0; round < 40; round++) {
                // The plan predates the flush, as that of a background merge does.
                Optional<MergePlan> concurrentMerge = fixture.planMerge();
                WriteBatch batch = applyRandomBatch(random, model, keyGenerator);
                assertMatchesModel(fixture.openView().withBatch(batch), model, random, keyGenerator);
                fixture.flushBatch(batch);
                concurrentMerge.ifPresent(fixture::executeMerge);
                for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
                    fixture.planMerge().ifPresent(fixture::executeMerge);
                }
                if (random.nextInt(4) == 0) {
                    fixture.resetCache(random.nextBoolean() ? 0 : random.nextInt(50_000));
                }
                assertMatchesModel(fixture.openView(), model, random, keyGenerator);
            }
            assertThat(fixture.getChunks()).anyMatch(chunk -> chunk.level() >= 3);
            assertThat(fixture.openView().scan(new byte[0], _ -> true).map(TableModelTest::formatRow))
                    .isEqualTo(model.values().stream()
                            .map(TableModelTest::formatRow)
                            .toList());
        });
    }

    @Test
    void mergeThatOverlapsOnlyTheFirstChunkOfUserTextKeepsTheKeyOrder() {
        List<Row> rows = Stream.concat(
                        Stream.of(new byte[] {0}),
                        IntStream.range(100, 400).mapToObj(index -> Table.SEGMENT_NAMES.encodeKey("truck-" + index)))
                .map(key -> new Row(key, new byte[8]))
                .toList();
        TableFixture.runScenario(1, new TableSettings(64, 600, 1, 100_000, 2), fixture -> {
            fixture.getChunks().addAll(fixture.getTables().bulkLoad(rows.iterator(), fixture::allocateKey));
            var batch = new WriteBatch();
            batch.put(new Row(new byte[] {1}, new byte[500]));
            fixture.flushBatch(batch);

            fixture.executeMerge(fixture.planMerge().orElseThrow());

            assertThat(fixture.openView().scan(new byte[] {2}, _ -> true).map(TableModelTest::formatRow))
                    .isEqualTo(
                            rows.stream().skip(1).map(TableModelTest::formatRow).toList());
        });
    }

    @Test
    void mergeIntoDeepestLevelDropsTombstones() {
        TableFixture.runScenario(1, SMALL_SETTINGS, fixture -> {
            var puts = new WriteBatch();
            var deletes = new WriteBatch();
            for (long key = 0; key < 100; key++) {
                puts.put(new Row(Longs.toByteArray(key), new byte[8]));
                deletes.delete(Longs.toByteArray(key));
            }
            fixture.flushBatch(puts);
            fixture.flushBatch(deletes);

            fixture.executeMerge(fixture.planMerge().orElseThrow());

            assertThat(fixture.getChunks()).isEmpty();
        });
    }

    @Test
    void mergeSizeDoesNotGrowWithTree() {
        var settings = new TableSettings(512, 4096, 4, 8192, 4);
        var random = new SplittableRandom(1);
        TableFixture.runScenario(1, settings, fixture -> {
            for (int round = 0; round < 500; round++) {
                var batch = new WriteBatch();
                random.longs(40).forEach(key -> batch.put(new Row(Longs.toByteArray(key), new byte[30])));
                fixture.flushBatch(batch);
                for (var plan = fixture.planMerge(); plan.isPresent(); plan = fixture.planMerge()) {
                    assertThat(plan.get().maxOutputCount()).isLessThanOrEqualTo(settings.levelSizeRatio() + 3);
                    assertThat(fixture.executeMerge(plan.get()))
                            .allMatch(chunk -> chunk.sizeBytes() < 2 * settings.chunkSizeBytes());
                }
            }
            assertThat(fixture.getChunks()).hasSizeGreaterThan(150);
        });
    }

    @Test
    void bulkLoadRejectsUnsortedRows() {
        List<Row> rows = List.of(new Row(new byte[] {2}, new byte[0]), new Row(new byte[] {1}, new byte[0]));
        TableFixture.runScenario(
                1,
                SMALL_SETTINGS,
                fixture -> assertThatThrownBy(() -> fixture.getTables().bulkLoad(rows.iterator(), fixture::allocateKey))
                        .hasMessage("key 01 is not above the previous key 02"));
    }

    private static WriteBatch applyRandomBatch(
            RandomGenerator random, Map<byte[], Row> model, Function<RandomGenerator, byte[]> keyGenerator) {
        var batch = new WriteBatch();
        for (int remaining = random.nextInt(1, 60); remaining > 0; remaining--) {
            byte[] key = keyGenerator.apply(random);
            if (random.nextInt(3) == 0) {
                batch.delete(key);
                model.remove(key);
            } else {
                var row = new Row(key, new byte[random.nextInt(random.nextInt(20) == 0 ? 300 : 3)]);
                random.nextBytes(row.getValue());
                batch.put(row);
                model.put(key, row);
            }
        }
        return batch;
    }

    private static void assertMatchesModel(
            TableView view,
            NavigableMap<byte[], Row> model,
            RandomGenerator random,
            Function<RandomGenerator, byte[]> keyGenerator) {
        List<byte[]> keys = Stream.generate(() -> keyGenerator.apply(random))
                .limit(random.nextInt(10) == 0 ? 200 : 10)
                .toList();
        assertThat(view.getAll(keys).stream().map(row -> row.map(TableModelTest::formatRow)))
                .isEqualTo(keys.stream()
                        .map(key -> Optional.ofNullable(model.get(key)).map(TableModelTest::formatRow))
                        .toList());

        List<byte[]> bounds = keys.stream().limit(3).sorted(Row.KEY_ORDER).toList();
        Stream<Row> rows = view.scan(bounds.get(0), KeyBound.before(bounds.get(1)), KeyBound.before(bounds.get(2)));
        assertThat(rows.map(TableModelTest::formatRow))
                .isEqualTo(model.subMap(bounds.get(1), bounds.get(2)).values().stream()
                        .map(TableModelTest::formatRow)
                        .toList());
    }

    private static byte[] generateKey(RandomGenerator random) {
        byte[] key = new byte[random.nextInt(1, 6)];
        for (int index = 0; index < key.length; index++) {
            key[index] = KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)];
        }
        return key;
    }

    private static String formatRow(Row row) {
        return HexFormat.of().formatHex(row.getKey()) + "=" + HexFormat.of().formatHex(row.getValue());
    }
}
