package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.maintenance.compaction.CompactionSettings;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Short versions of the scenarios that {@link LongRunTest} runs in full, with the same limits. */
class CompactionScenariosTest {
    @Test
    void fleetContainerLeavesLargeChunks() {
        assertThat(Fixture.runScenario(SmallChunks::runScenario, Map.of("warmupHours", "0.02", "hours", "0.05")))
                .isTrue();
    }

    /** Chunks of an eighth of the size make compaction start within minutes instead of an hour. */
    @Test
    void tableWritesStaySmallWithTenTimesTheSegments() {
        Predicate<Fixture> scenario = fixture -> {
            CompactionSettings defaults = CompactionSettings.DEFAULT;
            fixture.config = fixture.config.withCompaction(new CompactionSettings(
                    defaults.interval().dividedBy(8),
                    8_000_000,
                    100_000,
                    defaults.maxChunkTimeSpan(),
                    defaults.maxPackAge(),
                    defaults.minSparsePackAge(),
                    defaults.retentionHorizon()));
            return PackRowRewrites.runScenario(fixture);
        };

        assertThat(Fixture.runScenario(
                        scenario,
                        Map.of("rankStride", "25.6", "rateDivisor", "8", "warmupHours", "0.04", "hours", "0.04")))
                .isTrue();
    }
}
