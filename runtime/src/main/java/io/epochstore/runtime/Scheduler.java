package io.epochstore.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts tasks and blocks them. Thread-safe.
 *
 * <p>A task is straight-line code on a virtual thread. It blocks only through this interface or in an object store
 * call, and never while it holds a lock; the simulator depends on both rules.
 */
public interface Scheduler {
    /** Runs {@code task} on a new virtual thread. An exception that escapes it is a defect and is reported. */
    void start(String name, Runnable task);

    /** Blocks until {@code future} completes, normally or not, and returns false if {@code timeout} elapses first. */
    boolean awaitCompletion(CompletableFuture<?> future, Duration timeout);

    /** Blocks until {@code future} completes, normally or not. */
    void awaitCompletion(CompletableFuture<?> future);

    /**
     * Like {@link #start}, once {@code future} has completed or {@code timeout} has elapsed. No thread and no stack exist meanwhile.
     */
    default void startAfter(String name, CompletableFuture<?> future, Duration timeout, Runnable task) {
        if (future.isDone() || timeout.isZero()) {
            start(name, task);
            return;
        }
        // A cancelled timer may stay queued until it is due, so it must not retain the task.
        var pendingTask = new AtomicReference<@Nullable Runnable>(task);
        Runnable startOnce = () -> {
            Runnable pending = pendingTask.getAndSet(null);
            if (pending != null) {
                start(name, pending);
            }
        };
        Cancellable timer = newSerialExecutor().schedule(timeout, startOnce);
        Futures.addListener(future, () -> {
            timer.cancel();
            startOnce.run();
        });
    }

    /** Lets waiting tasks use the calling task's thread. A long computation calls it about once a millisecond. */
    default void yieldThread() {}

    /** Returns an executor for one set of thread-confined state. */
    SerialExecutor newSerialExecutor();

    /** Returns the sockets that the executors' threads read on the commit tick. */
    default TickInput getTickInput() {
        return TickInput.NONE;
    }

    /** Runs {@code task} on a new virtual thread and returns its result or exception. */
    default <T> CompletableFuture<T> fork(String name, Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, runnable -> start(name, runnable));
    }

    /** Runs {@code task} on a new virtual thread and returns its completion or exception. */
    default CompletableFuture<Void> forkAction(String name, Runnable task) {
        return CompletableFuture.runAsync(task, runnable -> start(name, runnable));
    }

    /** Blocks until {@code future} completes, then returns its value or throws its unchecked exception unwrapped. */
    default <T> T await(CompletableFuture<T> future) {
        awaitCompletion(future);
        return Futures.getCompleted(future);
    }

    /** Blocks for {@code duration}. */
    default void sleep(Duration duration) {
        awaitCompletion(new CompletableFuture<>(), duration);
    }
}
