package io.epochstore.core.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryPool.Priority;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
    private final AtomicLong allocatedBytes = new AtomicLong();
    private final MemoryPool pool = new MemoryPool(1600, allocatedBytes::get);
    private final MemoryBudget low = pool.createBudget(1600, Priority.LOW);
    private final MemoryBudget normal = pool.createBudget(1600, Priority.NORMAL);
    private final MemoryBudget high = pool.createBudget(1600, Priority.HIGH);

    @Test
    void eachPriorityLeavesMemoryForHigherOnesDespiteOverdraft() {
        assertThat(acquireAll(low, 1000)).isEqualTo(1300);
        assertThat(acquireAll(normal, 1000)).isEqualTo(200);
        assertThat(acquireAll(high, 1000)).isEqualTo(100);
    }

    @Test
    void releaseInOneBudgetGrantsWaiterOfAnother() {
        assertThat(normal.acquire(1000)).isCompleted();
        assertThat(acquireAll(low, 0)).isEqualTo(200);
        CompletableFuture<Void> waiter = low.acquire(50);

        normal.release(49);
        assertThat(waiter).isNotDone();
        normal.release(1);
        assertThat(waiter).isCompleted();
    }

    @Test
    void unchargedAllocationsReduceGrants() {
        assertThat(low.acquire(100)).isCompleted();
        allocatedBytes.set(1150);
        assertThat(low.getFreeBytes()).isEqualTo(50);
        assertThat(low.tryAcquire(51, 0)).isFalse();
    }

    @Test
    void exhaustedPoolGrantsFirstRequestOfEachBudget() {
        allocatedBytes.set(2000);
        assertThat(acquireAll(low, 0)).isEqualTo(1);
    }

    private static long acquireAll(MemoryBudget budget, long overdraftBytes) {
        long acquiredBytes = 0;
        while (budget.tryAcquire(1, overdraftBytes)) {
            acquiredBytes++;
        }
        return acquiredBytes;
    }
}
