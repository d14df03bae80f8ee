package io.epochstore.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.server.controller.DuplicateDetector.Duplicate;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DuplicateDetectorTest extends ControllerFixture {
    private final DuplicateDetector detector = new DuplicateDetector();
    private final List<Duplicate> duplicates = new ArrayList<>();

    @Test
    void secondRunningProcessIsReportedOnce() {
        registerMember(4, "node-2");
        runForSeconds(30);

        assertThat(duplicates).singleElement().satisfies(duplicate -> {
            assertThat(duplicate.waiting().getIncarnation()).isEqualTo(4);
            assertThat(duplicate.live().getIncarnation()).isEqualTo(2);
        });
    }

    @Test
    void crashedPredecessorWithSessionIsNotReported() {
        failures.put(2L, PeerHealth.Missing.REFUSED);
        registerMember(4, "node-2");
        runForSeconds(30);

        assertThat(assignment.getMembersCount()).isEqualTo(4);
        assertThat(duplicates).isEmpty();
    }

    @Test
    void restartBeforeDetectionOfCrashIsNotReported() {
        failures.put(2L, PeerHealth.Missing.UNKNOWN);
        registerMember(4, "node-2");
        runForSeconds(5);
        failures.put(2L, PeerHealth.Missing.SILENT);
        runForSeconds(30);

        assertThat(duplicates).isEmpty();
    }

    @Override
    void runStep() {
        super.runStep();
        duplicates.addAll(detector.pollDuplicates(new Observation(1, createView(), this::getHealth, nowNanos)));
    }
}
