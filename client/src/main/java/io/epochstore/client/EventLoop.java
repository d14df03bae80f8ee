package io.epochstore.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two threads of a client: the event loop, which owns all routing and retry state and never blocks, and the
 * callback thread, which runs application code.
 */
final class EventLoop implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);

    private final NodeTransport transport;
    private List<Runnable> queuedCallbacks = new ArrayList<>();
    private volatile @Nullable Thread callbackThread;
    private final List<Runnable> callbackProgressListeners = new ArrayList<>();
    private volatile boolean callbackThreadBlocked;

    EventLoop(NodeTransport transport) {
        this.transport = transport;
    }

    long nanoTime() {
        return transport.nanoTime();
    }

    RandomGenerator getRandom() {
        return transport.getRandom();
    }

    /** Returns a random token that identifies the attempts of one request. The protocol reserves 0. */
    long createToken() {
        return getRandom().nextLong() | Long.MIN_VALUE;
    }

    /** Runs {@code task} on the loop. Thread-safe. */
    @Override
    public void execute(Runnable task) {
        transport.execute(() -> runLoopTask(task));
    }

    /** Runs {@code task} on the loop after {@code delay}. Thread-safe. */
    @CanIgnoreReturnValue
    NodeTransport.Timer schedule(Duration delay, Runnable task) {
        return transport.schedule(delay, () -> runLoopTask(task));
    }

    /** Runs {@code callback} on the callback thread, in one batch with the others of this loop task. Loop only. */
    void queueCallback(Runnable callback) {
        queuedCallbacks.add(callback);
    }

    /** Returns a future that repeats {@code source}, which completes on the loop, on the callback thread. */
    <T> CompletableFuture<T> toCallbackFuture(CompletableFuture<T> source) {
        return source.whenCompleteAsync((value, failure) -> {}, callback -> executeCallbacks(List.of(callback)));
    }

    boolean isCallbackThread() {
        return Thread.currentThread().equals(callbackThread);
    }

    /** Returns whether a callback waits in {@link #waitForAppends}. */
    boolean isCallbackThreadBlocked() {
        return callbackThreadBlocked;
    }

    /** Runs {@code listener} on the loop once, when the callback thread has made progress or blocks. Loop only. */
    void addCallbackProgressListener(Runnable listener) {
        if (callbackProgressListeners.isEmpty()) {
            queueCallback(() -> execute(this::notifyCallbackProgress));
        }
        callbackProgressListeners.add(listener);
    }

    /** Runs {@code wait}, which ends when appends are acknowledged, on the calling thread. Thread-safe. */
    void waitForAppends(BlockingAction wait) throws InterruptedException {
        if (!isCallbackThread()) {
            wait.run();
            return;
        }
        callbackThreadBlocked = true;
        execute(this::notifyCallbackProgress);
        try {
            wait.run();
        } finally {
            callbackThreadBlocked = false;
        }
    }

    private void notifyCallbackProgress() {
        List<Runnable> listeners = List.copyOf(callbackProgressListeners);
        callbackProgressListeners.clear();
        listeners.forEach(Runnable::run);
    }

    private void runLoopTask(Runnable task) {
        runLogged(task);
        if (!queuedCallbacks.isEmpty()) {
            List<Runnable> batch = queuedCallbacks;
            queuedCallbacks = new ArrayList<>();
            executeCallbacks(batch);
        }
    }

    private static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            LOG.error("Uncaught exception in a client task", failure);
        }
    }

    private void executeCallbacks(List<Runnable> batch) {
        transport.executeCallback(() -> {
            callbackThread = Thread.currentThread();
            batch.forEach(EventLoop::runLogged);
            callbackThread = null;
        });
    }

    interface BlockingAction {
        void run() throws InterruptedException;
    }
}
