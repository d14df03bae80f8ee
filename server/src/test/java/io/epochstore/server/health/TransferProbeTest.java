package io.epochstore.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TransferProbeTest {
    @Test
    void slowTransferIsRepeatedEarlyOnlyUntilItsLatencyIsSustained() {
        var simulation = new Simulation(1);
        List<Long> startSeconds = new ArrayList<>();
        simulation.run(environment -> {
            var probe = new TransferProbe(
                    ProbeResult.Kind.LOG_STORE,
                    () -> {
                        startSeconds.add(simulation.getElapsedTime().toSeconds());
                        environment.scheduler().sleep(Duration.ofSeconds(1));
                        return Optional.of(Duration.ofSeconds(1));
                    },
                    environment);
            for (int index = 0; index < 6; index++) {
                assertThat(probe.measureNextSample()).isPresent();
            }
        });

        assertThat(startSeconds).containsExactly(5L, 7L, 9L, 11L, 17L, 23L);
    }
}
