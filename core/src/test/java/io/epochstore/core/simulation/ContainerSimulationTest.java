package io.epochstore.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.simulation.History.Acknowledged;
import io.epochstore.core.simulation.History.Delivered;
import io.epochstore.core.simulation.History.Response;
import io.epochstore.core.simulation.History.TakeoverCompleted;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** To run other seeds, or to replay one: {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=M}. */
class ContainerSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 100);

    private final AtomicLong takeoverCount = new AtomicLong();
    private final AtomicLong acknowledgementCount = new AtomicLong();
    private final AtomicLong deliveryCount = new AtomicLong();

    @Test
    void invariantsHoldUnderFaults() {
        List<AssertionError> failures = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .mapToObj(this::checkSeed)
                .flatMap(Optional::stream)
                .toList();

        System.out.printf(
                "%d seeds: %s takeovers, %s acknowledgements, %s buffers read%n",
                SEED_COUNT, takeoverCount, acknowledgementCount, deliveryCount);
        if (!failures.isEmpty()) {
            failures.forEach(failure -> System.out.println(failure.getMessage()));
            throw new AssertionError(failures.size() + " of " + SEED_COUNT + " seeds failed", failures.getFirst());
        }
        assertThat(acknowledgementCount).hasPositiveValue();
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

    private Optional<AssertionError> checkSeed(long seed) {
        try {
            History history = ContainerSimulation.runSeed(seed).history();
            takeoverCount.addAndGet(history.getEvents(TakeoverCompleted.class).size());
            acknowledgementCount.addAndGet(history.getEvents(Acknowledged.class).size());
            deliveryCount.addAndGet(history.getEvents(Delivered.class).size());
            Invariant.listInvariants().forEach(invariant -> invariant.checkHistory(history));
            return Optional.empty();
        } catch (AssertionError | RuntimeException failure) {
            return Optional.of(new AssertionError("seed " + seed + ": " + failure.getMessage(), failure));
        }
    }
}
