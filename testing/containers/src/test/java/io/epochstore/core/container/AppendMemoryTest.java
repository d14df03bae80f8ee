package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.MemoryPool;
import io.epochstore.core.state.segment.MemoryAccount;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    void selectionAmongManyContainersVisitsFewForEachCheckpoint() {
        int containerCount = 4096;
        var memory = new AppendMemory(MemoryBudget.createStandalone(10_000_000));
        var visitCount = new AtomicLong();
        long[] bufferedBytes = new long[containerCount];
        List<AppendMemory.LogHolder> holders = IntStream.range(0, containerCount)
                .<AppendMemory.LogHolder>mapToObj(index -> new AppendMemory.LogHolder() {
                    @Override
                    public long getBufferedBytes() {
                        visitCount.incrementAndGet();
                        return bufferedBytes[index];
                    }

                    @Override
                    public void schedulePressureCheck() {}
                })
                .toList();
        holders.forEach(memory::addHolder);

        int commitCount = 20 * containerCount;
        for (int commit = 0; commit < commitCount; commit++) {
            assertThat(memory.getBudget().tryAcquire(500, 0)).isTrue();
            bufferedBytes[commit % containerCount] += 500;
            AppendMemory.LogHolder caller = holders.get(commit % containerCount);
            memory.selectForCheckpoint(caller)
                    .filter(selected -> selected.equals(caller)
                            || memory.selectForCheckpoint(selected).equals(Optional.of(selected)))
                    .map(holders::indexOf)
                    .ifPresent(index -> {
                        assertThat(bufferedBytes[index]).isGreaterThanOrEqualTo(2000);
                        memory.getBudget().release(bufferedBytes[index]);
                        bufferedBytes[index] = 0;
                    });
        }

        assertThat(visitCount.get() / commitCount).isLessThan(100);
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
            MemoryAccount account =
                    new AppendMemory(budget).createAccount(() -> false, () -> false, environment.clock());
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
            MemoryAccount account = new AppendMemory(MemoryBudget.createStandalone(1000))
                    .createAccount(() -> false, () -> false, environment.clock());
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
    @ValueSource(longs = {700, 1200, 5000})
    void stalledRequestOfOverHalfTheBudgetLeavesMemoryToOtherContainers(long requestBytes) {
        new Simulation(0).run(environment -> {
            MemoryBudget budget = MemoryBudget.createStandalone(1000);
            var memory = new AppendMemory(budget);
            Supplier<MemoryAccount> createAccount =
                    () -> memory.createAccount(() -> true, () -> false, environment.clock());
            MemoryAccount stalled = createAccount.get();
            MemoryAccount healthy = createAccount.get();
            MemoryAccount secondLarge = createAccount.get();
            assertThat(stalled.tryCharge(requestBytes)).isTrue();
            assertThat(secondLarge.tryCharge(5000)).isFalse();
            environment.scheduler().sleep(Duration.ofSeconds(6));

            assertThat(budget.whenAvailable("tenant", 250)).isCompleted();
            assertThat(healthy.tryCharge(400)).isTrue();
            assertThat(secondLarge.tryCharge(5000)).isFalse();

            stalled.release(requestBytes);
            assertThat(secondLarge.tryCharge(5000)).isTrue();
            assertThat(budget.getUsedBytes()).isEqualTo(900);
            secondLarge.release(5000);
            healthy.release(400);
            assertThat(budget.getUsedBytes()).isZero();
        });
    }

    @ParameterizedTest
    @CsvSource({"false, 1250", "true, 750"})
    void onlyOneRequestExceedsTheLimitWhateverItsSize(boolean sharesNode, long limitBytes) {
        new Simulation(0).run(environment -> {
            MemoryAccount account = new AppendMemory(MemoryBudget.createStandalone(1000))
                    .createAccount(() -> sharesNode, () -> false, environment.clock());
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
