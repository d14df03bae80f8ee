package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.MemoryPool;
import io.epochstore.runtime.Environment;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/**
 * Divides a node's direct memory between appends and compaction. Thread-safe.
 *
 * <p>Both hold their bytes while they wait for the store, so the rate of each is proportional to its memory. As the backlog of
 * compaction grows, memory moves from the append budget to the compaction budget. That slows the writers and speeds up
 * compaction until their rates are equal (journal/decisions/compaction-backlog.md).
 */
public final class CompactionMemory {
    // Multiples of the append budget: the overdue bytes at which memory starts to move, and at which all of it has
    // moved.
    private static final int TOLERATED_BACKLOG_FACTOR = 8;
    private static final int MAX_BACKLOG_FACTOR = 40;

    /** A requested compaction leaves appends this multiple of the memory that they hold. */
    private static final int APPEND_HEADROOM_FACTOR = 2;

    private static final int MIN_APPEND_HEADROOM_DIVISOR = 16;

    /** With the default sizes, a scan holds up to 65,536 summaries, or 8 MB of heap. */
    private static final int BUDGET_BYTES_PER_SUMMARY = 3072;

    private static final int MAX_LARGE_SCANS = 2;

    /** The heap of this many containers is among the fixed structures. */
    private static final int UNCHARGED_CONTAINER_COUNT = 256;
    /** A container's fixed heap of about 40 KB, at the weight that the append budget gives to heap. */
    private static final int CONTAINER_BYTES = 256 << 10;
    /** Containers leave appends this fraction of their budget. */
    private static final int MIN_APPEND_DIVISOR = 4;

    private final MemoryBudget scanPermits = MemoryBudget.createStandalone(MAX_LARGE_SCANS);
    private final long appendBytes;
    private final long compactionBytes;
    private final MemoryBudget appendBudget;
    private final MemoryBudget compactionBudget;
    private final CompactionPacer pacer;
    private final AtomicLong overdueBytes = new AtomicLong();
    private final AtomicBoolean holdsAppendCharge = new AtomicBoolean();
    private final AtomicInteger requestCount = new AtomicInteger();

    private volatile IntSupplier containerCount = () -> 0;

    /** Adds both budgets to {@code pool}, given their capacities without a backlog. */
    public CompactionMemory(Environment environment, MemoryPool pool, long appendBytes, long compactionBytes) {
        this.appendBytes = appendBytes;
        this.compactionBytes = compactionBytes;
        appendBudget = pool.createBudget(
                () -> Math.min(appendBytes - computeMovedBytes(), computeHeapLimitedBytes()), MemoryPool.Priority.LOW);
        compactionBudget = pool.createBudget(this::computeCompactionCapacity, MemoryPool.Priority.LOW);
        pacer = new CompactionPacer(environment, overdueBytes::get, appendBytes);
    }

    /** Makes the append budget, which also bounds the heap of mutations, yield to the heap of that many containers. */
    public void trackContainerCount(IntSupplier newContainerCount) {
        containerCount = newContainerCount;
    }

    public CompactionPacer getPacer() {
        return pacer;
    }

    public MemoryBudget getAppendBudget() {
        return appendBudget;
    }

    MemoryBudget getCompactionBudget() {
        return compactionBudget;
    }

    /** Returns how many segments one scan of the packs may summarize. */
    int getMaxScanSegments() {
        return Math.clamp(compactionBytes / BUDGET_BYTES_PER_SUMMARY, 2, Integer.MAX_VALUE);
    }

    /** Returns the budget from which a scan of many segments takes one unit. */
    MemoryBudget getScanPermits() {
        return scanPermits;
    }

    /** Changes the node's total of {@link PackedSegment#getOverdueBytes}. */
    void addOverdueBytes(long deltaBytes) {
        long newBytes = overdueBytes.addAndGet(deltaBytes);
        boolean isFull = newBytes >= MAX_BACKLOG_FACTOR * appendBytes;
        // A budget without charges grants one request whatever its capacity, so one byte is charged while it has none.
        appendBudget.charge(isFull ? 1 : 0);
        appendBudget.release(holdsAppendCharge.getAndSet(isFull) ? 1 : 0);
    }

    /** Runs a compaction that an operator waits for. Meanwhile, compaction may use the memory that appends leave idle. */
    void runWithIdleMemory(Runnable compaction) {
        requestCount.incrementAndGet();
        try {
            // Any release makes the pool apply the current capacities to the waiters of its budgets.
            compactionBudget.release(0);
            compaction.run();
        } finally {
            requestCount.decrementAndGet();
        }
    }

    private long computeHeapLimitedBytes() {
        long chargedCount = Math.max(0, containerCount.getAsInt() - UNCHARGED_CONTAINER_COUNT);
        return Math.max(appendBytes / MIN_APPEND_DIVISOR, appendBytes - chargedCount * CONTAINER_BYTES);
    }

    private long computeMovedBytes() {
        long excessBytes = overdueBytes.get() - TOLERATED_BACKLOG_FACTOR * appendBytes;
        return Math.clamp(excessBytes / (MAX_BACKLOG_FACTOR - TOLERATED_BACKLOG_FACTOR), 0, appendBytes);
    }

    private long computeCompactionCapacity() {
        long capacityBytes = compactionBytes + computeMovedBytes();
        if (requestCount.get() == 0) {
            return capacityBytes;
        }
        long headroomBytes = Math.max(
                APPEND_HEADROOM_FACTOR * appendBudget.getUsedBytes(), appendBytes / MIN_APPEND_HEADROOM_DIVISOR);
        return Math.max(capacityBytes, appendBytes - headroomBytes);
    }
}
