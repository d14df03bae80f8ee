package io.epochstore.core.simulation;

import static io.epochstore.simulator.SeedRunner.assertNoFailures;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.simulation.History.DamageReported;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The parity of a table chunk corrects the one wrong bit of a response in {@link ContainerSimulationTest}. */
class UncorrectableResponseSimulationTest {
    private static final long SEED_COUNT = Long.getLong("simulation.uncorrectableSeedCount", 33);
    private static final Pattern CORRUPT_TABLE_MESSAGE = Pattern.compile("object \\S+/table/\\S+ is corrupt");

    @Test
    void invariantsHoldWhileTableChunksAreUnreadable() {
        var reportCount = new LongAdder();

        assertNoFailures(new RunChecker().checkRuns("seed", LongStream.rangeClosed(1, SEED_COUNT), seed -> {
            ContainerSimulation.Result result = ContainerSimulation.runSeed(
                    seed, UncorrectableResponseSimulationTest::injectFaults, UnaryOperator.identity());
            reportCount.add(result.history().getEvents(DamageReported.class).stream()
                    .filter(report ->
                            CORRUPT_TABLE_MESSAGE.matcher(report.message()).lookingAt())
                    .count());
            return result;
        }));

        assertThat(reportCount.sum())
                .as("requests that a corrupt table chunk has failed")
                .isPositive();
    }

    private static void injectFaults(RunContext run) {
        run.store().enableUncorrectableCorruption();
        RandomFaults.SCHEDULE.injectFaults(run);
    }
}
