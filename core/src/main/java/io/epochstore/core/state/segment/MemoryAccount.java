package io.epochstore.core.state.segment;

import io.epochstore.core.api.MemoryBudget;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * One container's part of the node's append budget. Thread-safe.
 *
 * <p>A container that shares its node may hold three quarters of the budget, so that one whose writes are stalled
 * cannot stop the others.
 * The budget may be overdrawn by a quarter, for the requests that are in transit when the node starts to slow writers.
 */
public final class MemoryAccount {
    private final MemoryBudget budget;
    private final BooleanSupplier sharesNode;
    private final AtomicLong chargedBytes = new AtomicLong();

    public MemoryAccount(MemoryBudget budget, BooleanSupplier sharesNode) {
        this.sharesNode = sharesNode;
        this.budget = budget;
    }

    public boolean tryCharge(long bytes) {
        long previousBytes = chargedBytes.getAndAdd(bytes);
        boolean withinShare = previousBytes == 0
                || previousBytes + bytes <= budget.getEffectiveCapacityBytes() / 4 * 3
                || !sharesNode.getAsBoolean();
        if (withinShare && budget.tryAcquire(bytes, budget.getCapacityBytes() / 4)) {
            return true;
        }
        chargedBytes.addAndGet(-bytes);
        return false;
    }

    public void release(long bytes) {
        if (bytes != 0) {
            chargedBytes.addAndGet(-bytes);
            budget.release(bytes);
        }
    }
}
