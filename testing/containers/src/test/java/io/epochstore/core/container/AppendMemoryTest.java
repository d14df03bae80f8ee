package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.MemoryPool;
import io.epochstore.core.state.segment.MemoryAccount;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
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

    /** Either the budget or the pool limits appends to about 1,000 bytes. */
    @ParameterizedTest
    @CsvSource({"10000, 1000, 400, false", "10000, 1000, 740, true", "1344, 10000, 400, false", "1344, 10000, 740, true"
    })
    void onlyBusyContainerCheckpointsBeforeItsShareIsExhausted(
            long poolBytes, long budgetBytes, long bufferedBytes, boolean checkpointExpected) {
        var memory =
                new AppendMemory(new MemoryPool(poolBytes, () -> 0).createBudget(budgetBytes, MemoryPool.Priority.LOW));
        memory.addHolder(new FixedHolder(0));
        var busy = new FixedHolder(bufferedBytes);
        memory.addHolder(busy);
        assertThat(memory.getBudget().tryAcquire(bufferedBytes, 0)).isTrue();

        assertThat(memory.selectForCheckpoint(busy).isPresent()).isEqualTo(checkpointExpected);
    }

    @Test
    void containerWithoutLogIsNotSelectedWhileThePoolIsOverdrawn() {
        var memory = new AppendMemory(new MemoryPool(1_000, () -> 1_000).createBudget(1_000, MemoryPool.Priority.LOW));
        var idle = new FixedHolder(0);
        memory.addHolder(idle);
        memory.addHolder(new FixedHolder(0));

        assertThat(memory.selectForCheckpoint(idle)).isEmpty();
    }

    @Test
    void reservationHoldsAfterAnotherBudgetHasFilledThePool() {
        new Simulation(0).run(environment -> {
            var pool = new MemoryPool(1600, () -> 0);
            MemoryBudget budget = pool.createBudget(1000, MemoryPool.Priority.LOW);
            var account = new MemoryAccount(budget, () -> false, () -> false, environment.clock());
            assertThat(budget.acquire(900)).isCompleted();
            pool.createBudget(1000, MemoryPool.Priority.HIGH).charge(500);

            assertThat(account.tryCharge(910)).isFalse();
            assertThat(account.tryCharge(1300, /* reservedBytes= */ 900)).isFalse();
            assertThat(account.tryCharge(910, /* reservedBytes= */ 900)).isTrue();
        });
    }

    @Test
    void overlappingSmallRequestsDoNotStarveABatchThatNeedsTheWholeBudget() {
        new Simulation(0).run(environment -> {
            var account = new MemoryAccount(
                    MemoryBudget.createStandalone(1000), () -> false, () -> false, environment.clock());
            long heldBytes = 0;
            int refusalCount = 0;
            for (; refusalCount < 1000; refusalCount++) {
                long nextBytes = account.tryCharge(10) ? 10 : 0;
                account.release(heldBytes);
                heldBytes = nextBytes;
                if (account.tryCharge(1250)) {
                    break;
                }
                environment.scheduler().sleep(Duration.ofSeconds(1));
            }

            boolean isAdmitted = refusalCount < 1000;
            assertThat(isAdmitted).isTrue();
        });
    }

    @ParameterizedTest
    @CsvSource({"false, 1250", "true, 750"})
    void onlyOneRequestExceedsTheLimitWhateverItsSize(boolean sharesNode, long limitBytes) {
        new Simulation(0).run(environment -> {
            var account = new MemoryAccount(
                    MemoryBudget.createStandalone(1000), () -> sharesNode, () -> false, environment.clock());
            assertThat(account.tryCharge(limitBytes - 1)).isTrue();
            assertThat(account.tryCharge(2000)).isFalse();
            assertThat(account.tryCharge(1)).isTrue();
            environment.scheduler().sleep(Duration.ofSeconds(6));
            account.release(1);

            assertThat(account.tryCharge(2000)).isTrue();
            assertThat(account.tryCharge(1)).isFalse();
            account.release(1999);
            assertThat(account.tryCharge(1)).isFalse();
        });
    }
}
