package io.epochstore.client.loop;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The results that await the callback thread. While a callback waits for a plain future, which may depend on them, a helper
 * thread completes them in order, without their callbacks. Only {@link #addResult} is thread-safe; the loop calls the others.
 */
final class PendingResults {
    private static final Logger LOG = LoggerFactory.getLogger(PendingResults.class);

    private record Result<T>(CallbackFuture<T> future, CompletableFuture<T> outcome) {
        void completeEarly() {
            future.completeEarly(outcome);
        }
    }

    // A result moves through these queues while the callback thread is blocked.
    private final Queue<Result<?>> incomplete = new ConcurrentLinkedQueue<>();
    private final Queue<Result<?>> completedEarly = new ConcurrentLinkedQueue<>();

    private @Nullable Thread helper;

    /** Returns whether {@code thread} waits without a timeout for any {@link CompletableFuture}. The JDK does not tell which. */
    static boolean isAwaitingFuture(Thread thread) {
        Object blocker = LockSupport.getBlocker(thread);
        return blocker != null
                && blocker.getClass().getNestHost().equals(CompletableFuture.class)
                && thread.getState() == Thread.State.WAITING;
    }

    <T> void addResult(CallbackFuture<T> future, CompletableFuture<T> outcome) {
        incomplete.add(new Result<>(future, outcome));
    }

    /** Forgets the oldest results whose callbacks have run, and returns whether any remains. */
    boolean removeDelivered() {
        removeDelivered(incomplete);
        removeDelivered(completedEarly);
        return !incomplete.isEmpty() || !completedEarly.isEmpty();
    }

    void completeEarly() {
        startHelper(incomplete, result -> {
            completedEarly.add(result);
            result.completeEarly();
        });
    }

    /** Fails the stages of the results that are complete. Only their callbacks could complete those. */
    void expireStages(Duration waitDuration) {
        var failure = new IllegalStateException(
                "an earlier callback has waited for a future for %s ms".formatted(waitDuration.toMillis()));
        startHelper(completedEarly, result -> result.future().expireStages(failure));
    }

    /** The helper runs the dependents of plain futures. If one of those waits too, another helper continues. */
    private void startHelper(Queue<Result<?>> results, Consumer<Result<?>> action) {
        if (results.isEmpty() || (helper != null && helper.isAlive() && !isAwaitingFuture(helper))) {
            return;
        }
        if (helper == null) {
            LOG.warn("A callback waits for a future, and delays all later callbacks. Wait on another executor");
        }
        helper = new Thread(
                () -> {
                    for (Result<?> result = results.poll(); result != null; result = results.poll()) {
                        action.accept(result);
                    }
                },
                "epochstore-client-completion");
        helper.setDaemon(true);
        helper.start();
    }

    private static void removeDelivered(Queue<Result<?>> results) {
        for (Result<?> oldest = results.peek();
                oldest != null && oldest.future().isDelivered();
                oldest = results.peek()) {
            var unused = results.remove(oldest);
        }
    }
}
