package io.epochstore.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.epochstore.harness.workload.FaultType;
import io.epochstore.harness.workload.WorkloadParser;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HostFaultTest {
    @Test
    void fleetWorkloadRestartsEveryNodeOnce() {
        assertThat(computeSchedule(Map.of()))
                .hasSize(3 + 2 + 60)
                .filteredOn(fault -> fault.type() == FaultType.ROLLING_RESTART)
                .extracting(HostFault::nodeIndex)
                .hasSize(60)
                .doesNotHaveDuplicates();
    }

    @Test
    void seedDeterminesTheSchedule() {
        assertThat(computeSchedule(Map.of("seed", "7")))
                .isEqualTo(computeSchedule(Map.of("seed", "7")))
                .isNotEqualTo(computeSchedule(Map.of("seed", "8")));
    }

    @Test
    void restartsSkipAPausedNodeAndEndWithTheLoad() {
        List<HostFault> schedule = computeSchedule(Map.of("nodes", "2", "faults", """
                [{"type": "pause", "durationSeconds": 900},
                 {"type": "rolling-restart", "atSeconds": 585, "count": 3, "durationSeconds": 30}]"""));

        int pausedIndex = schedule.getFirst().nodeIndex();
        assertThat(schedule)
                .extracting(HostFault::nodeIndex, HostFault::startSeconds, HostFault::endSeconds)
                .containsExactly(
                        tuple(pausedIndex, 0.0, 600.0),
                        tuple(1 - pausedIndex, 585.0, 595.0),
                        tuple(1 - pausedIndex, 595.0, 600.0));
    }

    @Test
    void refusesMoreConcurrentFaultsThanNodes() {
        assertThatThrownBy(() -> computeSchedule(Map.of("nodes", "3", "faults", """
                        [{"type": "pause", "count": 2, "durationSeconds": 9},
                         {"type": "kill", "count": 2, "durationSeconds": 9}]""")))
                .hasMessageContaining("all 3 nodes have another fault");
    }

    private static List<HostFault> computeSchedule(Map<String, String> overrides) {
        return HostFault.computeSchedule(WorkloadParser.parseFile(Path.of("../../workloads/fleet.json"), overrides));
    }
}
