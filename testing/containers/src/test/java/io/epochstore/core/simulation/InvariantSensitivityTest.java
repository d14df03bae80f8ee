package io.epochstore.core.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.simulation.DefectiveStore.Defect;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that each invariant fails on a system that is known to be broken. */
class InvariantSensitivityTest {
    private static final int MAX_SEED_COUNT = 20;

    static Stream<Arguments> listCases() {
        return Stream.of(
                Arguments.of(Defect.LOSES_LOG_CHUNKS, new AcknowledgedAppendsAreDurable()),
                Arguments.of(Defect.HIDES_SEALS, new ReadsAreContiguous()),
                Arguments.of(Defect.HIDES_SEALS, new FencedEpochsHaveNoEffect()),
                Arguments.of(Defect.HIDES_LATER_EPOCHS, new FencedEpochsHaveNoEffect()),
                Arguments.of(Defect.IGNORES_DELETES, new ExactlyGarbageIsDeleted()),
                Arguments.of(Defect.LOSES_SEGMENT_CHUNKS, new ExactlyGarbageIsDeleted()),
                Arguments.of(Defect.LOSES_SEGMENT_CHUNKS, new ContainerRecoversFromFaults()),
                Arguments.of(Defect.DELAYS_TAKEOVERS, new TakeoverIsBounded()),
                Arguments.of(Defect.RETAINS_BUFFERS, new MemoryIsReleased()));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void invariantDetectsDefect(Defect defect, Invariant invariant) {
        assertThatThrownBy(() -> LongStream.rangeClosed(1, MAX_SEED_COUNT)
                        .mapToObj(seed -> ContainerSimulation.runSeed(
                                seed, RandomFaults.SCHEDULE, store -> new DefectiveStore(store, defect)))
                        .forEach(result -> invariant.checkHistory(result.history())))
                .isInstanceOf(AssertionError.class)
                .hasMessageStartingWith(invariant.getClass().getSimpleName());
    }
}
