package io.epochstore.kafka.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
    @Test
    void pauseCountsOnlyForTheRequestsThatAreReadRightAfterIt() {
        var simulation = new Simulation(1);
        simulation.run(environment -> {
            SimulatedProcess node = simulation.startProcess("node");
            var detector = new PauseDetector(node.getEnvironment());
            detector.start();
            environment.scheduler().sleep(Duration.ofMinutes(1));
            assertThat(detector.getRecentPause()).isZero();

            node.pause();
            environment.scheduler().sleep(Duration.ofSeconds(40));
            node.resume();
            long acceptNanos = node.getEnvironment().clock().nanoTime();
            assertThat(detector.getRecentPause()).isBetween(Duration.ofSeconds(40), Duration.ofSeconds(41));
            environment.scheduler().sleep(Duration.ofSeconds(1));
            assertThat(detector.getRecentPause()).isBetween(Duration.ofSeconds(40), Duration.ofSeconds(41));

            environment.scheduler().sleep(Duration.ofSeconds(2));
            assertThat(detector.getRecentPause()).isZero();
            assertThat(Duration.ofNanos(acceptNanos - detector.getEarliestArrivalNanos(acceptNanos)))
                    .isBetween(Duration.ofSeconds(40), Duration.ofSeconds(41));
            long laterNanos = node.getEnvironment().clock().nanoTime();
            assertThat(detector.getEarliestArrivalNanos(laterNanos)).isEqualTo(laterNanos);
        });
    }
}
