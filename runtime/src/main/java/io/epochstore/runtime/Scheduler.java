package io.epochstore.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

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
