package io.epochstore.runtime;

import java.lang.reflect.Constructor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

final class LoopTask implements Executor {
    static final ScopedValue<LoopTask> CURRENT = ScopedValue.newInstance();
    private static final Constructor<?> BUILDER;

    static {
        try {
            BUILDER = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            BUILDER.setAccessible(true);
        } catch (ReflectiveOperationException failure) {
            throw new IllegalStateException(failure);
        }
    }

    private final ScheduledExecutorService loops;
    private final Executor workers;
    private final String name;
    private volatile boolean lockFree = true;

    LoopTask(ScheduledExecutorService loops, Executor workers, String name) {
        this.loops = loops;
        this.workers = workers;
        this.name = name;
    }

    void start(Runnable task) {
        try {
            Thread thread = ((Thread.Builder) BUILDER.newInstance(this)).unstarted(() -> {
                lockFree = false;
                ScopedValue.where(CURRENT, this).run(task);
            });
            thread.setName(name);
            thread.start();
        } catch (ReflectiveOperationException failure) {
            throw new IllegalStateException(failure);
        }
    }

    boolean await(CompletableFuture<?> future, long timeoutNanos) {
        if (future.isDone()) {
            return true;
        }
        Thread thread = Thread.currentThread();
        long startNanos = System.nanoTime();
        Futures.addListener(future, () -> LockSupport.unpark(thread));
        Future<?> timer = timeoutNanos == Long.MAX_VALUE
                ? null
                : loops.schedule(() -> LockSupport.unpark(thread), timeoutNanos, TimeUnit.NANOSECONDS);
        while (!future.isDone() && System.nanoTime() - startNanos < timeoutNanos) {
            lockFree = true;
            LockSupport.park();
            lockFree = false;
        }
        if (timer != null) {
            timer.cancel(false);
        }
        return future.isDone();
    }

    @Override
    public void execute(Runnable continuation) {
        if (lockFree) {
            try {
                loops.execute(() -> {
                    long startNanos = System.nanoTime();
                    continuation.run();
                    long millis = (System.nanoTime() - startNanos) / 1_000_000;
                    if (millis >= 5) {
                        System.err.println("SLICE " + name + " " + millis);
                    }
                });
                return;
            } catch (RejectedExecutionException _) {
                // The node has stopped.
            }
        }
        workers.execute(continuation);
    }
}
