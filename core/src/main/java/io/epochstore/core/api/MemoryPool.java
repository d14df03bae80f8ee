package io.epochstore.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * The direct memory of a node. The capacities of its budgets may add up to more than its own, so that each budget can
 * use what the others leave free. Thread-safe; its monitor also guards the state of its budgets.
 *
 * <p>Usage is the larger of what the budgets have charged and what the allocator holds. Buffers that no budget counts,
 * such as those of unread streams, thus reduce what the budgets grant.
 */
public final class MemoryPool {
    private static final int SHARE_COUNT = 16;

    /** Determines the usage of the pool at which a budget stops granting, so that it cannot starve a higher priority. */
    public enum Priority {
        /** For appends and compaction, whose demand is unbounded. */
        LOW(12),
        /** For reads and checkpoints. */
        NORMAL(14),
        /** For network buffers. The last share covers fragmentation, and the first request of each budget. */
        HIGH(15);

        private final int shareCount;

        Priority(int shareCount) {
            this.shareCount = shareCount;
        }
    }

    private final long shareBytes;
    private final LongSupplier allocatedBytes;
    private final List<MemoryBudget> budgets = new CopyOnWriteArrayList<>();
    private long chargedBytes;

    /** Creates a pool; {@code allocatedBytes} returns the direct memory that the allocator holds, and must not block. */
    public MemoryPool(long capacityBytes, LongSupplier allocatedBytes) {
        checkArgument(capacityBytes > 0, "capacityBytes %s is not positive", capacityBytes);
        this.shareBytes = capacityBytes / SHARE_COUNT;
        this.allocatedBytes = allocatedBytes;
    }

    /** Creates a pool of what {@code allocator} holds. An allocator without metrics leaves it with the charges alone. */
    public static MemoryPool ofAllocator(long capacityBytes, ByteBufAllocator allocator) {
        return new MemoryPool(
                capacityBytes,
                allocator instanceof ByteBufAllocatorMetricProvider provider
                        ? provider.metric()::usedDirectMemory
                        : () -> 0);
    }

    public long getCapacityBytes() {
        return shareBytes * SHARE_COUNT;
    }

    /** Adds a budget of at most {@code capacityBytes}, which lives as long as the pool. */
    public MemoryBudget createBudget(long capacityBytes, Priority priority) {
        checkArgument(capacityBytes > 0, "capacityBytes %s is not positive", capacityBytes);
        return createBudget(() -> capacityBytes, priority);
    }

    /** Adds a budget of variable capacity. Each grant calls {@code capacityBytes} under the pool's monitor. */
    public MemoryBudget createBudget(LongSupplier capacityBytes, Priority priority) {
        var budget = new MemoryBudget(this, capacityBytes, priority);
        budgets.add(budget);
        return budget;
    }

    /** Returns what a budget of {@code priority} may still charge, which is negative if its limit is exceeded. */
    synchronized long getFreeBytes(Priority priority, long overdraftBytes) {
        long limitBytes = priority.shareCount * shareBytes + Math.clamp(overdraftBytes, 0, shareBytes);
        return limitBytes - Math.max(chargedBytes, allocatedBytes.getAsLong());
    }

    /**
     * Returns what a light tenant may still charge. For appends, that is less than an overdraft, so that the requests which are
     * in transit when the node stops reading need not be refused and sent again.
     */
    long getLightTenantFreeBytes(Priority priority) {
        return getFreeBytes(priority, priority == Priority.LOW ? shareBytes / 4 : shareBytes);
    }

    synchronized void addCharge(long bytes) {
        chargedBytes += bytes;
    }

    /** Completes futures, so the caller must not hold the monitor. */
    void grantWaiters() {
        budgets.forEach(MemoryBudget::grantWaiters);
    }
}
