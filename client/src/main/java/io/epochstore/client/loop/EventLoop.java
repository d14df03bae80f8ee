package io.epochstore.client.loop;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The thread that owns all routing and retry state and never blocks, with its clock and random source. Thread-safe. */
public final class EventLoop implements Executor {
    private final LoopHost transport;
    private final Consumer<Throwable> failureHandler;
    private final CallbackQueue callbacks;
    private final BackgroundQueue backgroundTasks;

    /** Set while a task runs. A thread compares it only with itself, so a stale value is harmless. */
    private @Nullable Thread loopThread;

    /** {@code failureHandler} runs on the loop with each exception that escapes a task. */
    public EventLoop(LoopHost transport, Duration requestTimeout, Consumer<Throwable> failureHandler) {
        this.transport = transport;
        this.failureHandler = failureHandler;
        this.callbacks = new CallbackQueue(this, transport::executeCallback, requestTimeout);
        this.backgroundTasks = new BackgroundQueue(this, transport::nanoTime);
    }

    public CallbackQueue getCallbacks() {
        return callbacks;
    }

    public long nanoTime() {
        return transport.nanoTime();
    }

    public Duration getTimeSince(long startNanos) {
        return Duration.ofNanos(nanoTime() - startNanos);
    }

    public RandomGenerator getRandom() {
        return transport.getRandom();
    }

    /** Returns a random token that identifies the attempts of one request. The protocol reserves 0. */
    public long createToken() {
        return getRandom().nextLong() | Long.MIN_VALUE;
    }

    /** Returns a random UUID of version 4. */
    public UUID createUuid() {
        long versionedBits = (getRandom().nextLong() & ~0xF000L) | 0x4000L;
        return new UUID(versionedBits, (getRandom().nextLong() >>> 2) | Long.MIN_VALUE);
    }

    @Override
    public void execute(Runnable task) {
        transport.execute(() -> runTask(task));
    }

    /** Runs a task of a read or a subscription. Those of {@link #execute} may overtake it. */
    public void executeInBackground(Runnable task) {
        backgroundTasks.execute(() -> runGuarded(task));
    }

    @CanIgnoreReturnValue
    public ScheduledTask schedule(Duration delay, Runnable task) {
        return transport.schedule(delay, () -> runTask(task));
    }

    /** Returns whether the caller is a loop task, as a listener is whose executor runs it on the submitting thread. */
    public boolean isLoopThread() {
        return Thread.currentThread().equals(loopThread);
    }

    /** Blocks until {@code future} completes. A callback may wait only for a future that the loop completes. */
    public void awaitCompletion(CompletableFuture<?> future) throws InterruptedException {
        if (future.isDone()) {
            return;
        }
        checkState(!isLoopThread(), "a blocking call on the client's event loop would deadlock");
        transport.awaitCompletion(future);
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
