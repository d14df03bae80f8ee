package io.epochstore.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two threads of a client: the event loop, which owns all routing and retry state and never blocks, and the
 * callback thread, which runs application code.
 *
 * <p>The threads exit when idle and are never shut down. A request that races with the closing of the client therefore
 * still reaches the loop and fails there, instead of being dropped.
 */
final class EventLoop implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 2;

    private final ScheduledThreadPoolExecutor loop;
    private final ThreadPoolExecutor callbackExecutor;
    private List<Runnable> queuedCallbacks = new ArrayList<>();
    private volatile @Nullable Thread callbackThread;
    private final List<Runnable> callbackProgressListeners = new ArrayList<>();
    private volatile boolean callbackThreadBlocked;

    EventLoop() {
        loop = new ScheduledThreadPoolExecutor(1, task -> createDaemonThread(task, "epochstore-client-loop"));
        loop.setRemoveOnCancelPolicy(true);
        loop.setKeepAliveTime(IDLE_THREAD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        loop.allowCoreThreadTimeOut(true);
        callbackExecutor = new ThreadPoolExecutor(
                1,
                1,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                this::createCallbackThread);
        callbackExecutor.allowCoreThreadTimeOut(true);
    }

    /** Runs {@code task} on the loop. Thread-safe. */
    @Override
    public void execute(Runnable task) {
        loop.execute(() -> runLoopTask(task));
    }

    /** Runs {@code task} on the loop after {@code delay}. Thread-safe. */
    @CanIgnoreReturnValue
    Timer schedule(Duration delay, Runnable task) {
        Future<?> scheduled =
                loop.schedule(() -> runLoopTask(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
        return () -> scheduled.cancel(false);
    }

    /** Runs {@code callback} on the callback thread, in one batch with the others of this loop task. Loop only. */
    void queueCallback(Runnable callback) {
        queuedCallbacks.add(callback);
    }

    /** Returns a future that repeats {@code source}, which completes on the loop, on the callback thread. */
    <T> CompletableFuture<T> toCallbackFuture(CompletableFuture<T> source) {
        return source.whenCompleteAsync((value, failure) -> {}, callbackExecutor);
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
            callbackExecutor.execute(() -> batch.forEach(EventLoop::runLogged));
        }
    }

    private static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            LOG.error("Uncaught exception in a client task", failure);
        }
    }

    private Thread createCallbackThread(Runnable task) {
        Thread thread = createDaemonThread(task, "epochstore-client-callback");
        callbackThread = thread;
        return thread;
    }

    private static Thread createDaemonThread(Runnable task, String name) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }

    /** A scheduled task. One that is cancelled on the loop does not run afterwards. */
    interface Timer {
        Timer NONE = () -> {};

        void cancel();
    }

    interface BlockingAction {
        void run() throws InterruptedException;
    }
}
