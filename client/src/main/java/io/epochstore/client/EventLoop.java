package io.epochstore.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The thread that owns all routing and retry state and never blocks, with its clock and random source. Thread-safe. */
final class EventLoop implements Executor {
    private final NodeTransport transport;
    private final Consumer<Throwable> failureHandler;
    private final CallbackQueue callbacks;
    private final BackgroundQueue backgroundTasks;

    /** Set while a task runs. A thread compares it only with itself, so a stale value is harmless. */
    private @Nullable Thread loopThread;

    /** {@code failureHandler} runs on the loop with each exception that escapes a task. */
    EventLoop(NodeTransport transport, Duration requestTimeout, Consumer<Throwable> failureHandler) {
        this.transport = transport;
        this.failureHandler = failureHandler;
        this.callbacks = new CallbackQueue(this, transport::executeCallback, requestTimeout);
        this.backgroundTasks = new BackgroundQueue(this, transport::nanoTime);
    }

    CallbackQueue getCallbacks() {
        return callbacks;
    }

    long nanoTime() {
        return transport.nanoTime();
    }

    Duration getTimeSince(long startNanos) {
        return Duration.ofNanos(nanoTime() - startNanos);
    }

    RandomGenerator getRandom() {
        return transport.getRandom();
    }

    /** Returns a random token that identifies the attempts of one request. The protocol reserves 0. */
    long createToken() {
        return getRandom().nextLong() | Long.MIN_VALUE;
    }

    /** Returns a random UUID of version 4. */
    UUID createUuid() {
        long versionedBits = (getRandom().nextLong() & ~0xF000L) | 0x4000L;
        return new UUID(versionedBits, (getRandom().nextLong() >>> 2) | Long.MIN_VALUE);
    }

    @Override
    public void execute(Runnable task) {
        transport.execute(() -> runTask(task));
    }

    /** Runs a task of a read or a subscription. Those of {@link #execute} may overtake it. */
    void executeInBackground(Runnable task) {
        backgroundTasks.execute(() -> runGuarded(task));
    }

    @CanIgnoreReturnValue
    NodeTransport.Timer schedule(Duration delay, Runnable task) {
        return transport.schedule(delay, () -> runTask(task));
    }

    /** Returns whether the caller is a loop task, as a listener is whose executor runs it on the submitting thread. */
    boolean isLoopThread() {
        return Thread.currentThread().equals(loopThread);
    }

    /** Blocks until {@code future} completes. A callback may wait only for a future that the loop completes. */
    void awaitCompletion(CompletableFuture<?> future) throws InterruptedException {
        if (future.isDone()) {
            return;
        }
        checkState(!isLoopThread(), "a blocking call on the client's event loop would deadlock");
        transport.awaitCompletion(future);
    }

    /** Waits for {@code future} and throws its failure unwrapped. An interrupt stays set and aborts the wait. */
    @CanIgnoreReturnValue
    <T> T awaitResult(CompletableFuture<T> future) {
        try {
            awaitCompletion(future);
            return future.join();
        } catch (InterruptedException interrupt) {
            throw restoreInterrupt();
        } catch (CompletionException failure) {
            Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
            throw failure;
        }
    }

    /** Sets the caller's interrupt status again, and returns the exception that ends its wait. */
    static UnavailableException restoreInterrupt() {
        Thread.currentThread().interrupt();
        return new UnavailableException("interrupted while waiting for a response");
    }

    private void runTask(Runnable task) {
        loopThread = Thread.currentThread();
        try {
            runGuarded(task);
        } finally {
            loopThread = null;
            callbacks.dispatchBatch();
        }
    }

    private void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (Throwable failure) {
            failureHandler.accept(failure);
        }
    }
}
