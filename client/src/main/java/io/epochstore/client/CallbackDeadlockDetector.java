package io.epochstore.client;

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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a callback waits for a thread that is itself blocked in the client. The JVM reports the owner of a monitor or an
 * exclusive lock. Any other wait, such as for a semaphore, is indistinguishable from a slow callback, and needs a timeout.
 * The checks run on the event loop, and only while a thread is blocked.
 */
final class CallbackDeadlockDetector {
    private static final Logger LOG = LoggerFactory.getLogger(CallbackDeadlockDetector.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
    private static final boolean LOCK_OWNERS_AVAILABLE =
            ModuleLayer.boot().findModule("java.management").isPresent();

    private final EventLoop loop;
    private final Runnable deadlockListener;
    private final Map<Long, Waiter> waitersByThreadId = new ConcurrentHashMap<>();
    private final AtomicBoolean checkScheduled = new AtomicBoolean();

    /** The serial number of the running callback, or 0. It publishes {@link #callbackThreadId}. */
    private final AtomicLong runningSerial = new AtomicLong();

    // Written by the callback thread.
    private long callbackCount;
    private long callbackThreadId;

    // Confined to the event loop.
    private long checkedSerial;
    private boolean deadlocked;

    /** Counts checks rather than time, so that a pause of the process is not attributed to a callback. */
    private long stalledCheckCount;

    CallbackDeadlockDetector(EventLoop loop, Runnable deadlockListener) {
        this.loop = loop;
        this.deadlockListener = deadlockListener;
    }

    void recordCallbackStart() {
        callbackThreadId = Thread.currentThread().getId();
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
        awaitCompletion(future, new Waiter(new CompletableFuture<>(), null));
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

    /** Blocks until {@code future} completes, a callback needs a lock of the caller, or one has run for {@code callbackTimeout}. */
    void awaitUnlessDeadlocked(CompletableFuture<?> future, Duration callbackTimeout) throws InterruptedException {
        var waiter = new Waiter(new CompletableFuture<>(), callbackTimeout);
        awaitCompletion(CompletableFuture.anyOf(future, waiter.deadlock()), waiter);
    }

    private void scheduleCheck() {
        if (checkScheduled.compareAndSet(false, true)) {
            loop.schedule(CHECK_INTERVAL, this::checkCallback);
        }
    }

    private void checkCallback() {
        checkScheduled.set(false);
        // isEmpty is only an estimate during concurrent updates.
        if (waitersByThreadId.values().iterator().hasNext()) {
            scheduleCheck();
        }
        long serial = runningSerial.get();
        stalledCheckCount = serial != 0 && serial == checkedSerial ? stalledCheckCount + 1 : 0;
        checkedSerial = serial;
        deadlocked = false;
        if (stalledCheckCount > 0) {
            releaseLockOwner();
            expireWaiters(CHECK_INTERVAL.multipliedBy(stalledCheckCount));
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
            Duration timeout = waiter.callbackTimeout();
            if (timeout != null
                    && callbackDuration.compareTo(timeout) >= 0
                    && waiter.deadlock().complete(null)) {
                LOG.warn(
                        "flush or close returns although a callback has not returned within {} ms", timeout.toMillis());
            }
        }
    }

    /** Returns the threads whose locks the callback thread waits for without a timeout, directly or transitively. */
    private Set<Long> findLockOwnerIds() {
        Set<Long> ownerIds = new HashSet<>();
        long ownerId = LOCK_OWNERS_AVAILABLE ? findLockOwnerId(callbackThreadId) : -1;
        while (ownerId > 0 && ownerIds.add(ownerId)) {
            ownerId = findLockOwnerId(ownerId);
        }
        return ownerIds;
    }

    private static long findLockOwnerId(long threadId) {
        ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(threadId);
        return info == null || info.getThreadState() == Thread.State.TIMED_WAITING ? -1 : info.getLockOwnerId();
    }

    private record Waiter(
            CompletableFuture<Void> deadlock, @Nullable Duration callbackTimeout) {}
}
