package io.epochstore.core.state.segment;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * One container's part of the node's append budget. Thread-safe.
 *
 * <p>A container that shares its node may hold three quarters of the budget. Several may wait for one bucket, so a
 * stalled one may hold only a fraction of what is still free, and they cannot stop the others together.
 * The budget may be overdrawn by a quarter, for the requests that are in transit when the node starts to slow writers.
 *
 * <p>Refused requests have no queue, so smaller ones could exclude a large one indefinitely. Once requests have repeatedly not
 * fitted, their size is therefore ignored: one may exceed these limits, unless they are already reached.
 *
 * <p>Such a request would exhaust the budget for as long as its container stalls. So the part of a request above half the budget is
 * its <em>excess</em>, which the budget does not count. Only one account of a node has an excess, which bounds the total.
 */
public final class MemoryAccount {
    /** A container is stalled if it has released nothing for this long after a charge, or while its log is evicted and its headers accumulate. */
    private static final long STALL_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long EXCESS_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

    /** The default request timeout of a client, within which a refused request is resent. */
    private static final long MAX_RESEND_NANOS = Duration.ofMinutes(2).toNanos();

    private static final int FREE_PER_STALLED_BYTE = 4;

    private final MemoryBudget budget;
    private final AtomicBoolean isExcessHeld;
    private final Clock clock;
    private final BooleanSupplier sharesNode;
    private final BooleanSupplier isLogEvicted;
    private final AtomicLong chargedBytes = new AtomicLong();

    private volatile boolean awaitingRelease;
    private volatile long firstChargeNanos;

    // The first and the latest of a series of requests that did not fit.
    @GuardedBy("this")
    private long firstShortageNanos;

    @GuardedBy("this")
    private OptionalLong lastShortageNanos = OptionalLong.empty();

    @GuardedBy("this")
    private long excessBytes;

    /** All accounts of {@code budget} share {@code isExcessHeld}, which states whether one of them has an excess. */
    public MemoryAccount(
            MemoryBudget budget,
            AtomicBoolean isExcessHeld,
            BooleanSupplier sharesNode,
            BooleanSupplier isLogEvicted,
            Clock clock) {
        this.isLogEvicted = isLogEvicted;
        this.isExcessHeld = isExcessHeld;
        this.clock = clock;
        this.sharesNode = sharesNode;
        this.budget = budget;
    }

    public boolean tryCharge(long bytes) {
        return tryCharge(bytes, /* reservedBytes= */ 0);
    }

    /** The caller holds {@code reservedBytes} of the budget, and releases them after this call. */
    public boolean tryCharge(long bytes, long reservedBytes) {
        long previousBytes = chargedBytes.getAndAdd(bytes);
        boolean isStalled = updateStall() || isLogEvicted.getAsBoolean();
        long shareBytes =
                isStalled ? budget.getFreeBytes() / FREE_PER_STALLED_BYTE : budget.getEffectiveCapacityBytes() / 4 * 3;
        long freeShareBytes =
                previousBytes == 0 || !sharesNode.getAsBoolean() ? Long.MAX_VALUE : shareBytes - previousBytes;
        long overdraftBytes = budget.getCapacityBytes() / 4;
        long requestExcessBytes =
                sharesNode.getAsBoolean() ? bytes - Math.max(0, budget.getEffectiveCapacityBytes() / 2) : 0;
        if ((bytes <= freeShareBytes && tryAcquire(bytes, reservedBytes, overdraftBytes))
                || (freeShareBytes > 0
                        && (!isStalled || previousBytes == 0)
                        && tryExceedLimit(bytes, overdraftBytes, requestExcessBytes > 0))) {
            if (requestExcessBytes > 0 && tryAddExcess(requestExcessBytes)) {
                budget.release(requestExcessBytes);
            }
            return true;
        }
        chargedBytes.addAndGet(-bytes);
        return false;
    }

    public void release(long bytes) {
        if (bytes != 0) {
            awaitingRelease = false;
            chargedBytes.addAndGet(-bytes);
            budget.release(bytes - removeExcess(bytes));
        }
    }

    private synchronized boolean tryAddExcess(long bytes) {
        if (excessBytes == 0 && isExcessHeld.getAndSet(true)) {
            return false;
        }
        excessBytes += bytes;
        return true;
    }

    /** Removes up to {@code maxBytes} of the excess, and returns how many. */
    private synchronized long removeExcess(long maxBytes) {
        long removedBytes = Math.min(maxBytes, excessBytes);
        excessBytes -= removedBytes;
        if (removedBytes > 0 && excessBytes == 0) {
            isExcessHeld.set(false);
        }
        return removedBytes;
    }

    /** Releases what a commit frees. The commit ends a stall even if that is nothing. */
    public void releaseAtCommit(long bytes) {
        awaitingRelease = false;
        release(bytes);
    }

    /** The pool has granted a reservation, and budgets of a higher priority may have filled it since. */
    private boolean tryAcquire(long bytes, long reservedBytes, long overdraftBytes) {
        if (reservedBytes == 0) {
            return budget.tryAcquire(bytes, overdraftBytes);
        }
        boolean fits = budget.getUsedBytes() - reservedBytes + bytes <= budget.getCapacityBytes() + overdraftBytes;
        if (fits) {
            budget.charge(bytes);
        }
        return fits;
    }

    private synchronized boolean tryExceedLimit(long bytes, long overdraftBytes, boolean hasExcess) {
        long nowNanos = clock.nanoTime();
        if (lastShortageNanos.isEmpty() || nowNanos - lastShortageNanos.getAsLong() > MAX_RESEND_NANOS) {
            firstShortageNanos = nowNanos;
        }
        lastShortageNanos = OptionalLong.of(nowNanos);
        return nowNanos - firstShortageNanos >= EXCESS_DELAY_NANOS
                && (!hasExcess || excessBytes > 0 || !isExcessHeld.get())
                && budget.tryAcquireUnlessExhausted(bytes, overdraftBytes);
    }

    /** Notes a charge, and returns whether the container is stalled. */
    private boolean updateStall() {
        long nowNanos = clock.nanoTime();
        if (!awaitingRelease) {
            firstChargeNanos = nowNanos;
            awaitingRelease = true;
        }
        return nowNanos - firstChargeNanos > STALL_NANOS;
    }
}
