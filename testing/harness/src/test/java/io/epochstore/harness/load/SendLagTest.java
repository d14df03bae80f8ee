package io.epochstore.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendLagTest {
    private final SendLag lag = new SendLag();

    @Test
    void backpressureIsNoLag() {
        lag.addBlockedTime(200);
        lag.recordSend(190);
        lag.recordSend(80);

        assertThat(lag.getHistogram().getMaxValue()).isZero();
    }

    @Test
    void backpressureExcusesNoDelayAfterTheSenderHasCaughtUp() {
        lag.addBlockedTime(200);
        lag.recordSend(10);
        lag.recordSend(100);

        assertThat(lag.getHistogram().getMaxValue()).isEqualTo(90);
    }
}
