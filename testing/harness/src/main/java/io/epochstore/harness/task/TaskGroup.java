package io.epochstore.harness.task;

import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;

/** Background tasks that are awaited or cancelled together. A failed task does not affect the others. Thread-safe. */
public final class TaskGroup implements AutoCloseable {
    /** A blocking procedure. */
    public interface Task {
        void run() throws InterruptedException, ExecutionException;
    }

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final BiConsumer<String, Throwable> failureHandler;
    private int runningCount;

    /** Creates a group that passes the description and exception of each failed task to {@code failureHandler}. */
    public TaskGroup(BiConsumer<String, Throwable> failureHandler) {
        this.failureHandler = failureHandler;
    }

    /** Starts {@code task}, unless the group is closed. */
    public synchronized void startTask(String description, Task task) {
        if (!threads.isShutdown()) {
            runningCount++;
            threads.execute(() -> runTask(description, task));
        }
    }

    /**
     * Starts tasks at a constant rate throughout {@code window}, whether or not earlier ones have finished.
     *
     * @param taskFactory receives each scheduled time; it is called from one thread
     */
    public void startAtRate(String description, Interval window, double perSecond, LongFunction<Task> taskFactory) {
        startTask(description, () -> {
            for (long index = 0; index < window.toSeconds() * perSecond; index++) {
                long scheduledMicros = window.resolveTime(index / perSecond);
                RunClock.sleepUntil(scheduledMicros);
                startTask(description, taskFactory.apply(scheduledMicros));
            }
        });
    }

    /** Blocks until no task runs, including those that other tasks started. */
    public synchronized void awaitCompletion() throws InterruptedException {
        while (runningCount > 0) {
            wait();
        }
    }

    /** Interrupts the running tasks and waits for them. Their failures are ignored. */
    @Override
    public void close() {
        synchronized (this) {
            threads.shutdownNow();
        }
        threads.close();
    }

    private void runTask(String description, Task task) {
        try {
            task.run();
        } catch (InterruptedException | ExecutionException | RuntimeException e) {
            if (!threads.isShutdown()) {
                failureHandler.accept(description, e);
            }
        } finally {
            synchronized (this) {
                runningCount--;
                notifyAll();
            }
        }
    }
}
