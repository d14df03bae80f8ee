package io.epochstore.core.simulation;

import static io.epochstore.simulator.SeedRunner.assertNoFailures;

import java.time.Duration;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random faults rarely leave the store's clock behind for long, by a skew that is too small to pause retention. */
class StoreClockSimulationTest {
    private static final int SEED_COUNT = 6;
    private static final Duration SKEW = Duration.ofSeconds(-20);

    @Test
    void invariantsHoldAfterTheClockOfTheStoreWasBehind() {
        assertNoFailures(new RunChecker()
                .checkRuns(
                        "seed",
                        LongStream.rangeClosed(1, SEED_COUNT),
                        seed -> ContainerSimulation.runSeed(
                                seed, StoreClockSimulationTest::stepClock, UnaryOperator.identity())));
    }

    private static void stepClock(RunContext run) {
        run.store().setClockSkew(SKEW);
        run.scheduler().sleep(SKEW.abs().plusSeconds(10));
        run.store().setClockSkew(Duration.ZERO);
        run.scheduler().sleep(Duration.ofSeconds(10));
    }
}
