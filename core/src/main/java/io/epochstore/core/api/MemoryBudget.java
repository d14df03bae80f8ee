package io.epochstore.core.api;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous semaphore of bytes, limited both by its own capacity and by its {@link MemoryPool}. Thread-safe. Futures
 * complete on the releasing thread.
 *
 * <p>A <em>tenant</em> may hold a multiple of what is still free. One tenant can thus use most of the budget, several get
 * equal shares, and they always leave room for a light one. Waiting tenants are served in ascending order of what they hold,
 * and each one's requests in arrival order.
 *
 * <p>A budget without charges grants any request. A waiter therefore never depends on another budget for progress.
 */
public final class MemoryBudget {
    /** The node's own work, which may use the whole capacity. */
    public static final String NO_TENANT = "";

    /** A tenant with at most one part in this many of the capacity is light. */
    private static final int LIGHT_TENANT_DIVISOR = 256;

    /** Speculative charges leave one part in this many of the capacity free, and light tenants may overdraw as much. */
    private static final int RESERVE_DIVISOR = 16;

    /** Determines a tenant's share, so that its less urgent charges cannot exclude its more urgent ones. */
    public enum Urgency {
        /** Read-ahead. A sole tenant gets 3/4 of the capacity. */
        SPECULATIVE(4),
        /** A sole tenant gets 7/8. */
        BULK(7),
        /** A sole tenant gets 15/16. */
        INTERACTIVE(15),
        /** Charges whose refusal ends a call. A sole tenant gets 63/64, and a full pool does not stop a light one. */
        CONTROL(63);

        private final int freeMultiple;

        Urgency(int freeMultiple) {
            this.freeMultiple = freeMultiple;
        }
    }

    /** Waits until {@code bytes} could be charged, and then charges {@code chargedBytes}. */
    private record Waiter(String tenant, long bytes, long chargedBytes, CompletableFuture<Void> granted) {}

    private final MemoryPool pool;
    private final LongSupplier capacityBytes;
    private final MemoryPool.Priority priority;

    @GuardedBy("pool")
    private final Map<String, Long> heldBytesByTenant = new HashMap<>();

    /** The least recently served tenant is first. No queue is empty. */
    @GuardedBy("pool")
    private final SequencedMap<String, SequencedSet<Waiter>> waitersByTenant = new LinkedHashMap<>();

    @GuardedBy("pool")
    private long usedBytes;

    private volatile boolean hasWaiters;
    private volatile long tenantLimitBytes = Long.MAX_VALUE;

    MemoryBudget(MemoryPool pool, LongSupplier capacityBytes, MemoryPool.Priority priority) {

        this.pool = pool;
        this.capacityBytes = capacityBytes;
        this.priority = priority;
    }

    /** Returns a budget that only {@code capacityBytes} limits. */
    public static MemoryBudget createStandalone(long capacityBytes) {
        return new MemoryPool(Long.MAX_VALUE, () -> 0).createBudget(capacityBytes, MemoryPool.Priority.NORMAL);
    }

    public long getCapacityBytes() {
        return capacityBytes.getAsLong();
    }

    public long getUsedBytes() {
        synchronized (pool) {
            return usedBytes;
        }
    }

    /** Returns whether a request waits, or did until recently. */
    public boolean hasWaiters() {
        return hasWaiters;
    }

    public int countWaiters() {
        synchronized (pool) {
            return waitersByTenant.values().stream()
                    .mapToInt(SequencedSet::size)
                    .sum();
        }
    }

    /** Returns whether {@code tenant} is still light with {@code addedBytes}. */
    public boolean staysLight(String tenant, long addedBytes) {
        synchronized (pool) {
            return isLight(tenant, addedBytes);
        }
    }

    /** Returns the most that any tenant holds. */
    public long findMaxHeldBytes() {
        synchronized (pool) {
            return heldBytesByTenant.isEmpty() ? 0 : Collections.max(heldBytesByTenant.values());
        }
    }

    /** Grants nothing more to a tenant that holds {@code bytes}. A higher limit takes effect with the next release. */
    public void setTenantLimitBytes(long bytes) {
        tenantLimitBytes = bytes;
    }

    /** Returns the capacity, less what other users of the pool currently take from it. */
    public long getEffectiveCapacityBytes() {
        synchronized (pool) {
            return usedBytes + getFreeBytes();
        }
    }

