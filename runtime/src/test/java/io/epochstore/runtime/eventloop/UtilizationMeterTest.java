package io.epochstore.runtime.eventloop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UtilizationMeterTest {
    private static final long TIME_CONSTANT_NANOS = UtilizationMeter.TIME_CONSTANT.toNanos();

    private final UtilizationMeter meter = new UtilizationMeter(0);

    @Test
    void convergesToTheBusyFraction() {
        long cycleNanos = TIME_CONSTANT_NANOS / 100;
        for (int cycle = 0; cycle < 1_000; cycle++) {
            meter.startPeriod(cycle * cycleNanos, /* busy= */ true);
            meter.startPeriod(cycle * cycleNanos + cycleNanos / 4, /* busy= */ false);
        }
        assertThat(meter.getUtilization(1_000 * cycleNanos)).isBetween(0.24, 0.26);
    }

    @Test
    void includesThePeriodInProgress() {
        meter.startPeriod(0, /* busy= */ true);
        assertThat(meter.getUtilization(5 * TIME_CONSTANT_NANOS)).isBetween(0.99, 1.0);
        meter.startPeriod(5 * TIME_CONSTANT_NANOS, /* busy= */ false);
        assertThat(meter.getUtilization(10 * TIME_CONSTANT_NANOS)).isBetween(0.0, 0.01);
    }
}
