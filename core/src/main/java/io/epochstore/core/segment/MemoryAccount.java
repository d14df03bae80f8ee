package io.epochstore.core.segment;

import io.epochstore.core.api.Limits;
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
    /**
     * The charge for an operation besides its payload. It is several times the operation's heap size, because the budget
     * is sized for direct memory: a budget full of one-byte appends must still fit in the smaller heap.
     */
    public static final int OPERATION_BYTES = 768;

    /** The part of that charge that a committed append keeps: its encoded header, in the chunk and on the heap. */
    public static final int COMMITTED_APPEND_BYTES = 384;

    /** The charge for an operation that may contain a segment name. */
    public static final int NAMED_OPERATION_BYTES = OPERATION_BYTES + Limits.MAX_NAME_BYTES;

    /** An append holds about 300 bytes of heap until its reply. This limits all of them to a seventh of the budget. */
    private static final int MIN_WAITING_APPEND_BYTES = 2048;

    private final MemoryBudget budget;
    private final BooleanSupplier sharesNode;
    private final AtomicLong chargedBytes = new AtomicLong();

    public MemoryAccount(MemoryBudget budget, BooleanSupplier sharesNode) {
        this.sharesNode = sharesNode;
        this.budget = budget;
    }

    /** Returns the charge for a batch of appends from its arrival to its reply. */
    public static long computeBatchCharge(long appendCount, long payloadBytes) {
        return Math.max(payloadBytes + appendCount * OPERATION_BYTES, appendCount * MIN_WAITING_APPEND_BYTES);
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
