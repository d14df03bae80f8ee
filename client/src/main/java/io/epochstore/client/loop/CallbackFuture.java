package io.epochstore.client.loop;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A result that the callback thread delivers, or a synchronous stage of one.
 *
 * <p>Any thread that waits for a plain future, or runs one of its stages, may also run its other dependent actions. This future
 * therefore keeps its <em>callbacks</em>, the synchronous stages without another source, in a list of its own. All other
 * dependents are those of a plain future, and need only its completion, which {@link #completeEarly} provides without the
 * callback thread.
 */
public class CallbackFuture<T> extends CompletableFuture<T> {
    private final CallbackQueue queue;

    // Guarded by this.
    private @Nullable Callback<T, ?> latestCallback;
    private boolean functionStarted;
    private boolean callbacksStarted;
    private boolean expired;

    private volatile boolean delivered;

    /** A node of the list. {@code function} adds the application's stage to a completed future, which runs it at once. */
    private record Callback<T, U>(
            Function<CompletableFuture<T>, CompletableFuture<U>> function,
            CallbackFuture<U> stage,
            @Nullable Callback<T, ?> previous) {
        void run(CompletableFuture<T> source, Deque<Runnable> stack) {
            if (stage.tryStartFunction()) {
                stage.deliverOutcome(function.apply(source), stack);
            }
        }
    }

    public CallbackFuture(CallbackQueue queue) {
        this.queue = queue;
    }

    /** Completes with the result of {@code outcome}, which is done, and runs the callbacks and theirs, the latest first. */
    public void deliverOutcome(CompletableFuture<T> outcome) {
        // A stack instead of recursion, since a chain of stages can have any length.
        Deque<Runnable> stack = new ArrayDeque<>(2);
        deliverOutcome(outcome, stack);
        while (!stack.isEmpty()) {
            stack.pop().run();
        }
    }

    /** Completes with the result of {@code outcome}, which is done, but runs no callback. */
    void completeEarly(CompletableFuture<T> outcome) {
        if (outcome.isCompletedExceptionally()) {
            var unused = outcome.handle((value, failure) -> super.completeExceptionally(failure));
        } else {
            super.complete(outcome.join());
        }
    }

    /** Fails the stages whose callbacks have not started. Those callbacks still run later, with the real result. */
    void expireStages(RuntimeException failure) {
        Deque<CallbackFuture<?>> stages = new ArrayDeque<>(listStages());
        while (!stages.isEmpty()) {
            CallbackFuture<?> stage = stages.remove();
            boolean isWaiting = stage.tryExpire(failure);
            if (isWaiting || stage.isDone()) {
                stages.addAll(stage.listStages());
            }
        }
    }

    /** Returns whether all callbacks have run. */
    boolean isDelivered() {
        return delivered;
    }

    @Override
    public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> function) {
        requireNonNull(function);
        return isDone() ? super.thenApply(function) : addCallback(source -> source.thenApply(function));
    }

    @Override
    public CompletableFuture<Void> thenAccept(Consumer<? super T> action) {
        requireNonNull(action);
        return isDone() ? super.thenAccept(action) : addCallback(source -> source.thenAccept(action));
    }

    @Override
    public CompletableFuture<Void> thenRun(Runnable action) {
        requireNonNull(action);
        return isDone() ? super.thenRun(action) : addCallback(source -> source.thenRun(action));
    }

    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
        requireNonNull(action);
        return isDone() ? super.whenComplete(action) : addCallback(source -> source.whenComplete(action));
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> function) {
        requireNonNull(function);
        return isDone() ? super.handle(function) : addCallback(source -> source.handle(function));
    }

    @Override
    public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> function) {
        requireNonNull(function);
        return isDone() ? super.exceptionally(function) : addCallback(source -> source.exceptionally(function));
    }

    @Override
    public <U> CompletableFuture<U> thenCompose(Function<? super T, ? extends CompletionStage<U>> function) {
        return isDone() ? super.thenCompose(function) : flatten(thenApply(function));
    }

    @Override
    public CompletableFuture<T> exceptionallyCompose(Function<Throwable, ? extends CompletionStage<T>> function) {
        requireNonNull(function);
        return flatten(handle((value, failure) -> failure == null ? completedFuture(value) : function.apply(failure)));
    }

    @Override
    public boolean complete(T value) {
        return runCallbacksIf(super.complete(value));
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
        return runCallbacksIf(super.completeExceptionally(failure));
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        return runCallbacksIf(super.cancel(mayInterruptIfRunning));
    }

    @Override
    public T join() {
        checkWaitIsPossible();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        checkWaitIsPossible();
        return super.get();
    }

    @Override
    public int getNumberOfDependents() {
        return super.getNumberOfDependents() + listStages().size();
    }

    private void checkWaitIsPossible() {
        checkState(
                isDone() || !queue.isCallbackThread(),
                "a callback that waits for a future of the same client would deadlock; use thenCompose");
    }

    /** A copy is a plain future, whose composition needs no callback. */
    private static <U> CompletableFuture<U> flatten(CompletableFuture<? extends CompletionStage<U>> nested) {
        return nested.copy().thenCompose(stage -> stage);
    }

    private <U> CompletableFuture<U> addCallback(Function<CompletableFuture<T>, CompletableFuture<U>> function) {
        synchronized (this) {
            if (!isDone()) {
                var stage = new CallbackFuture<U>(queue);
                latestCallback = new Callback<>(function, stage, latestCallback);
                return stage;
            }
        }
        return function.apply(this);
    }

    private boolean runCallbacksIf(boolean isCompletedByCaller) {
        if (isCompletedByCaller) {
            deliverOutcome(this);
        }
        return isCompletedByCaller;
    }

    private void deliverOutcome(CompletableFuture<T> outcome, Deque<Runnable> stack) {
        completeEarly(outcome);
        Callback<T, ?> latest;
        CompletableFuture<T> source;
        synchronized (this) {
            if (callbacksStarted) {
                return;
            }
            callbacksStarted = true;
            latest = latestCallback;
            source = expired ? outcome : this;
        }
        pushCallbacks(latest, source, stack);
    }

    /** The list stays until its end, so that {@link #expireStages} finds the stages behind a blocked callback. */
    private void pushCallbacks(@Nullable Callback<T, ?> latest, CompletableFuture<T> source, Deque<Runnable> stack) {
        if (latest == null) {
            synchronized (this) {
                latestCallback = null;
            }
            delivered = true;
            return;
        }
        stack.push(() -> pushCallbacks(latest.previous(), source, stack));
        stack.push(() -> latest.run(source, stack));
    }

    /** As in a plain future, a stage that the application has completed skips its function. */
    private synchronized boolean tryStartFunction() {
        functionStarted = true;
        return expired || !isDone();
    }

    private boolean tryExpire(RuntimeException failure) {
        synchronized (this) {
            if (functionStarted || isDone()) {
                return false;
            }
            expired = true;
        }
        return super.completeExceptionally(failure);
    }

    private synchronized List<CallbackFuture<?>> listStages() {
        List<CallbackFuture<?>> stages = new ArrayList<>();
        for (Callback<T, ?> callback = latestCallback; callback != null; callback = callback.previous()) {
            stages.add(callback.stage());
        }
        return stages;
    }
}
