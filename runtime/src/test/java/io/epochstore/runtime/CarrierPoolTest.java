package io.epochstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CarrierPoolTest {
    private final ThreadFactory threads = new CarrierPool(2, ForkJoinPool.commonPool()).createThreadFactory();

    @Test
    void virtualThreadsRunOnThePoolsCarriers() {
        assertThat(CompletableFuture.supplyAsync(() -> Thread.currentThread().toString(), this::startThread)
                        .join())
                .startsWith("VirtualThread")
                .endsWith("@carrier");
    }

    @Test
    void longTaskDoesNotHoldUpTheLastSubmission() {
        var released = new CompletableFuture<Boolean>();
        CompletableFuture<Void> spinning = CompletableFuture.runAsync(
                () -> {
                    while (!released.isDone()) {
                        Thread.onSpinWait();
                    }
                },
                this::startThread);
        startThread(() -> released.complete(true));

        spinning.join();
        assertThat(released).isDone();
    }

    @Test
    void noSubmissionIsLostWhileACarrierBecomesIdle() {
        var runCount = new AtomicInteger();
        IntStream.range(0, 10_000)
                .parallel()
                .forEach(_ -> CompletableFuture.runAsync(runCount::incrementAndGet, this::startThread)
                        .join());

        assertThat(runCount).hasValue(10_000);
    }

    private void startThread(Runnable task) {
        threads.newThread(task).start();
    }
}
