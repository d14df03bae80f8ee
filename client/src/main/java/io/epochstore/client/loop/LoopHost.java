package io.epochstore.client.loop;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;

/** The clock, threads and randomness on which an {@link EventLoop} runs. */
public interface LoopHost {
    /** Returns monotonic nanoseconds since an arbitrary origin. Thread-safe. */
    long nanoTime();

    /** Returns the thread-safe source of writer ids, request tokens and jitter. No other client may repeat its values. */
    RandomGenerator getRandom();

    /** Submits {@code task} to the event loop, which runs one task at a time, in submission order. Thread-safe. */
    void execute(Runnable task);

    /** Submits {@code task} to the event loop after {@code delay}. Thread-safe. */
    ScheduledTask schedule(Duration delay, Runnable task);

    /** Submits application code, which runs outside the event loop's tasks, one callback at a time and in order. */
    void executeCallback(Runnable callback);

    /** Blocks until {@code future} completes, normally or not. The client blocks only here, and holds no lock then. */
    default void awaitCompletion(CompletableFuture<?> future) throws InterruptedException {
        var completed = new CountDownLatch(1);
        var unused = future.whenComplete((value, failure) -> completed.countDown());
        completed.await();
    }
}
