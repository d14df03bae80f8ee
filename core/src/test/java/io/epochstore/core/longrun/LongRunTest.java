package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Runs production code for simulated months or years. {@code -DlongRun=table-growth} selects a scenario. */
class LongRunTest {
    @Test
    @EnabledIfSystemProperty(named = "longRun", matches = ".+")
    void scenarioMeetsItsLimits() {
        String name = System.getProperty("longRun");
        Scenario scenario = findScenario(name.toLowerCase(Locale.ROOT));

        assertThat(Fixture.runScenario(scenario.body(), scenario.options()))
                .as("%s meets its limits; its figures are in the test's output", name)
                .isTrue();
    }

    private record Scenario(Predicate<Fixture> body, Map<String, String> options) {}

    private static Scenario findScenario(String name) {
        return switch (name) {
            case "table-growth" ->
                new Scenario(
                        AgedTables::runScenario,
                        Map.of("scale", "128", "days", "2920", "reportDays", "365", "packedFromDay", "99999"));
            case "audit-never-completes" ->
                new Scenario(AuditScale::runScenario, Map.of("chunkCount", "5000000", "attemptCount", "1"));
            case "late-orphan" -> new Scenario(OrphanDelay::runScenario, Map.of("chunkCount", "2000000"));
            case "retention-rescans" -> new Scenario(DailySegments::runScenario, Map.of());
            case "small-chunks" -> new Scenario(SmallChunks::runScenario, Map.of());
            case "pack-row-rewrites" ->
                new Scenario(
                        PackRowRewrites::runScenario,
                        Map.of(
                                "rankStride",
                                "25.6",
                                "rateDivisor",
                                "8",
                                "warmupHours",
                                "0.5",
                                "hours",
                                "0.5",
                                "checkCompaction",
                                "true"));
            case "fsck-rate" -> new Scenario(FsckRate::runScenario, Map.of());
            case "aged-container" -> new Scenario(AgedContainer::runScenario, Map.of());
            case "segment-churn" -> new Scenario(SegmentChurn::runScenario, Map.of());
            case "writer-churn" -> new Scenario(WriterChurn::runScenario, Map.of());
            default -> throw new IllegalArgumentException("unknown scenario '" + name + "'");
        };
    }
}
