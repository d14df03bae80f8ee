package io.epochstore.core.format.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.simulator.Simulation;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalProgressTest {
    /** The store has lost every marker that earlier records created. */
    @ParameterizedTest
    @ValueSource(longs = {8, 56, 64, 2728, 4088})
    void markersOfOneRecordShowEveryLossBelowItsPredecessor(long offset) {
        new Simulation(0).run(environment -> {
            var store = new ContainerStore(new InMemoryObjectStore(), new UUID(1, 2), 0);
            var version = new JournalState(0, 1, offset, List.of(), List.of(), 0, List.of(), List.of());

            environment.scheduler().await(JournalProgress.createMarkers(store, environment.scheduler(), version));

            for (long endOffset = JournalState.FIRST_SLOT; endOffset < offset - 1; endOffset++) {
                assertThat(JournalProgress.findRequiredEnd(store, environment.scheduler(), version, endOffset))
                        .isBetween(endOffset + 1, offset - 1);
            }
            assertThat(JournalProgress.findRequiredEnd(store, environment.scheduler(), version, offset - 1))
                    .isZero();
        });
    }
}
