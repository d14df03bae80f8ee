package io.epochstore.core.format.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.Table;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A merge holds each output on the heap, and is charged for four of the configured size. */
class MergeHeapTest {
    @Test
    void outputWithManyNamesFitsTheCharge() {
        TableSettings settings = TableFixture.SMALL_SETTINGS;
        TableFixture.runScenario(1, settings, fixture -> {
            for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
                var batch = new WriteBatch();
                for (int index = 0; index < 10; index++) {
                    batch.put(new Row(Table.SEGMENT_NAMES.encodeKey(batchIndex + "/truck-" + index), new byte[8]));
                }
                fixture.flushBatch(batch);
                for (var plan = fixture.planMerge(); plan.isPresent(); plan = fixture.planMerge()) {
                    fixture.executeMerge(plan.get());
                }
            }

            assertThat(fixture.getChunks()).isNotEmpty().allSatisfy(chunk -> {
                assertThat(chunk.sizeBytes()).isLessThan(2 * settings.chunkSizeBytes());
                assertThat(chunk.firstKey()).containsExactly(UserTextRange.PREFIX);
                assertThat(chunk.lastKey()).containsExactly(UserTextRange.PREFIX, 0xFF);
            });
        });
    }

    /** Formats 1 to 3 have all names of a level in one chunk. */
    @Test
    void mergeSplitsAnOversizedChunkOfNames() {
        TableSettings settings = TableFixture.SMALL_SETTINGS;
        TableFixture.runScenario(1, settings, fixture -> {
            var batch = new WriteBatch();
            List<byte[]> keys = IntStream.range(0, 1000)
                    .mapToObj(index -> Table.SEGMENT_NAMES.encodeKey("truck-" + index))
                    .toList();
            keys.forEach(key -> batch.put(new Row(key, new byte[8])));
            TableChunkDescriptor input = fixture.getTables().flush(batch, fixture.allocateKey());
            fixture.getChunks()
                    .add(new TableChunkDescriptor(
                            input.key(),
                            1,
                            input.sizeBytes(),
                            input.indexSizeBytes(),
                            input.firstKey(),
                            input.lastKey()));

            assertThat(fixture.executeMerge(fixture.planMerge().orElseThrow()))
                    .allMatch(chunk -> chunk.sizeBytes() < 2 * settings.chunkSizeBytes());

            fixture.resetCache(0);
            assertThat(fixture.openView().getAll(keys)).allMatch(Optional::isPresent);
        });
    }
}
