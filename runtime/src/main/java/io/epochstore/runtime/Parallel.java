package io.epochstore.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs blocking calls concurrently, with a bound. Call it from a task. */
public final class Parallel {
    private Parallel() {}

    /**
     * Returns {@code function}'s results in input order. After a call fails, no other starts, and its exception is
     * thrown once the running calls have returned. Results are then dropped, so they must not need releasing.
     */
    public static <T, R> List<R> map(
            Scheduler scheduler,
            String taskName,
            int maxConcurrency,
            List<T> inputs,
            Function<? super T, ? extends R> function) {
        checkArgument(maxConcurrency > 0, "maxConcurrency %s is not positive", maxConcurrency);
        List<CompletableFuture<R>> results =
                inputs.stream().map(_ -> new CompletableFuture<R>()).toList();
        var nextIndex = new AtomicInteger();
        Runnable worker = () -> {
            try {
                for (int index = nextIndex.getAndIncrement();
                        index < inputs.size();
                        index = nextIndex.getAndIncrement()) {
                    results.get(index).complete(function.apply(inputs.get(index)));
                }
            } finally {
                nextIndex.set(inputs.size());
            }
        };
        int workerCount = Math.min(maxConcurrency, inputs.size());
        if (workerCount <= 1) {
            worker.run();
        } else {
            var workers = new CompletableFuture<?>[workerCount];
            Arrays.setAll(workers, _ -> scheduler.forkAction(taskName, worker));
            scheduler.await(CompletableFuture.allOf(workers));
        }
        return results.stream().map(Futures::getCompleted).toList();
    }

    /** Like {@link #map}, for calls without a result. */
    public static <T> void forEach(
            Scheduler scheduler, String taskName, int maxConcurrency, List<T> inputs, Consumer<? super T> action) {
        map(scheduler, taskName, maxConcurrency, inputs, input -> {
            action.accept(input);
            return input;
        });
    }
}
