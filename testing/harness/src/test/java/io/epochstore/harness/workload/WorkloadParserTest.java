package io.epochstore.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
    private static final Path WORKLOADS = Path.of("../../workloads");

    @Test
    void parsesEveryShippedWorkload() throws IOException {
        assertThat(MoreFiles.listFiles(WORKLOADS))
                .isNotEmpty()
                .allSatisfy(file -> assertThat(file)
                        .hasFileName(WorkloadParser.parseFile(file, Map.of()).name() + ".json"));
    }

    @Test
    void absentFieldsAreZeroOrEmpty() {
        Workload workload = Workloads.createWorkload("'faults': [{'type': 'KILL'}]");

        assertThat(workload.retentionSeconds()).isZero();
        assertThat(workload.bursts()).isEmpty();
        assertThat(workload.storeProfile()).isEqualTo("none");
        assertThat(workload.faults()).containsExactly(new Fault(0, FaultType.KILL, 0, 0, 0, 0, ""));
    }

    @Test
    void overridesAreJsonOrStrings() {
        Workload workload = WorkloadParser.parseFile(
                WORKLOADS.resolve("smoke.json"),
                Map.of("rateMBps", "2.5", "faults", "[]", "storeProfile", "s3-express"));

        assertThat(workload.rateMBps()).isEqualTo(2.5);
        assertThat(workload.faults()).isEmpty();
        assertThat(workload.storeProfile()).isEqualTo("s3-express");
    }

    @Test
    void ignoresByteOrderMarkAndCarriageReturns(@TempDir Path directory) throws IOException {
        String text = Workloads.formatWorkload("'seed': 7");
        Path file = Files.writeString(directory.resolve("workload.json"), "\uFEFF" + text.replace("\n", "\r\n"));

        assertThat(WorkloadParser.parseFile(file, Map.of())).isEqualTo(WorkloadParser.parseText(text));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            rateMbps         | 5                                  | unknown field 'rateMbps'
            faults           | [{"typ": "kill"}]                  | unknown field 'faults[0].typ'
            faults           | [{"type": "restart"}]              | faults[0].type: unknown fault type 'restart'
            faults           | [{"count": 1}]                     | faults[0].type: Missing required
            faults           | [{"type": "kill", "target": "x"}]  | faults[0]: target must be 'hottest'
            faults           | [{"type": "kill", "atSeconds": 26}]| faults[0].atSeconds must be between 0 and 25, but is 26
            faults           | [{"type": "store-errors"}]         | faults[0]: fraction must be given
            tailReadFraction | 1.5                                | tailReadFraction must be between 0 and 1, but is 1.5
            nodes            | 0                                  | nodes must be between 1 and
            nodes            | 2.5                                | nodes: Cannot coerce
            nodes            | three                              | nodes: Cannot deserialize
            appendSizes      | [{"bytes": 16777217, "weight": 1}] | appendSizes[0]: bytes must be between 1 and 16777216
            appendSizes      | []                                 | appendSizes must be given
            storeProfile     | gcs                                | storeProfile: unknown latency profile 'gcs'
            logBuckets       | 2                                  | logBuckets must be 0, 1 or 3
            faults           | [{"type": "log-bucket-outage"}]    | faults[0].count must be between 1 and 0
            faults           | [{"type": "node-slowdown"}]        | faults[0]: fraction must be given
            faults           | [{"type": "zone-outage"}]          | faults[0].count must be below zones (1)
            zones            | 1000                               | zones must be between 0 and
            payloadFile      | smoke.json                         | smoke.json as a gzip file
            """)
    void errorNamesTheField(String field, String value, String expectedMessage) {
        assertThatThrownBy(() -> WorkloadParser.parseFile(WORKLOADS.resolve("smoke.json"), Map.of(field, value)))
                .isInstanceOf(WorkloadException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void syntaxErrorNamesTheLine() {
        assertThatThrownBy(() -> Workloads.createWorkload("'nodes': 3"))
                .hasMessageContainingAll("line 2", "Duplicate", "nodes");
    }
}
