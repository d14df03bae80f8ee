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
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A future that the callback thread completes, or a stage that depends on one. A callback that waited for it without a
 * timeout would stop every result of the client permanently, so it gets an {@link IllegalStateException} instead.
 *
 * <p>In a plain future, any thread that waits for it, completes it, adds a stage or runs an asynchronous one may also run its
 * remaining dependent actions. Those belong to the callback thread, so each stage depends on its own {@link StageSource}. A stage
 * that waits for either of two futures has none, since a future that never completes would accumulate them.
 */
final class CallbackFuture<T> extends StageInterceptingFuture<T> {
    /** A function on another executor can return a future of the client after a callback has begun to wait. */
    private static final Duration DEADLOCK_CHECK_INTERVAL = Duration.ofMillis(50);

    private final CallbackQueue callbacks;

    /**
     * The stages that this one waits for. It is this future itself if the callback thread completes it. Dependent stages share
     * the reference.
     */
    private final AtomicReference<List<CompletionStage<?>>> origins;

    /** Shared, so that polling does not accumulate dependent actions, until another action is added that would run before it. */
    private volatile @Nullable TimedWait timedWait;

    private record TimedWait(CompletableFuture<Void> signal, int dependentCount) {}

    /** The private stage whose result this future repeats. */
    private final @Nullable CompletableFuture<T> privateStage;

    /** The top of the stack of sources that wait for this future. */
    private final AtomicReference<@Nullable StageSource> newestSource = new AtomicReference<>();

    /** Whether another thread that gets the dependent action of a source must leave it to the callback thread. */
    private volatile boolean reserved;

    CallbackFuture(CallbackQueue callbacks) {
        this.callbacks = callbacks;
        this.origins = new AtomicReference<>(List.of(this));
        this.privateStage = null;
    }

    private CallbackFuture(
            CallbackQueue callbacks,
            AtomicReference<List<CompletionStage<?>>> origins,
            CompletableFuture<T> privateStage) {
        this.callbacks = callbacks;
        this.origins = origins;
        this.privateStage = privateStage;
    }

