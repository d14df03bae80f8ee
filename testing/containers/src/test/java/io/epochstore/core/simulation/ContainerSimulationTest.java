package io.epochstore.core.simulation;

import static io.epochstore.simulator.SeedRunner.assertNoFailures;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.simulation.History.Response;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To run other seeds, or to replay one: {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=M}. */
class ContainerSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 100);

    private static final long PAUSE_STRIDE = Long.getLong("simulation.pauseStride", 50);
    private static final long PAUSE_SEED = 1;

    /** The number of seeds from which every rare path must be reached. */
    private static final long FULL_COVERAGE_SEED_COUNT = 2000;

    private final RunChecker checker = new RunChecker();

    @Test
    void invariantsHoldUnderRandomFaults() {
        List<AssertionError> failures = checker.checkSeeds(FIRST_SEED, SEED_COUNT);

        for (RarePath path : RarePath.values()) {
            System.out.printf("%-36s %,10d%n", path, checker.getCount(path));
        }
        assertNoFailures(failures);
        if (SEED_COUNT >= FULL_COVERAGE_SEED_COUNT) {
            assertThat(RarePath.values()).allMatch(path -> checker.getCount(path) > 0, "reached");
        }
        assertThat(checker.getAcknowledgementCount()).isPositive();
    }

    @Test
    void invariantsHoldWithAPauseAtEachStoreCall() {
        var withoutPause = new PauseAtStoreCall(-1);
        ContainerSimulation.runSeed(PAUSE_SEED, withoutPause, UnaryOperator.identity());
        long runCount = withoutPause.getCallCount() / PAUSE_STRIDE;
        System.out.printf("Pausing at %d of %d store calls%n", runCount, withoutPause.getCallCount());

        assertNoFailures(checker.checkRuns(
                "store call",
                LongStream.range(0, runCount).map(index -> index * PAUSE_STRIDE),
                callIndex -> ContainerSimulation.runSeed(
                        PAUSE_SEED, new PauseAtStoreCall(callIndex), UnaryOperator.identity())));
        assertThat(checker.getAcknowledgementCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void seedReplaysExactly(long seed) {
        ContainerSimulation.Result first = ContainerSimulation.runSeed(seed);
        ContainerSimulation.Result second = ContainerSimulation.runSeed(seed);

        assertThat(second.fingerprint()).isEqualTo(first.fingerprint());
        assertThat(second.history().getEvents(Response.class))
                .isNotEmpty()
                .isEqualTo(first.history().getEvents(Response.class));
    }
}
