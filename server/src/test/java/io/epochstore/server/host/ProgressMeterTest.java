package io.epochstore.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.TakeoverHint;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressMeterTest {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final ProgressMeter meter = new ProgressMeter();

    @Test
    void commitEndsWaitAlthoughLaterOnesArePending() {
        meter.recordServing(new TakeoverHint(1, 0, 5), true, INTERVAL);
        meter.recordServing(new TakeoverHint(1, 0, 5), true, INTERVAL);
        assertThat(meter.getWaitMillis()).isEqualTo(1_000);

        meter.recordServing(new TakeoverHint(1, 0, 6), true, INTERVAL);
        assertThat(meter.getWaitMillis()).isZero();
    }

    @Test
    void epochsThatOpenButNeverCommitAreNoProgress() {
        for (long epoch = 1; epoch <= 3; epoch++) {
            assertThat(meter.recordServing(new TakeoverHint(epoch, 0, 0), false, INTERVAL))
                    .isEqualTo(epoch == 1);
            meter.recordNotServing(true, INTERVAL.multipliedBy(3));
            meter.recordOtherTakeover();
        }

        assertThat(meter.getWaitMillis()).isEqualTo(7_000);
    }

    @Test
    void queuedTakeoverWaitsOnlyWhileNoOtherCompletes() {
        meter.recordNotServing(true, INTERVAL);
        assertThat(meter.getWaitMillis()).isEqualTo(1_000);

        meter.recordOtherTakeover();
        assertThat(meter.getWaitMillis()).isZero();
    }
}