    @Override
    public boolean complete(@Nullable T value) {
        return completeOnce(() -> super.complete(value));
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
        requireNonNull(failure);
        return completeOnce(() -> super.completeExceptionally(failure));
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
        return completeOnce(() -> super.cancel(mayInterruptIfRunning)) || isCancelled();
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

    @Override
    <U> CompletableFuture<U> addStage(Function<CompletableFuture<T>, CompletableFuture<U>> factory) {
        return publishStage(factory.apply(createSource()));
    }

    @Override
    <I, U> CompletableFuture<U> addComposedStage(
            Function<? super I, ? extends CompletionStage<U>> function,
            BiFunction<CompletableFuture<T>, Function<I, CompletionStage<U>>, CompletableFuture<U>> factory) {
        var awaited = new AtomicReference<List<CompletionStage<?>>>(List.of(this));
        CompletableFuture<U> composed = factory.apply(createSource(), input -> {
            CompletionStage<U> next = function.apply(input);
            awaited.set(List.of(next));
            return toSource(next);
        });
        return trackOrigins(composed, awaited);
    }

    @Override
    <U, V> CompletableFuture<V> addCombinedStage(
            CompletionStage<U> other,
            BiFunction<CompletableFuture<T>, CompletionStage<U>, CompletableFuture<V>> factory) {
        return trackOrigins(
                factory.apply(createSource(), toSource(other)), new AtomicReference<>(List.of(this, other)));
    }

    @Override
    <U> CompletableFuture<U> publishStage(CompletableFuture<U> stage) {
        return publishStage(stage, origins);
    }

    private <U> CallbackFuture<U> publishStage(
            CompletableFuture<U> stage, AtomicReference<List<CompletionStage<?>>> awaited) {
        var published = new CallbackFuture<>(callbacks, awaited, stage);
        CompletableFuture<CompletionStage<U>> selected = stage.handle((value, failure) -> {
            published.reserveSources();
            // A relay to a completed future would run its dependent actions.
            return published.isDone() ? new CompletableFuture<>() : stage;
        });
        relayResult(selected.thenCompose(Function.identity()), published);
        return published;
    }

    /** Unlike a dependent action that completes {@code target}, this does not recurse, so a long chain cannot overflow the stack. */
    private static <U> void relayResult(CompletableFuture<U> source, CompletableFuture<U> target) {
        var trigger = new CompletableFuture<Void>() {
            @Override
            @SuppressWarnings("unchecked") // The only stage of trigger has the type of target.
            public <V> CompletableFuture<V> newIncompleteFuture() {
                return (CompletableFuture<V>) target;
            }
        };
        trigger.complete(null);
        var unused = trigger.thenCompose(value -> source);
    }

    private <U> CompletableFuture<U> trackOrigins(
            CompletableFuture<U> stage, AtomicReference<List<CompletionStage<?>>> awaited) {
        CallbackFuture<U> published = publishStage(stage, awaited);
        // A long chain of stages must not retain its completed ones.
        var unused = published.runOnAnyThread((value, failure) -> awaited.set(List.of()));
        return published;
    }

    private boolean completeOnce(BooleanSupplier completion) {
        if (isDone()) {
            return false;
        }
        reserveSources();
        if (privateStage != null) {
            // As in a plain future, the function of a stage that is already done does not run.
            var unused = runOnAnyThread(
                    (value, failure) -> requireNonNull(privateStage).complete(null));
        }
        return completion.getAsBoolean();
    }

    private static <U> CompletionStage<U> toSource(CompletionStage<U> stage) {
        return stage instanceof CallbackFuture<U> future ? future.createSource() : stage;
    }

    private CompletableFuture<T> createSource() {
        var source = new StageSource();
        source.actionStage = runOnAnyThread((value, failure) -> source.passResult(failure));
        if (!isDone()) {
            do {
                source.older = newestSource.get();
            } while (!newestSource.compareAndSet(source.older, source));
        }
        if (isDone()) {
            source.completeDirectly();
        }
        return source.future;
    }

    /** The thread that completes this future calls this first. */
    private void reserveSources() {
        if (!isDone() && callbacks.isCallbackThread()) {
            reserved = true;
            callbacks.addReservedFuture(this);
        }
    }

    /** Runs the stages that have not run yet. This future must be done. */
    void completeSources() {
        for (StageSource source = newestSource.getAndSet(null); source != null; source = source.older) {
            source.completeDirectly();
        }
    }

    private void awaitIfOnCallbackThread() throws InterruptedException {
        if (isDone() || !callbacks.isCallbackThread()) {
            return;
        }
        var completion = new CountDownLatch(1);
        var unused = runOnAnyThread((value, failure) -> completion.countDown());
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

    /** Passes the result of this future to one stage. */
    private final class StageSource {
        private final CompletableFuture<T> future = new CompletableFuture<>();

        /** The stage of {@link #passResult}. While it is null, {@link #createSource} passes the result itself. */
        private volatile @Nullable CompletableFuture<T> actionStage;

        private @Nullable StageSource older;

        /** Links {@link #future} only now, since a thread that follows a link to a completed future runs its dependent actions. */
        void passResult(@Nullable Throwable failure) {
            CompletableFuture<T> stage = actionStage;
            if (stage == null || (reserved && !callbacks.isCallbackThread())) {
                return;
            }
            if (failure == null || failure instanceof CompletionException) {
                relayResult(stage, future);
            } else {
                // A relay would wrap this failure.
                completeDirectly();
            }
        }

        void completeDirectly() {
            if (!future.isDone()) {
                var unused = runOnAnyThread((value, failure) -> {
                    if (failure == null) {
                        future.complete(value);
                    } else {
                        future.completeExceptionally(failure);
                    }
                });
            }
        }
    }
}
