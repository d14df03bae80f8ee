package io.epochstore.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** The process may initially use the cores 1, 2, 4, 5, 6 and 7. */
class CoreAllocationTest {
    private String affinity = "";
    private int remainingFailureCount;

    @Test
    void reservesDisjointCoresAndRestoresTheAffinity() {
        try (CoreAllocation allocation = new CoreAllocation(2, 2, this::runTaskset)) {
            assertThat(allocation.getNodeCores(0)).containsExactly(1, 2);
            assertThat(allocation.getNodeCores(1)).containsExactly(4, 5);
            assertThat(allocation.getSharedCores()).containsExactly(6, 7);
            assertThat(affinity).isEqualTo("6,7");
        }
        assertThat(affinity).isEqualTo("1,2,4,5,6,7");
    }

    @Test
    void refusesToLeaveNoSharedCore() {
        assertThatThrownBy(() -> new CoreAllocation(3, 2, this::runTaskset))
                .hasMessageContaining("need at least 7 cores, but 6 are available");
    }

    @Test
    void retriesWhenAThreadExitsDuringTheUpdate() {
        remainingFailureCount = CoreAllocation.MAX_PIN_ATTEMPTS - 1;

        try (var _ = new CoreAllocation(1, 4, this::runTaskset)) {
            assertThat(affinity).isEqualTo("6,7");
        }
    }

    @Test
    void reportsTheFailureOfTheLastAttempt() {
        remainingFailureCount = CoreAllocation.MAX_PIN_ATTEMPTS;

        assertThatThrownBy(() -> new CoreAllocation(1, 4, this::runTaskset)).hasMessage("No such process");
    }

    private String runTaskset(String... command) {
        if (command[1].equals("-p")) {
            return "pid 1's current affinity mask: f6";
        }
        if (remainingFailureCount-- > 0) {
            throw new ClusterException("No such process");
        }
        affinity = command[command.length - 2];
        return "";
    }
}
