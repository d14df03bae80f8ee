package io.epochstore.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A future that the callback thread completes, or a stage that depends on one. A callback that waited for it without a
 * timeout would stop every result of the client permanently, so it gets an {@link IllegalStateException} instead.
 *
 * <p>In a plain future, a thread that has waited for it, or has run one of its asynchronous stages, also runs its remaining
 * dependent actions. Those belong to the callback thread, so such threads depend on a private future instead.
 */
final class CallbackFuture<T> extends CompletableFuture<T> {
    /** A function on another executor can return a future of the client after a callback has begun to wait. */
    private static final Duration DEADLOCK_CHECK_INTERVAL = Duration.ofMillis(50);

    private final CallbackQueue callbacks;

    /**
     * The stages that this one waits for. It is this future itself if the callback thread completes it. Dependent stages share
     * the reference.
     */
    private volatile AtomicReference<List<CompletionStage<?>>> origins;

    /** Shared, so that polling does not accumulate dependent actions, until another action is added that would run before it. */
    private volatile @Nullable TimedWait timedWait;

    private record TimedWait(CompletableFuture<Void> signal, int dependentCount) {}

    /** Whether this is the private source of one asynchronous stage. */
    private boolean isolated;

    CallbackFuture(CallbackQueue callbacks) {
        this.callbacks = callbacks;
        this.origins = new AtomicReference<>(List.of(this));
    }

    private CallbackFuture(CallbackQueue callbacks, AtomicReference<List<CompletionStage<?>>> origins) {
        this.callbacks = callbacks;
        this.origins = origins;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new CallbackFuture<>(callbacks, origins);
    }

