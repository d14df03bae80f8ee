package io.epochstore.core.simulation;

import static io.epochstore.simulator.SeedRunner.assertNoFailures;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.simulation.History.Response;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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

    /** Faults can leave a run without any response. Such a run is compared too, but does not count. */
    @Test
    void seedReplaysExactly() {
        int runsWithResponses = 0;
        for (long seed = 1; seed <= 10 && runsWithResponses < 5; seed++) {
            ContainerSimulation.Result first = ContainerSimulation.runSeed(seed);
            ContainerSimulation.Result second = ContainerSimulation.runSeed(seed);
            List<Response> responses = first.history().getEvents(Response.class);

            assertThat(second.fingerprint()).as("seed %d", seed).isEqualTo(first.fingerprint());
            assertThat(second.history().getEvents(Response.class))
                    .as("seed %d", seed)
                    .isEqualTo(responses);
            runsWithResponses += responses.isEmpty() ? 0 : 1;
        }
        assertThat(runsWithResponses).isEqualTo(5);
    }
}
