package io.epochstore.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs actions one at a time, in submission order, so that state confined to it needs no lock.
 *
 * <p>An action must not block: executors share threads, and successive actions may run on different ones. Any thread
 * may submit.
 */
public interface SerialExecutor extends Executor {
    /** Submits {@code action} after {@code delay}. */
    Cancellable schedule(Duration delay, Runnable action);

    /** Submits {@code action} and returns its result or exception. */
    default <T> CompletableFuture<T> submit(Supplier<T> action) {
        return CompletableFuture.supplyAsync(action, this);
    }
}
