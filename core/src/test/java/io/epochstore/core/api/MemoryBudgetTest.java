package io.epochstore.core.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryBudget budget = MemoryBudget.createStandalone(100);

    @Test
    void requestsInTransitFitAfterLightTenantsHaveBeenPaused() {
        MemoryBudget appends = new MemoryPool(16_000, () -> 12_300).createBudget(12_000, MemoryPool.Priority.LOW);
        appends.charge(10_000);

        assertThat(appends.whenAvailable("light", 10)).isNotDone();
        assertThat(appends.tryAcquire(600, /* overdraftBytes= */ 3000)).isTrue();
    }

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
    void heavyTenantsConvergeToEqualSharesAndLeaveRoom() {
        MemoryBudget shared = MemoryBudget.createStandalone(15_000);
        List<CompletableFuture<Void>> first =
                Stream.generate(() -> shared.acquire("first", 100)).limit(1000).toList();
        assertThat(shared.getUsedBytes()).isEqualTo(13_100);
        List<CompletableFuture<Void>> second =
                Stream.generate(() -> shared.acquire("second", 100)).limit(1000).toList();

        for (int count = 0; count < 100; count++) {
            shared.release("first", 100);
        }

        assertThat(first).filteredOn(CompletableFuture::isDone).hasSize(100 + 70);
        assertThat(second).filteredOn(CompletableFuture::isDone).hasSize(70);
        assertThat(shared.acquire("third", 500)).isCompleted();
    }

    @Test
    void smallRequestsOfAHeavierTenantDoNotStarveALargeOne() {
        assertThat(budget.acquire("heavy", 80)).isCompleted();
        CompletableFuture<Void> large = budget.acquire("other", 35);

        budget.release("heavy", 10);
        assertThat(budget.acquire("heavy", 1)).isNotDone();
        budget.release("heavy", 10);

        assertThat(large).isCompleted();
    }

    @Test
    void fullBudgetStopsAHeavyTenantAndNotALightOne() {
        MemoryBudget shared = MemoryBudget.createStandalone(25_600);
        shared.charge(25_600);
        shared.attribute("heavy", 1000);

        CompletableFuture<Void> heavy = shared.whenAvailable("heavy", 100);
        assertThat(heavy).isNotDone();
        assertThat(shared.whenAvailable("light", 100)).isCompleted();

        shared.attribute("heavy", -1000);
        assertThat(heavy).isCompleted();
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

    @Test
    void cancelledWaitersBehindALiveOneAreNotRetained() {
        budget.charge(100);
        CompletableFuture<Void> live = budget.acquire("tenant", 10);

        long retainedBytes = RetainedHeap.measureBytes(() -> {
            for (int count = 0; count < 50_000; count++) {
                budget.whenAvailable("tenant", 10).cancel(false);
            }
        });

        assertThat(retainedBytes).isLessThan(20_000_000);
        budget.release(100);
        assertThat(live).isCompleted();
    }
}
