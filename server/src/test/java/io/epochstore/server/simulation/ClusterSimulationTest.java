package io.epochstore.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.knownbug.KnownBug;
import io.epochstore.server.simulation.History.Append;
import io.epochstore.simulator.SeedRunner;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To run other seeds, or to replay one: {@code -Dsimulation.firstSeed=N -Dsimulation.clusterSeedCount=M}. */
@Isolated("It occupies every core and the common pool, which would delay the timers of tests with real nodes")
class ClusterSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
    private static final long SEED_COUNT =
            Long.getLong("simulation.clusterSeedCount", ClusterSimulation.computeCoveringSeedCount());

    @Test
    void invariantsHoldUnderFaults() {
        var acknowledgementCount = new LongAdder();

        SeedRunner.assertNoFailures(SeedRunner.findFailures(
                "seed", LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT), seed -> {
                    History history = ClusterSimulation.runSeed(seed).history();
                    Invariant.checkAll(history);
                    acknowledgementCount.add(history.getEvents(Append.class).stream()
                            .filter(Append::isAcknowledged)
                            .count());
                }));

        System.out.printf("%,d seeds acknowledged %,d appends%n", SEED_COUNT, acknowledgementCount.sum());
        assertThat(acknowledgementCount.sum()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void defaultSeedCountCoversEverySingleFault(long firstSeed) {
        assertThat(LongStream.range(firstSeed, firstSeed + ClusterSimulation.computeCoveringSeedCount())
                        .boxed()
                        .flatMap(seed -> ClusterSimulation.findSingleFault(seed).stream()))
                .containsAll(FaultKind.listSingleFaults());
    }

    @Test
    void invariantsHoldAfterLossOfAllNodesAndZooKeeperData() {
        checkScenario(ClusterSimulation::runTotalOutage);
    }

    @Test
    void invariantsHoldWhenOnlyOneNodeCanRelay() {
        checkScenario(ClusterSimulation::runPartitionWithOneRelay);
    }

    @Test
    void crashedOwnerIsFailedOverWhileZooKeeperIsDown() {
        boolean isServed = ClusterSimulation.failsOverWithoutZooKeeper();

        KnownBug.expectFailure(
                "bug-no-takeover-without-zookeeper", () -> assertThat(isServed).isTrue());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3, 6, 16})
    void seedReplaysExactly(long seed) {
        ClusterSimulation.Result first = ClusterSimulation.runSeed(seed);
        ClusterSimulation.Result second = ClusterSimulation.runSeed(seed);

        assertThat(second.fingerprint()).isEqualTo(first.fingerprint());
        assertThat(second.history().getCalls())
                .isNotEmpty()
                .hasToString(first.history().getCalls().toString());
    }

    private static void checkScenario(LongFunction<ClusterSimulation.Result> scenario) {
        SeedRunner.assertNoFailures(SeedRunner.findFailures(
                "seed",
                LongStream.range(FIRST_SEED, FIRST_SEED + Long.getLong("simulation.scenarioSeedCount", 45)),
                seed -> Invariant.checkAll(scenario.apply(seed).history())));
    }
}
