package io.epochstore.core.format.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.metadata.Table;
import io.epochstore.knownbug.KnownBug;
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

            assertThat(fixture.getChunks()).isNotEmpty();
            KnownBug.expectFailure(
                    "bug-many-names-exhaust-heap",
                    () -> assertThat(fixture.getChunks())
                            .allMatch(chunk -> chunk.sizeBytes() <= 4 * settings.chunkSizeBytes()));
        });
    }
}
