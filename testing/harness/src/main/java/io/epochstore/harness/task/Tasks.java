package io.epochstore.harness.task;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Blocking combinators. */
public final class Tasks {
    /** A blocking procedure with one argument. */
    public interface Action<T> {
        void run(T item) throws InterruptedException, ExecutionException;
    }

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private Tasks() {}

    /** Runs {@code action} on each item with bounded concurrency. The first failure stops it and is thrown. */
    public static <T> void runForEach(Collection<T> items, int maxConcurrency, Action<T> action)
            throws InterruptedException, ExecutionException {
        Queue<T> remaining = new ConcurrentLinkedQueue<>(items);
        Callable<@Nullable Void> worker = () -> {
            try {
                for (T item = remaining.poll(); item != null; item = remaining.poll()) {
                    action.run(item);
                }
                return null;
            } finally {
                remaining.clear();
            }
        };
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<?> result :
                    threads.invokeAll(Collections.nCopies(Math.min(maxConcurrency, items.size()), worker))) {
                if (result.state() == Future.State.FAILED
                        && result.exceptionNow() instanceof ExecutionException failure) {
                    throw failure;
                }
                result.get();
            }
        }
    }

    /** Polls {@code condition}, and returns whether it became true within {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }
}
