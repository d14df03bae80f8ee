package io.epochstore.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.ClockPeriod;
import io.epochstore.core.format.layout.ClockRecords;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.InMemoryObjectStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockRecordsTest {
    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private final ClockRecords records = new ClockRecords(store, SampleObjects.CLUSTER_ID);

    @Test
    void keepsFourRecordsAndReadsTheLastIntactOne() {
        assertThat(records.readLatest(Rereader.NONE)).isEmpty();
        for (int number = 1; number <= 11; number++) {
            records.writeRecord(createPeriods(number));
        }
        assertThat(store.getObjects()).containsOnlyKeys("clock/V8", "clock/V9", "clock/V10", "clock/V11");
        assertThat(records.readLatest(Rereader.NONE)).isEqualTo(createPeriods(11));

        store.getObjects().get("clock/V11")[0]++;

        assertThat(records.readLatest(Rereader.NONE)).isEqualTo(createPeriods(10));
    }

    @Test
    void writerProducesTheGoldenBytes() {
        records.writeRecord(createPeriods(7));
        ObjectArchive.writeCandidate("clock.txt", store.getObjects());

        assertThat(store.getObjects()).containsExactlyEntriesOf(ObjectArchive.readObjects(6, "clock.txt"));
    }

    private static List<ClockPeriod> createPeriods(long timeMillis) {
        return List.of(new ClockPeriod(1L << 40, -5), new ClockPeriod(0, timeMillis));
    }
}
