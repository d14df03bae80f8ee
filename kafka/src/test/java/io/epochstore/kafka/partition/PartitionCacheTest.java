package io.epochstore.kafka.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Environment;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PartitionCacheTest {
    private static final Container UNUSED_CONTAINER = Reflection.newProxy(Container.class, (_, method, _) -> {
        throw new AssertionError(method.getName());
    });

    @Test
    void cycleBeyondTheCapacityMostlyHitsAndIdlePartitionsAreEvictedFirst() {
        new Simulation(1).run(environment -> {
            var cache = new PartitionCache(environment, 1000);
            assertThat(countMisses(environment, cache, "cycle", 1100)).isEqualTo(1100);
            for (int round = 0; round < 10; round++) {
                assertThat(countMisses(environment, cache, "cycle", 1100)).isBetween(100, 300);
            }

            environment.scheduler().sleep(Duration.ofMinutes(2));
            assertThat(countMisses(environment, cache, "new", 400)).isEqualTo(400);
            assertThat(countMisses(environment, cache, "new", 400)).isZero();
        });
    }

    private static int countMisses(Environment environment, PartitionCache cache, String prefix, int partitionCount) {
        var loads = new LoadLimiter(MemoryBudget.createStandalone(1), 0, environment.scheduler());
        int missCount = 0;
        for (int index = 0; index < partitionCount; index++) {
            if (cache.findPartition(prefix + index).isEmpty()) {
                var _ = cache.putPartition(new Partition(
                        UNUSED_CONTAINER,
                        prefix + index,
                        new ListedPartition(),
                        environment,
                        new ProducerCache(1 << 20),
                        loads));
                missCount++;
            }
        }
        return missCount;
    }
}
