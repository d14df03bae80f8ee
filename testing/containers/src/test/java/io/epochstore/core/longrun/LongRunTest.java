package io.epochstore.core.longrun;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs production code for simulated months or years. {@code -DlongRun=table-growth} selects a scenario at its full size. */
class LongRunTest {
    /** The options of a quick run override those of the full run. Both have the same limits. */
    enum Scenario {
        TABLE_GROWTH("scale=128 days=2920 stepsPerDay=12", "scale=1024 days=1825 stepsPerDay=0.25"),
        AUDIT_NEVER_COMPLETES(
                "chunkCount=5000000 firstRank=1 byteDivisor=64",
                "chunkCount=40000 byteDivisor=256 journalRecordsPerEpoch=32"),
        LATE_ORPHAN("chunkCount=2000000 moveCount=20", "chunkCount=100000 moveCount=2 timerMultiplier=24"),
        AUDIT_ROTATION("chunkCount=10000000", "chunkCount=100000 timerMultiplier=120"),
        RETENTION_RESCANS(
                "segmentsPerDay=156 extentsPerSegment=24",
                "segmentsPerDay=40 extentsPerSegment=2 containersPerNode=128"),
        SEGMENT_LISTING("segmentsPerDay=1560 extentsPerSegment=4", null),
        SMALL_CHUNKS("warmupHours=0.1 hours=0.5", "warmupHours=0.02 hours=0.05"),
        PACK_ROW_REWRITES(
                "rankStride=25.6 rateDivisor=8 warmupHours=0.5 hours=0.5",
                "warmupHours=0.04 hours=0.04 chunkDivisor=8"),
        SATURATION("containers=32 segments=5000 rateMBps=1600 seconds=15 minSustainedMBps=1000", null),
        FSCK_RATE("hours=3 tickMillis=2000", "hours=0.25"),
        FSCK_RESUME("hours=1 tickMillis=2000", "hours=0.15"),
        THREE_YEARS_TYPICAL("scale=128 byteDivisor=1024 appendBytes=256 tickMillis=8000", null),
        THREE_YEARS_HOTTEST("years=6 scale=512 firstRank=1 byteDivisor=1024 appendBytes=2048 tickMillis=800", null),
        THREE_YEARS_SLOW(
                "years=13 windowDays=3 scale=512 tableDivisor=50 slowSegments=1000 appendBytes=384 tickMillis=8000",
                null),
        AGED_CONTAINER("scale=1 days=876 stepsPerDay=12 warmupHours=0.04 hours=1.5", null),
        SEGMENT_CHURN("days=730", null),
        WRITER_CHURN("writerCount=512460", null);

        private final String fullOptions;
        private final @Nullable String quickOptions;

        Scenario(String fullOptions, @Nullable String quickOptions) {
            this.fullOptions = fullOptions;
            this.quickOptions = quickOptions;
        }

        Consumer<LongRunFixture> getBody() {
            return switch (this) {
                case TABLE_GROWTH -> TableScenarios::verifyGrowth;
                case AUDIT_NEVER_COMPLETES -> AuditScenarios::verifyRequestedAudit;
                case LATE_ORPHAN -> AuditScenarios::verifyLateOrphans;
                case AUDIT_ROTATION -> AuditScenarios::verifyRotationPeriod;
                case RETENTION_RESCANS, SEGMENT_LISTING -> DailySegments::verifyIdleReadsAndListing;
                case SMALL_CHUNKS -> CompactionScenarios::verifyChunkCount;
                case PACK_ROW_REWRITES -> CompactionScenarios::verifyTableWrites;
                case SATURATION -> fixture -> new SaturatedNode(fixture).verifySustainedRate();
                case FSCK_RATE -> FsckScenarios::verifyRate;
                case FSCK_RESUME -> FsckScenarios::verifyResumption;
                case THREE_YEARS_TYPICAL, THREE_YEARS_HOTTEST, THREE_YEARS_SLOW ->
                    fixture -> new ThreeYears(fixture).verifySteadyState();
                case AGED_CONTAINER -> TableScenarios::verifyLatencyOnAgedTables;
                case SEGMENT_CHURN -> fixture -> new ChurnScenarios(fixture).verifySegmentChurn();
                case WRITER_CHURN -> fixture -> new ChurnScenarios(fixture).verifyWriterChurn();
            };
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "longRun", matches = ".+")
    void fullScenarioMeetsItsLimits() {
        var scenario = Scenario.valueOf(
                System.getProperty("longRun").toUpperCase(Locale.ROOT).replace('-', '_'));

        LongRunFixture.runScenario(scenario.getBody(), scenario.fullOptions);
    }

    @ParameterizedTest
    @MethodSource("listQuickScenarios")
    @DisabledIfSystemProperty(named = "longRun", matches = ".+")
    void quickScenarioMeetsItsLimits(Scenario scenario) {
        LongRunFixture.runScenario(scenario.getBody(), scenario.fullOptions + " " + scenario.quickOptions);
    }

    static Stream<Scenario> listQuickScenarios() {
        return Stream.of(Scenario.values()).filter(scenario -> scenario.quickOptions != null);
    }
}
