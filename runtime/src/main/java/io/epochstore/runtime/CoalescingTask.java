package io.epochstore.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Runs an action once for all the requests that precede its start. Thread-safe. */
public final class CoalescingTask {
    private final Executor executor;
    private final Runnable action;
    private final Consumer<Throwable> onFailure;
    private final AtomicBoolean scheduled = new AtomicBoolean();

    public CoalescingTask(Executor executor, Runnable action, Consumer<Throwable> onFailure) {
        this.executor = executor;
        this.action = action;
        this.onFailure = onFailure;
    }

    /** Ensures that the action starts after this call, unless the executor is shut down. */
    public void schedule() {
        if (scheduled.getAndSet(true)) {
            return;
        }
        try {
            Futures.addCallback(CompletableFuture.runAsync(this::runAction, executor), _ -> {}, onFailure);
        } catch (RejectedExecutionException _) {
            // The node is stopping, so the action is obsolete.
        }
    }

    private void runAction() {
        scheduled.set(false);
        action.run();
    }
}
