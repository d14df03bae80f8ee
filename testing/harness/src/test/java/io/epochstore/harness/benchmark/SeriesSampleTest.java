package io.epochstore.harness.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.localcluster.MemoryUsage;
import io.epochstore.objectstore.ListPage;
import io.epochstore.protocol.v1.ContainerReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeriesSampleTest {
    private final SeriesSample sample = new SeriesSample(
            30,
            1000,
            List.of(
                    new ListPage.Entry("c0/E1/pack/O0", 100),
                    new ListPage.Entry("c1/E4/pack/O7", 20),
                    new ListPage.Entry("c1/notes.txt", 5)),
            List.of(createReport(3, 700), createReport(4, 200)),
            List.of(new MemoryUsage(50, 0), new MemoryUsage(60, 0)));

    @Test
    void aggregatesObjectsByKindAndReportsOverContainersAndNodes() {
        assertThat(sample.formatColumns())
                .containsEntry("packObjects", "2")
                .containsEntry("packBytes", "120")
                .containsEntry("segmentObjects", "0")
                .containsEntry("garbageChunks", "7")
                .containsEntry("maxGarbageAgeMillis", "700")
                .containsEntry("maxLiveHeapBytes", "60")
                .containsEntry("maxRssBytes", "");
    }

    @Test
    void columnsDoNotDependOnTheContent() {
        var empty = new SeriesSample(0, 0, List.of(), List.of(), List.of());
        assertThat(empty.formatColumns().keySet())
                .containsExactlyElementsOf(sample.formatColumns().keySet());
    }

    private static ContainerReport createReport(long garbageChunkCount, long ageMillis) {
        return ContainerReport.newBuilder()
                .setGarbageChunkCount(garbageChunkCount)
                .setOldestGarbageAgeMillis(ageMillis)
                .build();
    }
}
