package io.epochstore.core.format.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lookups and the block cache keep their memory bounded. */
class TableMemoryTest {
    private static final int ROW_COUNT = 100_000;
    private static final TableSettings SETTINGS = new TableSettings(4096, 1 << 24, 4, 1 << 24, 8);
    private static final List<byte[]> KEYS =
            IntStream.range(0, ROW_COUNT).mapToObj(Ints::toByteArray).toList();

    @Test
    void lookupOfManyKeysOverlapsLoadsAndRetainsABoundedNumberOfKeys() {
        TableFixture.runScenario(1, SETTINGS, fixture -> {
            writeRows(fixture);
            fixture.resetCache(1 << 20);
            List<byte[]> submitted = new ArrayList<>();
            List<byte[]> keys = Lists.transform(KEYS, key -> {
                submitted.add(key);
                return key;
            });
            List<byte[]> values = new ArrayList<>();

            long roundTrips = fixture.countRoundTrips(() -> fixture.openView().forEach(keys, row -> {
                assertThat(submitted.size() - values.size())
                        .isLessThanOrEqualTo(LookupPipeline.MAX_PENDING_LOOKUPS + 1);
                values.add(row.orElseThrow().getValue());
            }));

            assertThat(values).containsExactlyElementsOf(KEYS);
            int blockCount = fixture.getChunks().getFirst().sizeBytes() / SETTINGS.blockSizeBytes();
            assertThat(roundTrips).isLessThan(blockCount / 10);
        });
    }

    @Test
    void cacheShrinksByTheExcessOfTheHeapAndGrowsAgain() {
        TableFixture.runScenario(1, SETTINGS, fixture -> {
            writeRows(fixture);
            BlockCache cache = fixture.resetCache(2 << 20);
            fixture.openView().getAll(KEYS);
            long fullBytes = cache.sumBlockBytes();

            cache.resizeBlocks(-fullBytes / 2);
            assertThat(cache.sumBlockBytes()).isBetween(fullBytes / 3, fullBytes / 2);
            fixture.openView().getAll(KEYS);
            assertThat(cache.sumBlockBytes()).isLessThanOrEqualTo(fullBytes / 2);

            cache.resizeBlocks(4 << 20);
            fixture.openView().getAll(KEYS);
            assertThat(cache.sumBlockBytes()).isEqualTo(fullBytes);
        });
    }

    @Test
    void longScanCachesOnlyItsFirstBlocks() {
        TableFixture.runScenario(1, SETTINGS, fixture -> {
            writeRows(fixture);
            BlockCache cache = fixture.resetCache(64 << 20);

            assertThat(fixture.openView().scan(new byte[0], _ -> true).count()).isEqualTo(ROW_COUNT);

            assertThat(cache.sumBlockBytes())
                    .isBetween(1L, fixture.getChunks().getFirst().sizeBytes() / 2L);
        });
    }

    private static void writeRows(TableFixture fixture) {
        var batch = new WriteBatch();
        KEYS.forEach(key -> batch.put(new Row(key, key)));
        fixture.flushBatch(batch);
    }
}
