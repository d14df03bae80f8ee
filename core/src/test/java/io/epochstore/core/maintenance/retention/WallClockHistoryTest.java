package io.epochstore.core.maintenance.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.ClockPeriod;
import io.epochstore.simulator.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WallClockHistoryTest {
    @Test
    void boundedHistoryKeepsLargeStepsAndRaisesNoTime() {
        new Simulation(0).run(environment -> {
            List<ClockPeriod> periods = new ArrayList<>();
            long timeMillis = 1L << 40;
            for (int ageSeconds = 1000; ageSeconds >= 0; ageSeconds--) {
                timeMillis += ageSeconds % 100 == 0 ? 86_400_000 : 1;
                periods.add(new ClockPeriod(1000L * ageSeconds, timeMillis));
            }
            var history = new WallClockHistory(environment.clock());

            history.mergePeriods(periods);

            assertThat(history.getPeriods()).hasSize(WallClockHistory.MAX_PERIOD_COUNT);
            for (ClockPeriod period : periods) {
                long expectedMillis = period.timeMillis() - period.endAgeMillis();
                assertThat(history.findMinTimeMillis(period.endAgeMillis()))
                        .isBetween(expectedMillis - 100, expectedMillis);
            }
        });
    }
}
