package io.epochstore.core.write.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.runtime.TaskScope;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointSlotsTest {
    private static final Duration PERIOD = Duration.ofSeconds(15);
    private static final int PERIOD_COUNT = 10;

    @ParameterizedTest
    @ValueSource(ints = {8, 17, 100})
    void containersThatStartTogetherCheckpointEvenlyAndNoMoreOften(int containerCount) {
        var simulation = new Simulation(1);
        List<Long> startMillis = new ArrayList<>();
        simulation.run(environment -> {
            var slots = new CheckpointSlots(environment.clock(), PERIOD, () -> containerCount);
            var tasks = new TaskScope(environment.scheduler());
            for (int index = 0; index < containerCount; index++) {
                tasks.start("container", () -> {
                    var timer = new Object();
                    while (!tasks.isCancelled()) {
                        tasks.sleep(Duration.ofMillis(environment.random().nextLong(160)));
                        Duration delay = slots.reserveSlot(timer, PERIOD);
                        assertThat(delay).isLessThanOrEqualTo(PERIOD);
                        tasks.sleep(delay);
                        startMillis.add(simulation.getTimeMillis());
                    }
                });
            }
            tasks.sleep(PERIOD.multipliedBy(PERIOD_COUNT));
            tasks.cancel();
        });

        assertThat(startMillis).hasSizeLessThanOrEqualTo(containerCount * (PERIOD_COUNT + 1));
        int halfCount = containerCount / 2;
        for (int index = halfCount; index < startMillis.size(); index++) {
            assertThat(startMillis.get(index) - startMillis.get(index - halfCount))
                    .isGreaterThan(PERIOD.toMillis() / 3);
        }
    }
}
