package io.epochstore.core.api;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.epochstore.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An asynchronous first-in, first-out semaphore of bytes. Thread-safe. Futures complete on the releasing thread. */
public final class MemoryBudget {
    private final long capacityBytes;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long usedBytes;

    public MemoryBudget(long capacityBytes) {
        checkArgument(capacityBytes > 0, "capacityBytes %s is not positive", capacityBytes);
        this.capacityBytes = capacityBytes;
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /**
     * Returns a future that completes when {@code bytes} are charged. A request above the capacity is granted when
     * nothing else is charged. A successful {@code cancel} of the future withdraws the request.
     */
    public CompletableFuture<Void> acquire(long bytes) {
        checkArgument(bytes >= 0, "bytes %s is negative", bytes);
        var waiter = new Waiter(bytes, new CompletableFuture<>());
        synchronized (this) {
            waiters.add(waiter);
        }
        grantWaiters();
        return waiter.granted();
    }

    /** Blocks the calling task until {@code bytes} are charged. If the task is cancelled, nothing stays charged. */
    public void acquireBlocking(long bytes, Scheduler scheduler) {
        CompletableFuture<Void> granted = acquire(bytes);
        try {
            scheduler.awaitCompletion(granted);
        } catch (CancellationException cancellation) {
            release(granted.cancel(false) ? 0 : bytes);
            throw cancellation;
        }
    }

    /** Charges {@code bytes} ahead of all waiters, unless usage would exceed the capacity plus {@code overdraftBytes}. */
    public synchronized boolean tryAcquire(long bytes, long overdraftBytes) {
        if (usedBytes > 0 && usedBytes + bytes - overdraftBytes > capacityBytes) {
            return false;
        }
        usedBytes += bytes;
        return true;
    }

    /** Returns a future that completes when the budget is not overdrawn. Charges nothing. */
    public CompletableFuture<Void> whenAvailable() {
        return acquire(0);
    }

    public void release(long bytes) {
        synchronized (this) {
            checkState(bytes >= 0 && bytes <= usedBytes, "released %s bytes of %s used", bytes, usedBytes);
            usedBytes -= bytes;
        }
        grantWaiters();
    }

    private void grantWaiters() {
        for (Waiter waiter = pollGrantable(); waiter != null; waiter = pollGrantable()) {
            if (!waiter.granted().complete(null)) {
                release(waiter.bytes());
            }
        }
    }

    private synchronized @Nullable Waiter pollGrantable() {
        while (!waiters.isEmpty() && waiters.element().granted().isCancelled()) {
            waiters.remove();
        }
        return !waiters.isEmpty() && tryAcquire(waiters.element().bytes(), 0) ? waiters.remove() : null;
    }

    private record Waiter(long bytes, CompletableFuture<Void> granted) {}
}
