package io.epochstore.core.format.log;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One operation on several copies of a log slot, whose outcomes arrive in any order. One task uses it. */
final class CopyRequests<T> implements AutoCloseable {
    private final ContainerStore store;
    private final CancellableStore cancellable;
    private final Scheduler scheduler;
    private final boolean singleCopy;
    private final BiFunction<ContainerStore, LogKey, T> operation;
    private final Consumer<T> release;
    private final Queue<LogKey> unstarted;
    private final Map<LogKey, CompletableFuture<T>> running = new LinkedHashMap<>();
    private final Map<LogKey, T> answers = new LinkedHashMap<>();
    private final List<RuntimeException> failures = new ArrayList<>();

    /** Prepares {@code operation} for {@code copies}, in order. {@code release} receives each result that is left at the end. */
    CopyRequests(
            ContainerStore store,
            Scheduler scheduler,
            List<LogKey> copies,
            BiFunction<ContainerStore, LogKey, T> operation,
            Consumer<T> release) {
        this.store = store;
        this.scheduler = scheduler;
        this.operation = operation;
        this.release = release;
        cancellable = new CancellableStore(store, scheduler);
        singleCopy = copies.size() == 1;
        unstarted = new ArrayDeque<>(copies);
    }

    /** Returns the results so far. The caller owns one that it removes. */
    Map<LogKey, T> getAnswers() {
        return answers;
    }

    /** Returns the errors of the copies that are corrupt or refused. Such a copy is neither absent nor sealed. */
    List<RuntimeException> getFailures() {
        return failures;
    }

    Set<LogKey> getRunningCopies() {
        return running.keySet();
    }

    boolean hasUnstartedCopy() {
        return !unstarted.isEmpty();
    }

    void startNextCopy() {
        LogKey copy = unstarted.remove();
        if (singleCopy) {
            answers.put(copy, operation.apply(store, copy));
        } else {
            running.put(copy, scheduler.fork("log-copy", () -> operation.apply(cancellable.toContainerStore(), copy)));
        }
    }

    void startAllCopies() {
        while (hasUnstartedCopy()) {
            startNextCopy();
        }
    }

    /** Starts all copies, and blocks until {@code condition} holds or all have ended. */
    void runUntil(BooleanSupplier condition) {
        while (hasUnstartedCopy() && !condition.getAsBoolean()) {
            startNextCopy();
        }
        while (!running.isEmpty() && !condition.getAsBoolean()) {
            scheduler.awaitCompletion(whenAnyEnds());
            collectOutcomes();
        }
    }

    /** Blocks until a running copy ends, for at most {@code timeout}. */
    void awaitOutcome(Duration timeout) {
        if (!running.isEmpty() && scheduler.awaitCompletion(whenAnyEnds(), timeout)) {
            collectOutcomes();
        }
    }

    /** Abandons the running copies, and waits for their tasks, so that none outlives the caller's memory grant. */
    @Override
    public void close() {
        answers.values().forEach(release);
        running.values().forEach(task -> Futures.addCallback(task, release, _ -> {}));
        cancellable.cancelRequests();
        try {
            running.values().forEach(scheduler::awaitCompletion);
        } catch (CancellationException _) {
            // The caller must still receive a result that it has to release. Its next blocking call throws.
        }
    }

    private CompletableFuture<?> whenAnyEnds() {
        return CompletableFuture.anyOf(running.values().toArray(CompletableFuture<?>[]::new));
    }

    private void collectOutcomes() {
        new LinkedHashMap<>(running).forEach((copy, task) -> {
            if (task.isDone()) {
                running.remove(copy);
                try {
                    answers.put(copy, Futures.getCompleted(task));
                } catch (CorruptObjectException | ObjectStoreException failure) {
                    failures.add(failure);
                }
            }
        });
    }
}
