package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.memory.EvictingBudget;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StallClockTest {
    private static final Duration STALL_TIMEOUT = Duration.ofMillis(500);

    @Test
    @Timeout(120)
    void lateEventLoopIsNoStallOfItsClients() throws Exception {
        try (var loops = new EventLoopPool("stall-clock", 2);
                var clock = new StallClock(loops)) {
            clock.start();
            var budget = new EvictingBudget("requests", MemoryBudget.createStandalone(1000), STALL_TIMEOUT, clock);
            var evicted = new AtomicBoolean();
            EvictingBudget.Account upload =
                    budget.openAccount("first", MemoryBudget.Urgency.CONTROL, () -> evicted.set(true));
            EvictingBudget.Account other = budget.openAccount("second", MemoryBudget.Urgency.CONTROL, () -> {});
            var charged = new CompletableFuture<Boolean>();
            var release = new CountDownLatch(1);
            loops.getFirstLoop().execute(() -> {
                charged.complete(upload.tryCharge(700));
                Uninterruptibles.awaitUninterruptibly(release);
            });
            assertThat(charged.join()).isTrue();

            Thread.sleep(STALL_TIMEOUT.multipliedBy(2));
            boolean isChargedDuringDelay = other.tryCharge(700);
            release.countDown();

            assertThat(isChargedDuringDelay).isFalse();
            while (!other.tryCharge(700)) {
                Thread.sleep(StallClock.TICK);
            }
            assertThat(evicted).isTrue();
        }
    }
}
