package io.epochstore.backup;

import io.epochstore.simulator.SeedRunner;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackupSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("simulation.backupSeedCount", 30);

    @Test
    void invariantsHoldUnderFaults() {
        SeedRunner.assertNoFailures(SeedRunner.findFailures(
                "seed", LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT), BackupSimulation::runSeed));
    }

    @Test
    void invariantsHoldWithUncorrectableResponses() {
        SeedRunner.assertNoFailures(SeedRunner.findFailures(
                "seed",
                LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT / 3),
                BackupSimulation::runSeedWithUncorrectableResponses));
    }
}
