package io.epochstore.client.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendPacerTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "continuous load waits for a sixth of the latency, 5, 48, 0, 8",
        "a fast store keeps the linger time, 5, 12, 0, 5",
        "an outage adds at most two linger times, 5, 60000, 0, 10",
        "a synchronous writer waits only for the linger time, 5, 90, 90, 5",
        "a linger time of zero disables all waiting, 0, 90, 0, 0"
    })
    void delayFollowsTheAcknowledgementLatency(
            String description, long lingerMillis, long latencyMillis, long pauseMillis, long expectedMillis) {
        var pacer = new SendPacer(Duration.ofMillis(lingerMillis), 0);
        for (int count = 0; count < 500; count++) {
            pacer.recordLatency(Duration.ofMillis(latencyMillis).toNanos());
        }
        pacer.recordSend(0);

        assertThat(pacer.getDelay(Duration.ofMillis(pauseMillis).toNanos()))
                .as(description)
                .isCloseTo(Duration.ofMillis(expectedMillis), Duration.ofNanos(100));
    }
}
