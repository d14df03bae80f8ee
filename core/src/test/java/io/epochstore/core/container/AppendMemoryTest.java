package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryPool;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AppendMemoryTest {
    private record FixedHolder(long bufferedBytes) implements AppendMemory.LogHolder {
        @Override
        public long getBufferedBytes() {
            return bufferedBytes;
        }

        @Override
        public void schedulePressureCheck() {}
    }

    @ParameterizedTest
    @CsvSource({"400, false", "740, true"})
    void onlyBusyContainerCheckpointsBeforeItsShareIsExhausted(long bufferedBytes, boolean checkpointExpected) {
        var memory = new AppendMemory(new MemoryPool(10_000, () -> 0).createBudget(1_000, MemoryPool.Priority.LOW));
        memory.addHolder(new FixedHolder(0));
        var busy = new FixedHolder(bufferedBytes);
        memory.addHolder(busy);
        assertThat(memory.getBudget().tryAcquire(bufferedBytes, 0)).isTrue();

        assertThat(memory.selectForCheckpoint(busy).isPresent()).isEqualTo(checkpointExpected);
    }
}
