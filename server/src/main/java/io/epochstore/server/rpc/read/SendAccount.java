package io.epochstore.server.rpc.read;

import io.epochstore.core.api.MemoryBudget;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One subscription stream's part of the node's budget for unsent data. Thread-safe.
 *
 * <p>A stream with nothing unsent may overdraw the budget by half, so stalled clients that fill it stop no other.
 */
final class SendAccount {
    /** Bounds one batch of events, which a stream accepts as a whole while it is ready. */
    private static final long MAX_STREAM_BYTES = 32 << 20;

    private final MemoryBudget budget;
    private final AtomicLong unsentBytes = new AtomicLong();

    SendAccount(MemoryBudget budget) {
        this.budget = budget;
    }

    long getUnsentBytes() {
        return unsentBytes.get();
    }

    boolean tryCharge(int bytes) {
        long overdraftBytes = unsentBytes.get() == 0 ? budget.getCapacityBytes() / 2 : 0;
        boolean charged = unsentBytes.get() < MAX_STREAM_BYTES && budget.tryAcquire(bytes, overdraftBytes);
        if (charged) {
            unsentBytes.addAndGet(bytes);
        }
        return charged;
    }

    void releaseAll() {
        budget.release(unsentBytes.getAndSet(0));
    }
}
