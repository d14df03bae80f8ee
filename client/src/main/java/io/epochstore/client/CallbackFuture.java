package io.epochstore.client;

import static com.google.common.base.Preconditions.checkState;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * A future that the callback thread completes, or a stage that depends on one. A callback that waited for it without a
 * timeout would stop every result of the client permanently, so it gets an {@link IllegalStateException} instead.
 */
final class CallbackFuture<T> extends CompletableFuture<T> {
    private final CallbackQueue callbacks;
    private final CompletableFuture<?> origin;

    CallbackFuture(CallbackQueue callbacks) {
        this.callbacks = callbacks;
        this.origin = this;
    }

    private CallbackFuture(CallbackQueue callbacks, CompletableFuture<?> origin) {
        this.callbacks = callbacks;
        this.origin = origin;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new CallbackFuture<>(callbacks, origin);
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
                isDone() || origin.isDone() || !callbacks.isCallbackThread(),
                "a callback that waits for a future of the same client would deadlock; use thenCompose");
    }
}
