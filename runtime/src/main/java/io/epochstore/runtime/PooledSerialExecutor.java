package io.epochstore.runtime;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** A serial executor that borrows one thread of a shared pool while it has actions to run. */
final class PooledSerialExecutor implements SerialExecutor {
    private final ScheduledExecutorService pool;
    private final Executor directExecutor;
    private final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();
    private final AtomicInteger pendingCount = new AtomicInteger();

    PooledSerialExecutor(ScheduledExecutorService pool) {
        this.pool = pool;
        this.directExecutor = pool instanceof FairPool fairPool ? fairPool.getDirectExecutor() : pool;
    }

    @Override
    public void execute(Runnable action) {
        actions.add(action);
        if (pendingCount.getAndIncrement() == 0) {
            directExecutor.execute(this::runPendingActions);
        }
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable action) {
        // The flag covers an action whose timer has fired but which is still queued.
        var cancelled = new AtomicBoolean();
        Runnable guardedAction = () -> {
            if (!cancelled.get()) {
                action.run();
            }
        };
        Future<?> timer =
                pool.schedule(() -> execute(guardedAction), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
        return () -> {
            cancelled.set(true);
            timer.cancel(false);
        };
    }

    /** Later actions return to the pool, so that they can move to another thread and cannot starve its other tasks. */
    private void runPendingActions() {
        int actionCount = pendingCount.get();
        for (int index = 0; index < actionCount; index++) {
            Futures.runReportingFailure(actions.remove());
        }
        if (pendingCount.addAndGet(-actionCount) > 0) {
            directExecutor.execute(this::runPendingActions);
        }
    }
}