    /** Returns how much both the budget and its pool can still grant, which is negative if either is overdrawn. */
    public long getFreeBytes() {
        synchronized (pool) {
            return computeFreeBytes(0);
        }
    }

    /** Returns a future that completes when {@code bytes} are charged. A successful {@code cancel} withdraws the request. */
    public CompletableFuture<Void> acquire(String tenant, long bytes) {
        return addWaiter(tenant, bytes, bytes);
    }

    public CompletableFuture<Void> acquire(long bytes) {
        return acquire(NO_TENANT, bytes);
    }

    /** Blocks the calling task until {@code bytes} are charged. If the task is cancelled, nothing stays charged. */
    public void acquireBlocking(String tenant, long bytes, Scheduler scheduler) {
        CompletableFuture<Void> granted = acquire(tenant, bytes);
        try {
            scheduler.awaitCompletion(granted);
        } catch (CancellationException cancellation) {
            release(tenant, granted.cancel(false) ? 0 : bytes);
            throw cancellation;
        }
    }

    public void acquireBlocking(long bytes, Scheduler scheduler) {
        acquireBlocking(NO_TENANT, bytes, scheduler);
    }

    /** Charges {@code bytes} ahead of all waiters, unless {@code tenant} would exceed its share. */
    public boolean tryAcquire(String tenant, long bytes, Urgency urgency) {
        synchronized (pool) {
            if (!isGrantable(tenant, bytes, urgency)) {
                return false;
            }
            addCharge(tenant, bytes);
            return true;
        }
    }

    /** Charges {@code bytes} ahead of all waiters, unless usage would exceed the capacity plus {@code overdraftBytes}. */
    public boolean tryAcquire(long bytes, long overdraftBytes) {
        return tryAcquireIfFree(bytes, /* minFreeBytes= */ bytes, overdraftBytes);
    }

    /** Charges {@code bytes} ahead of all waiters, unless usage has already reached the capacity plus {@code overdraftBytes}. */
    public boolean tryAcquireUnlessExhausted(long bytes, long overdraftBytes) {
        return tryAcquireIfFree(bytes, /* minFreeBytes= */ 1, overdraftBytes);
    }

    private boolean tryAcquireIfFree(long bytes, long minFreeBytes, long overdraftBytes) {
        synchronized (pool) {
            if (usedBytes > 0 && minFreeBytes > computeFreeBytes(overdraftBytes)) {
                return false;
            }
            addCharge(NO_TENANT, bytes);
            return true;
        }
    }

    /** Charges {@code bytes} even if that overdraws the budget. */
    public void charge(long bytes) {
        checkArgument(bytes >= 0, "bytes %s is negative", bytes);
        synchronized (pool) {
            addCharge(NO_TENANT, bytes);
        }
    }

    /** Changes what {@code tenant} holds of memory that was charged without a tenant. */
    public void attribute(String tenant, long deltaBytes) {
        synchronized (pool) {
            addHeldBytes(tenant, deltaBytes);
        }
        if (deltaBytes < 0) {
            grantWaiters();
        }
    }

    /** Returns a future that completes when {@code tenant} could acquire {@code bytes}. Charges nothing. */
    public CompletableFuture<Void> whenAvailable(String tenant, long bytes) {
        return addWaiter(tenant, bytes, 0);
    }

    /** Returns a future that completes when the budget is not overdrawn. */
    public CompletableFuture<Void> whenAvailable() {
        return whenAvailable(NO_TENANT, 0);
    }

    public void release(String tenant, long bytes) {
        synchronized (pool) {
            checkState(bytes >= 0 && bytes <= usedBytes, "released %s bytes of %s used", bytes, usedBytes);
            addCharge(tenant, -bytes);
        }
        pool.grantWaiters();
    }

    public void release(long bytes) {
        release(NO_TENANT, bytes);
    }

    void grantWaiters() {
        for (Waiter waiter = pollGrantable(); waiter != null; waiter = pollGrantable()) {
            if (!waiter.granted().complete(null)) {
                release(waiter.tenant(), waiter.chargedBytes());
            }
        }
    }

