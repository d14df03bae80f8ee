package io.epochstore.core.epoch;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.layout.ContainerStore;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.EpochKey;
import io.epochstore.core.layout.FencedException;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What all parts of one served epoch share. Thread-safe.
 *
 * @param environment its scheduler is cancelled when the epoch stops
 * @param uncancellableScheduler for waiting on subtasks that borrow buffers from the waiting task
 * @param executor confines the mutable state; an exception in an action goes to {@code failureHandler}
 * @param failureHandler stops the epoch; callable from any thread, and ignored once the epoch has stopped
 */
public record EpochContext(
        Environment environment,
        Scheduler uncancellableScheduler,
        ContainerStore store,
        long epoch,
        SerialExecutor executor,
        ByteBufAllocator allocator,
        Consumer<Throwable> failureHandler) {
    public Scheduler getScheduler() {
        return environment.scheduler();
    }

    /** Starts a task whose failure stops the epoch. */
    public void startTask(String name, Runnable task) {
        Futures.addCallback(getScheduler().forkAction(name, task), _ -> {}, failureHandler);
    }

    /** Starts a task whose failure stops the epoch, and passes its result to {@code onResult} on the executor. */
    public <T> void startTask(String name, Supplier<T> task, Consumer<T> onResult) {
        executeAfter(getScheduler().fork(name, task), onResult);
    }

    /** Passes the value of {@code future} to {@code onResult} on the executor. Its failure stops the epoch. */
    public <T> void executeAfter(CompletableFuture<T> future, Consumer<T> onResult) {
        Futures.addCallback(future, result -> executor.execute(() -> onResult.accept(result)), failureHandler);
    }

    /** Blocks for one GET, and throws {@link FencedException} if the next epoch exists. */
    public void throwIfSuperseded() {
        if (store.isSuperseded(epoch)) {
            throw new FencedException(new EpochKey(store.containerId(), epoch + 1), "a later epoch exists");
        }
    }

    /**
     * Runs the blocking {@code query} on the latest version, and again on a later one if an object of the first has been
     * collected. An object that the latest version still needs was collected by a successor, or else is lost.
     */
    public <V, T> T readLatest(Supplier<V> latestVersion, Function<V, T> query) {
        String previousMissingKey = "";
        while (true) {
            try {
                return query.apply(latestVersion.get());
            } catch (CorruptObjectException failure) {
                if (!failure.isMissing()) {
                    throw failure;
                }
                if (failure.getKey().equals(previousMissingKey)) {
                    throwIfSuperseded();
                    throw failure;
                }
                previousMissingKey = failure.getKey();
            }
        }
    }

    /** Runs the blocking {@code task}, whose inputs only a successor can collect, and reports that case as fencing. */
    public <T> T runWithPinnedInputs(Supplier<T> task) {
        try {
            return task.get();
        } catch (CorruptObjectException failure) {
            if (failure.isMissing()) {
                throwIfSuperseded();
            }
            throw failure;
        }
    }

    /** Returns {@code future} with its failure passed through {@link #translateFailure}. */
    public <T> CompletableFuture<T> translateFailures(CompletableFuture<T> future) {
        var translated = new CompletableFuture<T>();
        Futures.addCallback(
                future, translated::complete, cause -> translated.completeExceptionally(translateFailure(cause)));
        return translated;
    }

    /** Returns the error for a query that failed with {@code cause}, and stops the epoch if the cause is fatal. */
    public ContainerException translateFailure(Throwable cause) {
        if (cause instanceof ContainerException rejection) {
            return rejection;
        }
        if (cause instanceof CorruptObjectException) {
            return new ContainerException(ErrorCode.DATA_CORRUPTED, String.valueOf(cause.getMessage()));
        }
        if (!(cause instanceof CancellationException)) {
            failureHandler.accept(cause);
        }
        return new ContainerException(
                ErrorCode.NOT_OWNER,
                "epoch " + epoch + " of container " + store.containerId() + " has stopped: " + cause);
    }
}
