package io.epochstore.harness.admin;

import static io.epochstore.harness.trace.RunClock.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.ContainerReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class GarbageMeterTest {
    @Test
    void rateCoversOnlyTheBacklogOfAMassTruncation() {
        GarbageMeter meter = new GarbageMeter(List.of(toMicros(2.5)));
        long[] garbageCounts = {5, 5, 3000, 2000, 1000, 0, 5, 5};
        long[] deletedCounts = {0, 10, 10, 1010, 2010, 3010, 3020, 3030};
        for (int index = 0; index < garbageCounts.length; index++) {
            ContainerReport report = ContainerReport.newBuilder()
                    .setGarbageChunkCount(garbageCounts[index])
                    .setGarbageBytes(garbageCounts[index] * 10)
                    .setOverduePackBytes(garbageCounts[index] * 2)
                    .build();
            meter.addSample(toMicros(index + 1), List.of(report), deletedCounts[index]);
        }

        assertThat(meter.toSummary()).isEqualTo(new GarbageSummary(750.0, 30_000, 0, 6000));
    }

    @Test
    void rateIsUnmeasuredWithoutABacklog() {
        GarbageMeter meter = new GarbageMeter(List.of());
        meter.addSample(toMicros(1), List.of(ContainerReport.getDefaultInstance()), 0);
        meter.addSample(toMicros(2), List.of(ContainerReport.getDefaultInstance()), 10);

        assertThat(meter.toSummary().collectedChunksPerSecond()).isNull();
    }
}
