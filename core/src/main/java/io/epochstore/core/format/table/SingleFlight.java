package io.epochstore.core.format.table;

import io.epochstore.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;

/** Runs loads as tasks, and shares one load among concurrent requests for the same key. Thread-safe. */
final class SingleFlight<K, V> {
    private final Scheduler scheduler;
    private final String taskName;
    private final ConcurrentMap<K, CompletableFuture<V>> inFlight = new ConcurrentHashMap<>();

    SingleFlight(Scheduler scheduler, String taskName) {
        this.scheduler = scheduler;
        this.taskName = taskName;
    }

    /** Returns the result of the running load of {@code key}, or else starts {@code loader}. Does not block. */
    CompletableFuture<V> load(K key, Supplier<V> loader) {
        CompletableFuture<V> earlier = inFlight.get(key);
        // The failure of a load that began before this request does not show that the object is still damaged.
        return earlier == null ? joinOrStart(key, loader) : earlier.exceptionallyCompose(_ -> joinOrStart(key, loader));
    }

    private CompletableFuture<V> joinOrStart(K key, Supplier<V> loader) {
        var result = new CompletableFuture<V>();
        CompletableFuture<V> running = inFlight.putIfAbsent(key, result);
        if (running != null) {
            return running;
        }
        return result.completeAsync(
                () -> {
                    try {
                        return loader.get();
                    } finally {
                        inFlight.remove(key, result);
                    }
                },
                task -> scheduler.start(taskName, task));
    }
}
