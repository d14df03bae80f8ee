package io.epochstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final Duration ONE_SECOND = Duration.ofSeconds(1);

    private final Simulation simulation = new Simulation(1);

    @Test
    void seedDeterminesTaskOrder() {
        assertThat(recordTaskOrder(1)).hasSize(20).isEqualTo(recordTaskOrder(1)).isNotEqualTo(recordTaskOrder(2));
    }

    @Test
    void serialExecutorKeepsSubmissionOrder() {
        List<Integer> order = new ArrayList<>();
        simulation.run(environment -> {
            SerialExecutor executor = environment.scheduler().newSerialExecutor();
            IntStream.range(0, 20).forEach(index -> executor.execute(() -> order.add(index)));
            environment.scheduler().sleep(ONE_SECOND);
        });
        assertThat(order).hasSize(20).isSorted();
    }

    @Test
    void pausedProcessRunsOnlyAfterResume() {
        simulation.run(environment -> {
            SimulatedProcess process = simulation.startProcess("node");
            process.pause();
            var startTime = process.getEnvironment().scheduler().fork("task", simulation::getElapsedTime);
            simulation.schedule(ONE_SECOND, process::resume);
            assertThat(environment.scheduler().await(startTime)).isEqualTo(ONE_SECOND);
        });
    }

    @Test
    void waitingForKilledProcessIsReportedAsDeadlock() {
        SimulatedProcess process = simulation.startProcess("node");
        CompletableFuture<Integer> result = process.getEnvironment().scheduler().fork("task", () -> 1);
        process.kill();
        assertThatThrownBy(() ->
                        simulation.run(environment -> environment.scheduler().await(result)))
                .hasMessageContaining("seed 1")
                .hasMessageContaining("deadlock");
    }

    @Test
    void blockingInSerialExecutorFailsTheRun() {
        assertThatThrownBy(() -> simulation.run(environment -> {
                    Scheduler scheduler = environment.scheduler();
                    scheduler.newSerialExecutor().execute(() -> scheduler.sleep(ONE_SECOND));
                    scheduler.sleep(ONE_SECOND);
                }))
                .hasMessageContaining("only a task");
    }

    @Test
    void exceptionInBackgroundTaskFailsTheRun() {
        assertThatThrownBy(() -> simulation.run(environment -> {
                    environment.scheduler().start("task", () -> {
                        throw new IllegalStateException("defect");
                    });
                    environment.scheduler().sleep(ONE_SECOND);
                }))
                .hasRootCauseMessage("defect");
    }

    private static List<Integer> recordTaskOrder(long seed) {
        List<Integer> order = new ArrayList<>();
        new Simulation(seed).run(environment -> {
            IntStream.range(0, 20).forEach(index -> environment.scheduler().start("task", () -> order.add(index)));
            environment.scheduler().sleep(ONE_SECOND);
        });
        return order;
    }
}
