package io.epochstore.testcommands;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.verifier.check.CheckReport;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.recorder.Features;
import io.epochstore.verifier.scenario.FaultScenario;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A short run of the independent check. It is in this module because the cluster's processes need the commands. */
class IndependentCheckTest {
    @ParameterizedTest
    @EnumSource(names = {"WITHOUT_UNDO", "ALL"})
    void guaranteesHoldUnderFaults(Features features, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        Path historyPath = FaultScenario.recordHistory(directory, 1, 6, Duration.ofSeconds(20), features);

        CheckReport report = CheckReport.checkCalls(HistoryFile.readCalls(historyPath), Duration.ofSeconds(90));

        assertThat(report.violations()).as("violations in %s", historyPath).isEmpty();
        assertThat(report.callCounts())
                .containsKeys(
                        "Append Offset",
                        "Append NOT_OWNER",
                        "Read Data",
                        "Tail Data",
                        "FollowPrefix Data",
                        "ScanAttributes Attributes",
                        "Delete SEGMENT_HELD",
                        "SearchObjects PayloadIds");
        assertThat(report.callCounts().containsKey("Recover Copy")).isEqualTo(features == Features.ALL);
    }
}
