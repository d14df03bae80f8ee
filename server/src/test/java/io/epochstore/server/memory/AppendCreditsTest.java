package io.epochstore.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Models a node that commits 200 MB/s in arrival order, with a base latency of 150 ms. */
class AppendCreditsTest {
    private static final long NANOS_PER_BYTE = 5;
    private static final long BASE_LATENCY_NANOS = 150_000_000;
    private static final long DEMAND_BYTES = 512 << 20;
    private static final int REQUEST_BYTES = 1 << 20;

    private final MemoryBudget budget = MemoryBudget.createStandalone(864 << 20);
    private final Queue<Runnable> timerActions = new ArrayDeque<>();
    private Duration commitCycle = Duration.ofMillis(160);
    private long nowNanos = BASE_LATENCY_NANOS;
    private final AppendCredits credits = new AppendCredits(
            budget, (_, _) -> CompletableFuture.allOf(), () -> commitCycle, () -> nowNanos, new SerialExecutor() {
                @Override
                public void execute(Runnable action) {
                    action.run();
                }

                @Override
                public Cancellable schedule(Duration delay, Runnable action) {
                    timerActions.add(action);
                    return () -> {};
                }
            });
    private final AppendCredits.Account heavy = credits.openAccount("heavy");
    private final AppendCredits.Account light = credits.openAccount("light");

    @Test
    void lightTenantBoundsTheQueueWithoutIdlingTheNode() {
        light.recordCommit(0);

        for (int round = 0; round < 200; round++) {
            assertThat(runRoundTrip(/* withLightRequest= */ true) * NANOS_PER_BYTE)
                    .isBetween(BASE_LATENCY_NANOS, 500_000_000L);
        }
    }

    @Test
    void lightTenantDoesNotBlockAStreamWhoseRequestsExceedTheBudget() {
        budget.charge(1000);
        budget.attribute("light", 1000);

        assertThat(heavy.whenAvailable(budget.getCapacityBytes())).isCompleted();
        budget.charge(budget.getCapacityBytes());
        assertThat(heavy.whenAvailable(budget.getCapacityBytes())).isNotDone();
    }

    @Test
    void waitForTheTickOfALongCycleDoesNotLowerTheCredit() {
        commitCycle = Duration.ofSeconds(5);
        long heldBytes = 64 << 20;
        heavy.spendBytes(heldBytes);
        budget.charge(heldBytes);

        nowNanos += commitCycle.toNanos() / 2;
        light.recordCommit(0);

        assertThat(heavy.whenAvailable(REQUEST_BYTES)).isCompleted();
    }

    @Test
    void limitEndsWithTheLightTenant() {
        light.recordCommit(0);

        while (nowNanos < Duration.ofSeconds(11).toNanos()) {
            var _ = runRoundTrip(/* withLightRequest= */ false);
        }

        assertThat(runRoundTrip(/* withLightRequest= */ false)).isEqualTo(DEMAND_BYTES);
    }

    @Test
    void soleTenantIsNotLimitedByItsOwnSamples() {
        heavy.recordCommit(0);
        var _ = runRoundTrip(/* withLightRequest= */ false);

        assertThat(runRoundTrip(/* withLightRequest= */ false)).isEqualTo(DEMAND_BYTES);
    }

    @Test
    void stalledBytesBlockTheirTenantOnlyBriefly() {
        light.recordCommit(0);
        assertThat(budget.acquire("heavy", 40 << 20)).isCompleted();
        CompletableFuture<Void> availability = heavy.whenAvailable(1);
        assertThat(availability).isNotDone();

        nowNanos += Duration.ofSeconds(3).toNanos();
        timerActions.remove().run();

        assertThat(availability).isCompleted();
    }

    /** Returns how much the heavy tenant could send. */
    private long runRoundTrip(boolean withLightRequest) {
        long sentBytes = 0;
        while (sentBytes < DEMAND_BYTES && budget.tryAcquire("heavy", REQUEST_BYTES, MemoryBudget.Urgency.BULK)) {
            sentBytes += REQUEST_BYTES;
        }
        long startNanos = nowNanos;
        nowNanos += Math.max(BASE_LATENCY_NANOS, sentBytes * NANOS_PER_BYTE);
        heavy.recordCommit(startNanos);
        if (withLightRequest) {
            light.recordCommit(startNanos);
        }
        budget.release("heavy", sentBytes);
        return sentBytes;
    }
}
