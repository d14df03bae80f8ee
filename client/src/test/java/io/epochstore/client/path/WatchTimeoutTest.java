package io.epochstore.client.path;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.ProtocolLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchTimeoutTest {
    private final WatchTimeout timeout = new WatchTimeout();
    private final Duration initial = timeout.getDuration();

    @Test
    void initialTimeoutToleratesOneLostHeartbeat() {
        assertThat(initial.toMillis())
                .isStrictlyBetween(
                        2L * ProtocolLimits.ROUTING_HEARTBEAT_MILLIS, 3L * ProtocolLimits.ROUTING_HEARTBEAT_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "3, 2", "5, 2", "6, 3", "21, 8", "1000, 8"})
    void growsWithConsecutiveTimeoutsUntilAnUpdateArrives(int timeoutCount, int expectedMultiple) {
        for (int count = 0; count < timeoutCount; count++) {
            timeout.recordTimeout();
        }
        assertThat(timeout.getDuration()).isEqualTo(initial.multipliedBy(expectedMultiple));

        timeout.recordUpdate();
        assertThat(timeout.getDuration()).isEqualTo(initial);
    }
}
