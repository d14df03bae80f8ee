package io.epochstore.core.api;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.LongMath;
import io.epochstore.runtime.Scheduler;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous first-in, first-out semaphore of bytes, limited both by its own capacity and by its {@link MemoryPool}.
 * Thread-safe. Futures complete on the releasing thread.
 *
 * <p>A budget without charges grants any request. A waiter therefore never depends on another budget for progress.
 */
public final class MemoryBudget {
    private final MemoryPool pool;
    private final long capacityBytes;
    private final MemoryPool.Priority priority;
    /** Elements are removed only under the pool's monitor. */
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    /** Guarded by the pool. */
    private long usedBytes;

    MemoryBudget(MemoryPool pool, long capacityBytes, MemoryPool.Priority priority) {
        checkArgument(capacityBytes > 0, "capacityBytes %s is not positive", capacityBytes);
        this.pool = pool;
        this.capacityBytes = capacityBytes;
        this.priority = priority;
    }

    /** Returns a budget that only {@code capacityBytes} limits. */
    public static MemoryBudget createStandalone(long capacityBytes) {
        return new MemoryPool(Long.MAX_VALUE, () -> 0).createBudget(capacityBytes, MemoryPool.Priority.NORMAL);
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public long getUsedBytes() {
        synchronized (pool) {
            return usedBytes;
        }
    }

    /** Returns the capacity, less what other users of the pool currently take from it. */
    public long getEffectiveCapacityBytes() {
        synchronized (pool) {
            return usedBytes + getFreeBytes();
        }
    }

    /** Returns how much both the budget and its pool can still grant, which is negative if either is overdrawn. */
    public long getFreeBytes() {
        return computeFreeBytes(0);
    }

    /**
     * Returns a future that completes when {@code bytes} are charged. A request above the capacity is granted when
     * nothing else is charged. A successful {@code cancel} of the future withdraws the request.
     */
    public CompletableFuture<Void> acquire(long bytes) {
        checkArgument(bytes >= 0, "bytes %s is negative", bytes);
        var waiter = new Waiter(bytes, new CompletableFuture<>());
        waiters.add(waiter);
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
    public boolean tryAcquire(long bytes, long overdraftBytes) {
        synchronized (pool) {
            if (usedBytes > 0 && bytes > computeFreeBytes(overdraftBytes)) {
                return false;
            }
            usedBytes += bytes;
            pool.addCharge(bytes);
            return true;
        }
    }

    /** Returns a future that completes when the budget is not overdrawn. Charges nothing. */
    public CompletableFuture<Void> whenAvailable() {
        return acquire(0);
    }

    public void release(long bytes) {
        synchronized (pool) {
            checkState(bytes >= 0 && bytes <= usedBytes, "released %s bytes of %s used", bytes, usedBytes);
            usedBytes -= bytes;
            pool.addCharge(-bytes);
        }
        pool.grantWaiters();
    }

    void grantWaiters() {
        for (Waiter waiter = pollGrantable(); waiter != null; waiter = pollGrantable()) {
            if (!waiter.granted().complete(null)) {
                release(waiter.bytes());
            }
        }
    }

    private long computeFreeBytes(long overdraftBytes) {
        synchronized (pool) {
            return Math.min(
                    LongMath.saturatedAdd(capacityBytes - usedBytes, overdraftBytes),
                    pool.getFreeBytes(priority, overdraftBytes));
        }
    }

    private @Nullable Waiter pollGrantable() {
        if (waiters.isEmpty()) {
            return null;
        }
        synchronized (pool) {
            while (!waiters.isEmpty() && waiters.element().granted().isCancelled()) {
                waiters.remove();
            }
            return !waiters.isEmpty() && tryAcquire(waiters.element().bytes(), 0) ? waiters.remove() : null;
        }
    }

    private record Waiter(long bytes, CompletableFuture<Void> granted) {}
}
