package io.epochstore.client;

import static com.google.common.base.Preconditions.checkState;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A future that the callback thread completes, or a stage that depends on one. A callback that waited for it without a
 * timeout would stop every result of the client permanently, so it gets an {@link IllegalStateException} instead.
 */
final class CallbackFuture<T> extends CompletableFuture<T> {
    private final CallbackQueue callbacks;

    /**
     * The future that this one waits for, or null if none of the client's. It is this future itself if the callback thread
     * completes it. Dependent stages share the reference.
     */
    private volatile AtomicReference<@Nullable CallbackFuture<?>> origin;

    CallbackFuture(CallbackQueue callbacks) {
        this.callbacks = callbacks;
        this.origin = new AtomicReference<>(this);
    }

    private CallbackFuture(CallbackQueue callbacks, AtomicReference<@Nullable CallbackFuture<?>> origin) {
        this.callbacks = callbacks;
        this.origin = origin;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new CallbackFuture<>(callbacks, origin);
    }

    @Override
    public <U> CompletableFuture<U> thenCompose(Function<? super T, ? extends CompletionStage<U>> function) {
        var awaited = new AtomicReference<@Nullable CallbackFuture<?>>(this);
        var composed = (CallbackFuture<U>) super.<U>thenCompose(value -> {
            CompletionStage<U> next = function.apply(value);
            awaited.set(next instanceof CallbackFuture<U> future ? future : null);
            return next;
        });
        composed.origin = awaited;
        // A long chain of stages must not retain its completed ones.
        var unused = composed.whenComplete((value, failure) -> awaited.set(null));
        return composed;
    }

    @Override
    public T join() {
        checkNoDeadlock();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        checkNoDeadlock();
        return super.get();
    }

    private void checkNoDeadlock() {
        checkState(
                !callbacks.isCallbackThread() || !awaitsCallbackThread(),
                "a callback that waits for a future of the same client would deadlock; use thenCompose");
    }

    private boolean awaitsCallbackThread() {
        CallbackFuture<?> current = this;
        while (current != null && !current.isDone()) {
            CallbackFuture<?> awaited = current.origin.get();
            if (current.equals(awaited)) {
                return current.callbacks.equals(callbacks);
            }
            current = awaited;
        }
        return false;
    }
}
