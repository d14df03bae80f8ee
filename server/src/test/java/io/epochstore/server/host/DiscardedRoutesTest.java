package io.epochstore.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiscardedRoutesTest {
    private final DiscardedRoutes routes = new DiscardedRoutes();
    private Assignment assignment = createAssignment(5, 0);

    @Test
    void reportsThePublishedEpochUntilTheAssignmentReachesIt() {
        assertThat(applyAssignment(6, 0)).isEmpty();
        assertThat(applyAssignment(3, 0)).containsExactly(6L);
        assertThat(applyAssignment(4, 0)).containsExactly(6L);
        assertThat(applyAssignment(7, 0)).isEmpty();
    }

    @Test
    void restoreMayLowerEpochs() {
        assertThat(applyAssignment(3, 0)).containsExactly(5L);
        assertThat(applyAssignment(0, 1)).isEmpty();
    }

    /** Returns the reported epochs. */
    private List<Long> applyAssignment(long epoch, long restoreCount) {
        Assignment next = createAssignment(epoch, restoreCount);
        routes.applyChange(assignment, next, new int[] {0});
        assignment = next;
        return routes.listReports().stream()
                .map(report -> report.getPosition().getEpoch())
                .toList();
    }

    private static Assignment createAssignment(long epoch, long restoreCount) {
        return Assignment.newBuilder()
                .setRestoreCount(restoreCount)
                .addContainers(ContainerEntry.newBuilder().setEpoch(epoch))
                .build();
    }
}
