package io.epochstore.core.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryBudget budget = MemoryBudget.createStandalone(100);

    @Test
    void grantsWaitersInOrderAndSkipsCancelledOnes() {
        assertThat(budget.acquire(90)).isCompleted();
        CompletableFuture<Void> cancelled = budget.acquire(100);
        CompletableFuture<Void> small = budget.acquire(5);
        assertThat(small).isNotDone();

        cancelled.cancel(false);
        budget.release(10);
        assertThat(small).isCompleted();
        assertThat(budget.getUsedBytes()).isEqualTo(85);
    }

    @Test
    void overdraftDelaysAvailabilityUntilItIsRepaid() {
        assertThat(budget.tryAcquire(100, 0)).isTrue();
        assertThat(budget.tryAcquire(26, 25)).isFalse();
        assertThat(budget.tryAcquire(25, 25)).isTrue();
        CompletableFuture<Void> available = budget.whenAvailable();
        budget.release(24);
        assertThat(available).isNotDone();
        budget.release(1);
        assertThat(available).isCompleted();
    }

    @Test
    void requestAboveCapacityIsGrantedOnlyAlone() {
        assertThat(budget.acquire(1)).isCompleted();
        CompletableFuture<Void> oversized = budget.acquire(500);
        assertThat(oversized).isNotDone();
        budget.release(1);
        assertThat(oversized).isCompleted();
        assertThatThrownBy(() -> budget.release(501)).isInstanceOf(IllegalStateException.class);
    }
}
