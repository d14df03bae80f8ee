package io.epochstore.core.segment;

import io.epochstore.core.api.Limits;
import io.epochstore.core.api.MemoryBudget;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One container's part of the node's append budget. Thread-safe.
 *
 * <p>A container may hold three quarters of the budget, so that one whose writes are stalled cannot stop the others.
 * The budget may be overdrawn by a quarter, for the requests that are in transit when the node starts to slow writers.
 */
public final class MemoryAccount {
    /** The charge for an operation besides its payload. It approximates the heap size and bounds the encoded size. */
    static final int OPERATION_BYTES = 128;

    /** The charge for an operation that may contain a segment name. */
    static final int NAMED_OPERATION_BYTES = OPERATION_BYTES + Limits.MAX_NAME_BYTES;

    private final MemoryBudget budget;
    private final AtomicLong chargedBytes = new AtomicLong();

    public MemoryAccount(MemoryBudget budget) {
        this.budget = budget;
    }

    boolean tryCharge(long bytes) {
        long quarterBytes = budget.getCapacityBytes() / 4;
        long previousBytes = chargedBytes.getAndAdd(bytes);
        if ((previousBytes == 0 || previousBytes + bytes <= 3 * quarterBytes)
                && budget.tryAcquire(bytes, quarterBytes)) {
            return true;
        }
        chargedBytes.addAndGet(-bytes);
        return false;
    }

    void release(long bytes) {
        if (bytes != 0) {
            chargedBytes.addAndGet(-bytes);
            budget.release(bytes);
        }
    }
}
