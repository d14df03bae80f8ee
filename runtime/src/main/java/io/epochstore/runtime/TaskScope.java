package io.epochstore.runtime;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A scheduler whose tasks stop together. Thread-safe.
 *
 * <p>After {@link #cancel()}, every current and later blocking call through this scope throws {@link
 * CancellationException}. Tasks still start, so that their {@code finally} blocks release what they own.
 */
public final class TaskScope implements Scheduler {
    private static final ScopedValue<TaskScope> BOUND = ScopedValue.newInstance();

    private final Scheduler parent;
    private final Set<Wakeup> wakeups = new LinkedHashSet<>();
    private volatile boolean cancellationExpected;
    private volatile boolean cancelled;

    public TaskScope(Scheduler parent) {
        this.parent = parent;
    }

    /** Wakes every blocked task with a {@link CancellationException}. Idempotent. */
    public void cancel() {
        cancelAfter(() -> {});
    }

    /** Runs {@code closeResources}, which may already end tasks with a {@link CancellationException}, and then cancels. */
    public void cancelAfter(Runnable closeResources) {
        cancellationExpected = true;
        closeResources.run();
        List<Wakeup> blocked;
        synchronized (wakeups) {
            cancelled = true;
            blocked = List.copyOf(wakeups);
        }
        blocked.forEach(wakeup -> wakeup.complete(true));
    }

    /**
     * Returns the scope that {@link #callBound} has bound to the calling task, or else {@code fallback}. A component that
     * several scopes share waits through it.
     */
    public static Scheduler getBoundOr(Scheduler fallback) {
        return BOUND.isBound() ? BOUND.get() : fallback;
    }

    /** Returns {@code action} for another task, with the binding of the calling one. */
    public static <T> Supplier<T> inheritBinding(Supplier<T> action) {
        if (!BOUND.isBound()) {
            return action;
        }
        TaskScope scope = BOUND.get();
        return () -> scope.callBound(action);
    }

    /** Returns the result of {@code action}, with this scope bound to the calling task. No other task may need that result. */
    public <T> T callBound(Supplier<T> action) {
        return ScopedValue.where(BOUND, this).call(action::get);
    }

    public boolean isCancelled() {
        return cancelled;
    }

    @Override
    public void start(String name, Runnable task) {
        parent.start(name, () -> runTask(task));
    }

    /** Cancellation starts {@code task} at once. */
    @Override
    public void startAfter(String name, CompletableFuture<?> future, Duration timeout, Runnable task) {
        var wakeup = new Wakeup();
        synchronized (wakeups) {
            wakeups.add(wakeup);
            if (cancelled) {
                wakeup.complete(true);
            }
        }
        parent.startAfter(name, CompletableFuture.anyOf(future, wakeup), timeout, () -> {
            endWait(wakeup);
            runTask(task);
        });
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (CancellationException exception) {
            if (!cancellationExpected) {
                throw exception;
            }
        }
    }

    @Override
    public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout) {
        blockUntilWoken(future, wakeup -> parent.awaitCompletion(wakeup, timeout));
        return future.isDone();
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> future) {
        blockUntilWoken(future, parent::awaitCompletion);
    }

    @Override
    public void yieldThread() {
        parent.yieldThread();
    }

    @Override
    public SerialExecutor newSerialExecutor() {
        return parent.newSerialExecutor();
    }

    private void blockUntilWoken(CompletableFuture<?> future, Consumer<CompletableFuture<?>> blockOn) {
        if (!future.isDone()) {
            var wakeup = new Wakeup();
            synchronized (wakeups) {
                throwIfCancelled();
                wakeups.add(wakeup);
            }
            try {
                blockOn.accept(CompletableFuture.anyOf(future, wakeup));
            } finally {
                endWait(wakeup);
            }
        }
        throwIfCancelled();
    }

    /** The completion unlinks the wait from its future, which would otherwise retain every wait that has timed out. */
    private void endWait(Wakeup wakeup) {
        synchronized (wakeups) {
            wakeups.remove(wakeup);
        }
        wakeup.complete(true);
    }

    private void throwIfCancelled() {
        if (cancelled) {
            throw new CancellationException("task scope is cancelled");
        }
    }

    /** Ends one wait on cancellation. Compared by identity. */
    private static final class Wakeup extends CompletableFuture<Boolean> {}
}
