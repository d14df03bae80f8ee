package io.epochstore.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.layout.GenerationRecords;
import io.epochstore.objectstore.InMemoryObjectStore;
import org.junit.jupiter.api.Test;

class GenerationRecordsTest {
    private final InMemoryObjectStore store = new InMemoryObjectStore();

    private GenerationRecords listRecords() {
        return GenerationRecords.listRecords(store, SampleObjects.CLUSTER_ID);
    }

    @Test
    void deletesOldRecordsAndKeepsTheHighest() {
        GenerationRecords records = listRecords();
        for (int generation = 1; generation <= 100; generation++) {
            records.raiseGeneration(generation);
            records.raiseGeneration(1);

            assertThat(listRecords().getGeneration()).isEqualTo(generation);
            assertThat(store.getObjects()).hasSizeBetween(Math.min(generation, 4), 32);
        }
    }

    @Test
    void writerProducesTheGoldenBytes() {
        listRecords().raiseGeneration(7);
        ObjectArchive.writeCandidate("generation.txt", store.getObjects());

        assertThat(store.getObjects()).containsExactlyEntriesOf(ObjectArchive.readObjects(11, "generation.txt"));
    }
}
