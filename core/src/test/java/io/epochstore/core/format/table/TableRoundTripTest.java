package io.epochstore.core.format.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.Table;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The serial requests of merges and lookups when publications are large. */
class TableRoundTripTest {
    private static final TableSettings SETTINGS = new TableSettings(1024, 256 << 10, 4, 1 << 24, 8);
    private static final int ROWS_PER_CHUNK = 400;

    @Test
    void mergeOverlapsTheGetsOfItsRuns() {
        TableFixture.runScenario(1, SETTINGS, fixture -> {
            int runCount = 16;
            for (int run = 0; run < runCount; run++) {
                int offset = run;
                flushRows(fixture, index -> Ints.toByteArray(index * runCount + offset));
            }
            fixture.resetCache(64 << 20);
            assertThat(fixture.countRoundTrips(
                            () -> fixture.executeMerge(fixture.planMerge().orElseThrow())))
                    .isLessThan(runCount);
            assertThat(fixture.openView().scan(new byte[0], _ -> true).map(row -> Ints.fromByteArray(row.getKey())))
                    .containsExactlyElementsOf(IntStream.range(0, runCount * ROWS_PER_CHUNK)
                            .boxed()
                            .toList());
        });
    }

    @Test
    void ascendingChunksOfOnePublicationDoNotFillLevel0() {
        TableFixture.runScenario(1, SETTINGS, fixture -> {
            for (int chunk = 0; chunk < 64; chunk++) {
                int firstKey = chunk * ROWS_PER_CHUNK;
                flushRows(fixture, index -> Ints.toByteArray(firstKey + index));
            }
            assertThat(fixture.getTables().isLevel0Full(fixture.getChunks())).isFalse();
            for (int chunk = 0; chunk < 31; chunk++) {
                flushRows(fixture, Ints::toByteArray);
            }
            assertThat(fixture.getTables().isLevel0Full(fixture.getChunks())).isTrue();
        });
    }

    @Test
    void writtenAttributesDoNotDisplaceSegmentRowsFromTheCache() {
        TableFixture.runScenario(1, SETTINGS, fixture -> {
            fixture.resetCache(256 << 10);
            flushRows(fixture, Table.SEGMENTS::encodeKey);
            List<TableChunkDescriptor> segmentChunks = List.copyOf(fixture.getChunks());
            for (int chunk = 0; chunk < 16; chunk++) {
                long segmentId = chunk;
                flushRows(fixture, index -> Table.ATTRIBUTES.encodeKey(segmentId, 0, index));
            }
            TableView segments = fixture.getTables().openView(segmentChunks);
            assertThat(fixture.countRoundTrips(() ->
                            assertThat(segments.scan(new byte[0], _ -> true)).hasSize(ROWS_PER_CHUNK)))
                    .isZero();
        });
    }

    private static void flushRows(TableFixture fixture, IntFunction<byte[]> getKey) {
        var batch = new WriteBatch();
        IntStream.range(0, ROWS_PER_CHUNK).forEach(index -> batch.put(new Row(getKey.apply(index), new byte[100])));
        fixture.flushBatch(batch);
    }
}
