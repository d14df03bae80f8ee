package io.epochstore.core.tools.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.tools.inspect.ContainerInspector.Version;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedVersionTest {
    @Test
    void concurrentCallersShareRecoveriesThatStartAfterTheirCalls() {
        new Simulation(0).run(environment -> {
            Scheduler scheduler = environment.scheduler();
            var startedCount = new AtomicLong();
            var shared = new SharedVersion(createVersion(0));

            Parallel.forEach(
                    scheduler, "refresh", 500, IntStream.range(0, 500).boxed().toList(), index -> {
                        scheduler.sleep(Duration.ofMillis(index));
                        long countBeforeCall = startedCount.get();
                        Version version = shared.refreshVersion(
                                () -> {
                                    Version recovered = createVersion(startedCount.incrementAndGet());
                                    scheduler.sleep(Duration.ofSeconds(1));
                                    return recovered;
                                },
                                scheduler);
                        assertThat(version.journal().epoch()).isGreaterThan(countBeforeCall);
                    });

            assertThat(startedCount).hasValue(2);
            assertThat(shared.getLatest().journal().epoch()).isEqualTo(2);
        });
    }

    @SuppressWarnings("NullAway") // The test reads no table.
    private static Version createVersion(long epoch) {
        return new Version(
                new JournalState(0, epoch, 0, List.of(), List.of(), 0, List.of(), List.of()), null, List.of());
    }
}
