package io.epochstore.client.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a callback waits for a thread that is itself blocked in the client. The JVM reports the owner of a monitor or an
 * exclusive lock. Any other wait, such as for a semaphore, is indistinguishable from a slow callback, and needs a timeout.
 * It also detects that a callback waits for a future, which may be one of the {@link PendingResults}.
 * The checks run on the event loop, and only while a thread is blocked or a result is pending.
 */
final class CallbackDeadlockDetector {
    private static final Logger LOG = LoggerFactory.getLogger(CallbackDeadlockDetector.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
    private static final int CHECKS_PER_FUTURE_WAIT = 5;
    private static final boolean LOCK_OWNERS_AVAILABLE =
            ModuleLayer.boot().findModule("java.management").isPresent();

    private final EventLoop loop;
    private final Duration requestTimeout;
    private final Runnable deadlockListener;
    private final PendingResults pendingResults = new PendingResults();
    private final Map<Long, Waiter> waitersByThreadId = new ConcurrentHashMap<>();
    private final AtomicBoolean checkScheduled = new AtomicBoolean();

    /** The serial number of the running callback, or 0. It publishes {@link #callbackThread}. */
    private final AtomicLong runningSerial = new AtomicLong();

    // Written by the callback thread.
    private long callbackCount;
    private Thread callbackThread = Thread.currentThread();

    // Confined to the event loop.
    private long checkedSerial;
    private boolean deadlocked;

    /** Counts checks rather than time, so that a pause of the process is not attributed to a callback. */
    private long stalledCheckCount;

    CallbackDeadlockDetector(EventLoop loop, Duration requestTimeout, Runnable deadlockListener) {
        this.requestTimeout = requestTimeout;
        this.loop = loop;
        this.deadlockListener = deadlockListener;
    }

    /** Records that the callback thread will complete {@code future} with {@code outcome}, which is done. */
    <T> void addPendingResult(CallbackFuture<T> future, CompletableFuture<T> outcome) {
        pendingResults.addResult(future, outcome);
        scheduleCheck();
    }

    void recordCallbackStart() {
        callbackThread = Thread.currentThread();
        runningSerial.setRelease(++callbackCount);
    }

    void recordCallbackEnd() {
        runningSerial.setRelease(0);
    }

    /** Returns whether the running callback needs a lock of a thread in {@link #awaitCompletion}. Loop only. */
    boolean isDeadlocked() {
        return deadlocked && runningSerial.get() == checkedSerial;
    }

    /** Blocks until {@code future} completes. The deadlock listener must ensure that it does so without the callback thread. */
    void awaitCompletion(CompletableFuture<?> future) throws InterruptedException {
        awaitCompletion(future, new Waiter(new CompletableFuture<>(), /* expires= */ false));
    }

    private void awaitCompletion(CompletableFuture<?> future, Waiter waiter) throws InterruptedException {
        if (future.isDone()) {
            return;
        }
        long threadId = Thread.currentThread().getId();
        waitersByThreadId.put(threadId, waiter);
        try {
            scheduleCheck();
            loop.awaitCompletion(future);
        } finally {
            waitersByThreadId.remove(threadId);
        }
    }

    /** Blocks until {@code future} completes, a callback needs a lock of the caller, or one has run for the request timeout. */
    void awaitUnlessDeadlocked(CompletableFuture<?> future) throws InterruptedException {
        var waiter = new Waiter(new CompletableFuture<>(), /* expires= */ true);
        awaitCompletion(CompletableFuture.anyOf(future, waiter.deadlock()), waiter);
    }

    private void scheduleCheck() {
        if (!checkScheduled.get() && checkScheduled.compareAndSet(false, true)) {
            loop.schedule(CHECK_INTERVAL, this::checkCallback);
        }
    }

    private void checkCallback() {
        checkScheduled.set(false);
        // isEmpty is only an estimate during concurrent updates.
        boolean hasWaiters = waitersByThreadId.values().iterator().hasNext();
        if (pendingResults.removeDelivered() || hasWaiters) {
            scheduleCheck();
        }
        long serial = runningSerial.get();
        stalledCheckCount = serial != 0 && serial == checkedSerial ? stalledCheckCount + 1 : 0;
        checkedSerial = serial;
        deadlocked = false;
        if (stalledCheckCount == 0) {
            return;
        }
        Duration callbackDuration = CHECK_INTERVAL.multipliedBy(stalledCheckCount);
        if (hasWaiters) {
            releaseLockOwner();
            expireWaiters(callbackDuration);
        }
        if (stalledCheckCount % CHECKS_PER_FUTURE_WAIT == 0 && PendingResults.isAwaitingFuture(callbackThread)) {
            if (callbackDuration.compareTo(requestTimeout) >= 0) {
                pendingResults.expireStages(callbackDuration);
            }
            pendingResults.completeEarly();
        }
    }

    private void releaseLockOwner() {
        for (long ownerId : findLockOwnerIds()) {
            Waiter waiter = waitersByThreadId.get(ownerId);
            // The owner may have released its lock between the first search and the start of its wait.
            if (waiter != null && findLockOwnerIds().contains(ownerId)) {
                deadlocked = true;
                waiter.deadlock().complete(null);
                deadlockListener.run();
            }
        }
    }

    private void expireWaiters(Duration callbackDuration) {
        for (Waiter waiter : waitersByThreadId.values()) {
            if (waiter.expires()
                    && callbackDuration.compareTo(requestTimeout) >= 0
                    && waiter.deadlock().complete(null)) {
                LOG.warn(
                        "flush or close returns although a callback has not returned within {} ms",
                        requestTimeout.toMillis());
            }
        }
    }

    /** Returns the threads whose locks the callback thread waits for without a timeout, directly or transitively. */
    private Set<Long> findLockOwnerIds() {
        Set<Long> ownerIds = new HashSet<>();
        long ownerId = LOCK_OWNERS_AVAILABLE ? findLockOwnerId(callbackThread.getId()) : -1;
        while (ownerId > 0 && ownerIds.add(ownerId)) {
            ownerId = findLockOwnerId(ownerId);
        }
        return ownerIds;
    }

    private static long findLockOwnerId(long threadId) {
        ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(threadId);
        return info == null || info.getThreadState() == Thread.State.TIMED_WAITING ? -1 : info.getLockOwnerId();
    }

    private record Waiter(CompletableFuture<Void> deadlock, boolean expires) {}
}
