package io.epochstore.emulator.statistics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionCountsTest {
    @Test
    void peakCountsTheSimultaneousConnectionsOfOneNamedClient() {
        var counts = new ConnectionCounts();
        for (int round = 0; round < 2; round++) {
            Stream.of("node-1", "node-1", "node-2", "", "", "")
                    .map(counts::addConnection)
                    .toList()
                    .forEach(Runnable::run);
        }

        assertThat(counts.getPeakCount()).isEqualTo(2);
    }
}