    @Override
    public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> function) {
        return thenApplyAsync(function, defaultExecutor());
    }

    @Override
    public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> function, Executor executor) {
        return isolated
                ? super.thenApplyAsync(function, executor)
                : createIsolatedCopy().thenApplyAsync(function, executor);
    }

    @Override
    public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> action) {
        return thenAcceptAsync(action, defaultExecutor());
    }

    @Override
    public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> action, Executor executor) {
        return isolated
                ? super.thenAcceptAsync(action, executor)
                : createIsolatedCopy().thenAcceptAsync(action, executor);
    }

    @Override
    public CompletableFuture<Void> thenRunAsync(Runnable action) {
        return thenRunAsync(action, defaultExecutor());
    }

    @Override
    public CompletableFuture<Void> thenRunAsync(Runnable action, Executor executor) {
        return isolated
                ? super.thenRunAsync(action, executor)
                : createIsolatedCopy().thenRunAsync(action, executor);
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action) {
        return whenCompleteAsync(action, defaultExecutor());
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action, Executor executor) {
        return isolated
                ? super.whenCompleteAsync(action, executor)
                : createIsolatedCopy().whenCompleteAsync(action, executor);
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(BiFunction<? super T, Throwable, ? extends U> function) {
        return handleAsync(function, defaultExecutor());
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(
            BiFunction<? super T, Throwable, ? extends U> function, Executor executor) {
        return isolated
                ? super.handleAsync(function, executor)
                : createIsolatedCopy().handleAsync(function, executor);
    }

    @Override
    public <U> CompletableFuture<U> thenCompose(Function<? super T, ? extends CompletionStage<U>> function) {
        return this.<T, U>composeStage(function, tracked -> super.thenCompose(tracked));
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(Function<? super T, ? extends CompletionStage<U>> function) {
        return this.<T, U>composeStage(function, tracked -> super.thenComposeAsync(tracked));
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(
            Function<? super T, ? extends CompletionStage<U>> function, Executor executor) {
        return this.<T, U>composeStage(function, tracked -> super.thenComposeAsync(tracked, executor));
    }

    @Override
    public CompletableFuture<T> exceptionallyCompose(Function<Throwable, ? extends CompletionStage<T>> function) {
        return this.<Throwable, T>composeStage(function, tracked -> super.exceptionallyCompose(tracked));
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(Function<Throwable, ? extends CompletionStage<T>> function) {
        return this.<Throwable, T>composeStage(function, tracked -> super.exceptionallyComposeAsync(tracked));
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(
            Function<Throwable, ? extends CompletionStage<T>> function, Executor executor) {
        return this.<Throwable, T>composeStage(function, tracked -> super.exceptionallyComposeAsync(tracked, executor));
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombine(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> function) {
        return trackBoth(super.thenCombine(other, function), other);
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombineAsync(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> function) {
        return trackBoth(super.thenCombineAsync(other, function), other);
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombineAsync(
            CompletionStage<? extends U> other,
            BiFunction<? super T, ? super U, ? extends V> function,
            Executor executor) {
        return trackBoth(super.thenCombineAsync(other, function, executor), other);
    }

    @Override
    public <U> CompletableFuture<Void> thenAcceptBoth(
            CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
        return trackBoth(super.thenAcceptBoth(other, action), other);
    }

    @Override
    public <U> CompletableFuture<Void> thenAcceptBothAsync(
            CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
        return trackBoth(super.thenAcceptBothAsync(other, action), other);
    }

    @Override
    public <U> CompletableFuture<Void> thenAcceptBothAsync(
            CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action, Executor executor) {
        return trackBoth(super.thenAcceptBothAsync(other, action, executor), other);
    }

    @Override
    public CompletableFuture<Void> runAfterBoth(CompletionStage<?> other, Runnable action) {
        return trackBoth(super.runAfterBoth(other, action), other);
    }

    @Override
    public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable action) {
        return trackBoth(super.runAfterBothAsync(other, action), other);
    }

    @Override
    public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable action, Executor executor) {
        return trackBoth(super.runAfterBothAsync(other, action, executor), other);
    }

    @Override
    public T join() {
        boolean interrupted = false;
        try {
            while (true) {
                try {
                    awaitIfOnCallbackThread();
                    createSignal().join();
                    return super.join();
                } catch (InterruptedException interrupt) {
                    interrupted = true;
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        awaitIfOnCallbackThread();
        createSignal().get();
        return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        if (!isDone()) {
            TimedWait wait = timedWait;
            int dependentCount = getNumberOfDependents();
            if (wait == null || wait.dependentCount() != dependentCount) {
                wait = new TimedWait(createSignal(), dependentCount + 1);
                timedWait = wait;
            }
            try {
                wait.signal().get(timeout, unit);
            } catch (TimeoutException expired) {
                if (!isDone()) {
                    throw expired;
                }
            }
        }
        return super.get();
    }

    /** Returns a future that succeeds when this one is done. The dependent action never runs, so it cannot run the others. */
    private CompletableFuture<Void> createSignal() {
        var signal = new CompletableFuture<Void>();
        var unused = super.whenCompleteAsync((value, failure) -> {}, action -> signal.complete(null));
        return signal;
    }

    /** Unlike {@link #copy}, does not wrap a failure. */
    private CallbackFuture<T> createIsolatedCopy() {
        var copy = new CallbackFuture<T>(callbacks, origins);
        copy.isolated = true;
        var unused = handle(
                (value, failure) -> failure == null ? copy.complete(value) : copy.completeExceptionally(failure));
        return copy;
    }

    /** Returns the stage that {@code composer} creates, which waits for this future and then for the result of {@code function}. */
    private <I, U> CompletableFuture<U> composeStage(
            Function<? super I, ? extends CompletionStage<U>> function,
            Function<Function<I, CompletionStage<U>>, CompletableFuture<U>> composer) {
        var awaited = new AtomicReference<List<CompletionStage<?>>>(List.of(this));
        CompletableFuture<U> composed = composer.apply(input -> {
            CompletionStage<U> next = function.apply(input);
            awaited.set(List.of(next));
            return next;
        });
        return trackOrigins(composed, awaited);
    }

    private <U> CompletableFuture<U> trackBoth(CompletableFuture<U> stage, CompletionStage<?> other) {
        return trackOrigins(stage, new AtomicReference<>(List.of(this, other)));
    }

    private static <U> CompletableFuture<U> trackOrigins(
            CompletableFuture<U> stage, AtomicReference<List<CompletionStage<?>>> awaited) {
        ((CallbackFuture<U>) stage).origins = awaited;
        // A long chain of stages must not retain its completed ones.
        var unused = stage.whenComplete((value, failure) -> awaited.set(List.of()));
        return stage;
    }

    private void awaitIfOnCallbackThread() throws InterruptedException {
        if (isDone() || !callbacks.isCallbackThread()) {
            return;
        }
        var completion = new CountDownLatch(1);
        var unused = whenComplete((value, failure) -> completion.countDown());
        do {
            checkState(
                    !awaitsCallbackThread(),
                    "a callback that waits for a future of the same client would deadlock; use thenCompose");
        } while (!completion.await(DEADLOCK_CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS) && !isDone());
    }

    private boolean awaitsCallbackThread() {
        Set<CallbackFuture<?>> visited = new HashSet<>();
        Deque<CompletionStage<?>> pending = new ArrayDeque<>(List.of(this));
        while (!pending.isEmpty()) {
            if (pending.remove() instanceof CallbackFuture<?> current && !current.isDone() && visited.add(current)) {
                List<CompletionStage<?>> awaited = requireNonNull(current.origins.get());
                if (awaited.contains(current) && current.callbacks.equals(callbacks)) {
                    return true;
                }
                pending.addAll(awaited);
            }
        }
        return false;
    }
}
