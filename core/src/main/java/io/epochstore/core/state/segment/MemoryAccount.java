package io.epochstore.core.state.segment;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * One container's part of the node's append budget. Thread-safe.
 *
 * <p>A container that shares its node may hold three quarters of the budget. Several may wait for one bucket, so a
 * stalled one may hold only a fraction of what is still free, and they cannot stop the others together.
 * The budget may be overdrawn by a quarter, for the requests that are in transit when the node starts to slow writers.
 */
public final class MemoryAccount {
    /** A container is stalled if it has released nothing for this long after a charge. */
    private static final long STALL_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int FREE_PER_STALLED_BYTE = 4;

    private final MemoryBudget budget;
    private final Clock clock;
    private final BooleanSupplier sharesNode;
    private final AtomicLong chargedBytes = new AtomicLong();

    private volatile boolean awaitingRelease;
    private volatile long firstChargeNanos;

    public MemoryAccount(MemoryBudget budget, BooleanSupplier sharesNode, Clock clock) {
        this.clock = clock;
        this.sharesNode = sharesNode;
        this.budget = budget;
    }

    public boolean tryCharge(long bytes) {
        long previousBytes = chargedBytes.getAndAdd(bytes);
        long shareBytes = updateStall()
                ? budget.getFreeBytes() / FREE_PER_STALLED_BYTE
                : budget.getEffectiveCapacityBytes() / 4 * 3;
        boolean withinShare = previousBytes == 0 || previousBytes + bytes <= shareBytes || !sharesNode.getAsBoolean();
        if (withinShare && budget.tryAcquire(bytes, budget.getCapacityBytes() / 4)) {
            return true;
        }
        chargedBytes.addAndGet(-bytes);
        return false;
    }

    public void release(long bytes) {
        if (bytes != 0) {
            awaitingRelease = false;
            chargedBytes.addAndGet(-bytes);
            budget.release(bytes);
        }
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
