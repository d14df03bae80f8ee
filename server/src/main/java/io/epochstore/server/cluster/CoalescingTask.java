package io.epochstore.server.cluster;

import io.epochstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an action once for all the requests that precede its start. Thread-safe. */
final class CoalescingTask {
    private static final Logger LOG = LoggerFactory.getLogger(CoalescingTask.class);

    private final Executor executor;
    private final Runnable action;
    private final AtomicBoolean scheduled = new AtomicBoolean();

    CoalescingTask(Executor executor, Runnable action) {
        this.executor = executor;
        this.action = action;
    }

    /** Ensures that the action starts after this call, unless the executor is shut down. */
    void schedule() {
        if (scheduled.getAndSet(true)) {
            return;
        }
        try {
            Futures.addCallback(
                    CompletableFuture.runAsync(this::runAction, executor),
                    _ -> {},
                    defect -> LOG.error("Cluster task failed", defect));
        } catch (RejectedExecutionException _) {
            // The node is stopping, so the action is obsolete.
        }
    }

    private void runAction() {
        scheduled.set(false);
        action.run();
    }
}