    private CompletableFuture<Void> addWaiter(String tenant, long bytes, long chargedBytes) {
        checkArgument(bytes >= 0, "bytes %s is negative", bytes);
        var granted = new CompletableFuture<Void>();
        var waiter = new Waiter(tenant, bytes, chargedBytes, granted);
        synchronized (pool) {
            boolean skipsQueue = !hasWaiters || (isLight(tenant, bytes) && !waitersByTenant.containsKey(tenant));
            if (skipsQueue && isGrantable(tenant, bytes, Urgency.BULK)) {
                addCharge(tenant, chargedBytes);
                granted.complete(null);
                return granted;
            }
            waitersByTenant.computeIfAbsent(tenant, _ -> new LinkedHashSet<>()).add(waiter);
            hasWaiters = true;
        }
        Futures.addCallback(granted, _ -> {}, _ -> removeWaiter(waiter));
        grantWaiters();
        return granted;
    }

    private void removeWaiter(Waiter waiter) {
        synchronized (pool) {
            SequencedSet<Waiter> queue = waitersByTenant.get(waiter.tenant());
            if (queue != null && queue.remove(waiter) && queue.isEmpty()) {
                waitersByTenant.remove(waiter.tenant());
            }
        }
    }

    /** Only the next waiter is eligible, so that small requests cannot starve a large one. */
    private @Nullable Waiter pollGrantable() {
        if (!hasWaiters) {
            return null;
        }
        synchronized (pool) {
            Waiter next = findNextWaiter();
            hasWaiters = next != null;
            if (next == null || !isGrantable(next.tenant(), next.bytes(), Urgency.BULK)) {
                return null;
            }
            SequencedSet<Waiter> queue = requireNonNull(waitersByTenant.remove(next.tenant()));
            queue.removeFirst();
            if (!queue.isEmpty()) {
                waitersByTenant.putLast(next.tenant(), queue);
            }
            addCharge(next.tenant(), next.chargedBytes());
            return next;
        }
    }

    @GuardedBy("pool")
    private @Nullable Waiter findNextWaiter() {
        Waiter next = null;
        long minHeldBytes = Long.MAX_VALUE;
        for (SequencedSet<Waiter> queue : waitersByTenant.values()) {
            Waiter head = queue.getFirst();
            if (getHeldBytes(head.tenant()) < minHeldBytes) {
                next = head;
                minHeldBytes = getHeldBytes(head.tenant());
            }
        }
        return next;
    }

    @GuardedBy("pool")
    private boolean isGrantable(String tenant, long bytes, Urgency urgency) {
        if (usedBytes == 0) {
            return true;
        }
        long reserveBytes = getCapacityBytes() / RESERVE_DIVISOR;
        long remainingBytes = computeFreeBytes(0) - bytes;
        if (urgency == Urgency.SPECULATIVE) {
            remainingBytes -= reserveBytes;
        } else if (tenant.equals(NO_TENANT)) {
            return remainingBytes >= 0;
        } else if (isLight(tenant, bytes)) {
            return usedBytes + bytes - reserveBytes <= getCapacityBytes()
                    && (urgency == Urgency.CONTROL || bytes <= pool.getLightTenantFreeBytes(priority));
        }
        long heldBytes = getHeldBytes(tenant);
        return heldBytes < tenantLimitBytes && Math.ceilDiv(heldBytes + bytes, urgency.freeMultiple) <= remainingBytes;
    }

    @GuardedBy("pool")
    private boolean isLight(String tenant, long bytes) {
        return !tenant.equals(NO_TENANT) && getHeldBytes(tenant) + bytes <= getCapacityBytes() / LIGHT_TENANT_DIVISOR;
    }

    @GuardedBy("pool")
    private long computeFreeBytes(long overdraftBytes) {
        return Math.min(
                LongMath.saturatedAdd(getCapacityBytes() - usedBytes, overdraftBytes),
                pool.getFreeBytes(priority, overdraftBytes));
    }

    @GuardedBy("pool")
    private long getHeldBytes(String tenant) {
        return heldBytesByTenant.getOrDefault(tenant, 0L);
    }

    @GuardedBy("pool")
    private void addCharge(String tenant, long deltaBytes) {
        usedBytes += deltaBytes;
        pool.addCharge(deltaBytes);
        addHeldBytes(tenant, deltaBytes);
    }

    @GuardedBy("pool")
    private void addHeldBytes(String tenant, long deltaBytes) {
        if (deltaBytes != 0 && !tenant.equals(NO_TENANT)) {
            heldBytesByTenant.merge(tenant, deltaBytes, (held, delta) -> held + delta == 0 ? null : held + delta);
        }
    }
}
