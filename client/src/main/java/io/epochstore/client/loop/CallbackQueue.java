package io.epochstore.client.loop;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers results on the callback thread, which runs application code. The application can complete or cancel any future
 * that it holds, so the client only ever completes such a future, and never reads it.
 */
public final class CallbackQueue {
    private static final Logger LOG = LoggerFactory.getLogger(CallbackQueue.class);

    private final EventLoop loop;
    private final Executor executor;
    private final BackgroundQueue backgroundCallbacks;
    private final CallbackDeadlockDetector deadlockDetector;

    /** One private future for each result of {@link #toCallbackFuture} whose dependent actions have yet to run. */
    private final Set<CompletableFuture<Void>> pendingDeliveries = ConcurrentHashMap.newKeySet();

    private final List<Runnable> progressListeners = new ArrayList<>();
    private List<Runnable> batch = new ArrayList<>();

    /** Set while a callback runs. A thread compares it only with itself, so a stale value is harmless. */
    private @Nullable Thread callbackThread;

    private volatile boolean waitingForAppends;

    public CallbackQueue(EventLoop loop, Executor executor, Duration requestTimeout) {
        this.loop = loop;
        this.executor = executor;
        this.backgroundCallbacks = new BackgroundQueue(executor, loop::nanoTime);
        this.deadlockDetector = new CallbackDeadlockDetector(loop, requestTimeout, this::notifyProgress);
    }

    /** Runs {@code callback} on the callback thread, in one batch with the others of this loop task. Loop only. */
    public void queueCallback(Runnable callback) {
        batch.add(callback);
    }

    /** Queues a {@code delivery} that completes {@code future} with {@code outcome}. Loop only. */
    public <T> void queueResult(CallbackFuture<T> future, CompletableFuture<T> outcome, Runnable delivery) {
        deadlockDetector.addPendingResult(future, outcome);
        queueCallback(delivery);
    }

    /** Runs the callback of a read or a subscription. Other callbacks may overtake it. */
    public void executeInBackground(Runnable callback) {
        backgroundCallbacks.execute(() -> runCallback(callback));
    }

    /** Passes the callbacks of the current loop task to the callback thread. Loop only. */
    void dispatchBatch() {
        if (!batch.isEmpty()) {
            List<Runnable> dispatched = batch;
            batch = new ArrayList<>();
            executor.execute(() -> dispatched.forEach(this::runCallback));
        }
    }

    /** Returns a future for the application that repeats the result of {@code source} on the callback thread. Convert the result before this call: a stage of the returned future cannot complete while a callback waits for it. */
    public <T> CompletableFuture<T> toCallbackFuture(CompletableFuture<T> source) {
        return repeatResult(source, executor);
    }

    /** Does what {@link #toCallbackFuture} does, for the result of a read. */
    public <T> CompletableFuture<T> toBackgroundFuture(CompletableFuture<T> source) {
        return repeatResult(source, backgroundCallbacks);
    }

    @SuppressWarnings("UndefinedEquals") // A CompletableFuture is compared by identity, as intended.
    private <T> CompletableFuture<T> repeatResult(CompletableFuture<T> source, Executor callbackExecutor) {
        var result = new CallbackFuture<T>(this);
        // As in a dependent stage, callbacks get a failure as the cause of a CompletionException.
        CompletableFuture<T> outcome = source.copy();
        var delivery = new CompletableFuture<Void>();
        pendingDeliveries.add(delivery);
        Runnable callback = () -> {
            result.deliverOutcome(outcome);
            pendingDeliveries.remove(delivery);
            delivery.complete(null);
        };
        var unused = outcome.whenComplete((value, failure) -> {
            deadlockDetector.addPendingResult(result, outcome);
            callbackExecutor.execute(() -> runCallback(callback));
        });
        return result;
    }

    public boolean isCallbackThread() {
        return Thread.currentThread().equals(callbackThread);
    }

    /** Returns whether a callback is blocked in {@link #awaitAppends}, or needs a lock of a thread that is. Loop only. */
    public boolean isWaitingForAppends() {
        return waitingForAppends || deadlockDetector.isDeadlocked();
    }

    /** Runs {@code listener} on the loop once, when the callback thread has made progress or blocks. Loop only. */
    public void addProgressListener(Runnable listener) {
        if (progressListeners.isEmpty()) {
            queueCallback(() -> loop.execute(this::notifyProgress));
        }
        progressListeners.add(listener);
    }

    /** Blocks until {@code future} completes, which requires the acknowledgement of appends. */
    public void awaitAppends(CompletableFuture<?> future) throws InterruptedException {
        if (!isCallbackThread()) {
            deadlockDetector.awaitCompletion(future);
            return;
        }
        waitingForAppends = true;
        loop.execute(this::notifyProgress);
        try {
            loop.awaitCompletion(future);
        } finally {
            waitingForAppends = false;
        }
    }

    /** Blocks until the callback thread completes {@code future}. See {@link CallbackDeadlockDetector#awaitUnlessDeadlocked}. */
    public void awaitUnlessDeadlocked(CompletableFuture<?> future) throws InterruptedException {
        deadlockDetector.awaitUnlessDeadlocked(future);
    }

    /**
     * Blocks until the callbacks of all earlier requests have run, one needs a lock of the caller, or {@code timeout} elapses.
     * Returns at once on the client's own threads.
     */
    public void awaitCallbacks(Duration timeout) throws InterruptedException {
        if (isCallbackThread() || loop.isLoopThread()) {
            return;
        }
        var queueEnd = new CompletableFuture<Void>();
        // Each thread has two queues, and this passes through all four.
        loop.execute(() -> loop.executeInBackground(
                () -> queueCallback(() -> executeInBackground(() -> queueEnd.complete(null)))));
        CompletableFuture<Void> waitEnd = CompletableFuture.allOf(
                queueEnd, CompletableFuture.allOf(pendingDeliveries.toArray(CompletableFuture<?>[]::new)));
        ScheduledTask timer = loop.schedule(timeout, () -> {
            LOG.warn("The client closes although a callback has not returned within {} ms", timeout.toMillis());
            waitEnd.complete(null);
        });
        try {
            awaitUnlessDeadlocked(waitEnd);
        } finally {
            timer.cancel();
        }
    }

    private void notifyProgress() {
        List<Runnable> listeners = List.copyOf(progressListeners);
        progressListeners.clear();
        listeners.forEach(Runnable::run);
    }

    private void runCallback(Runnable callback) {
        callbackThread = Thread.currentThread();
        deadlockDetector.recordCallbackStart();
        try {
            callback.run();
        } catch (Throwable failure) {
            LOG.error("Uncaught exception in a client callback", failure);
        }
        // An interrupt status that one callback leaves set would abort a blocking call of the next.
        boolean unused = Thread.interrupted();
        deadlockDetector.recordCallbackEnd();
        callbackThread = null;
    }
}
