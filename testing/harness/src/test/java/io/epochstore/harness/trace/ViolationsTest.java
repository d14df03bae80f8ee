package io.epochstore.harness.trace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ViolationsTest {
    @Test
    void frequentCauseDoesNotHideAnother() {
        Violations violations = new Violations();
        for (int index = 0; index < 1000; index++) {
            violations.addFailure("append " + index, new IllegalStateException("fenced"));
        }
        violations.addFailure("subscription", new IllegalStateException("failed to open"));

        assertThat(violations.toSummary().countAll()).isEqualTo(1001);
        assertThat(violations.toSummary().examples())
                .hasSize(4)
                .anyMatch(example -> example.contains("failed to open"));
    }
}
