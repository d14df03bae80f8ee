package io.epochstore.client.loop;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Runs the tasks of reads and subscriptions, in order, on a thread that they share with appends. However many are queued, a
 * task that is submitted to that thread directly waits for only one time slice of them. Thread-safe.
 */
final class BackgroundQueue implements Executor {
    private static final long TIME_SLICE_NANOS = 500_000;

    private final Executor serialExecutor;
    private final LongSupplier nanoClock;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger taskCount = new AtomicInteger();

    BackgroundQueue(Executor serialExecutor, LongSupplier nanoClock) {
        this.serialExecutor = serialExecutor;
        this.nanoClock = nanoClock;
    }

    /** {@code task} must not throw. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (taskCount.getAndIncrement() == 0) {
            serialExecutor.execute(this::runTimeSlice);
        }
    }

    private void runTimeSlice() {
        long startNanos = nanoClock.getAsLong();
        do {
            tasks.remove().run();
            if (taskCount.decrementAndGet() == 0) {
                return;
            }
        } while (nanoClock.getAsLong() - startNanos < TIME_SLICE_NANOS);
        serialExecutor.execute(this::runTimeSlice);
    }
}
