package io.epochstore.core.maintenance.compaction;

import io.epochstore.runtime.Scheduler;

/** One scan's claim on the node's heap. A scan of few segments takes no permit, so it never waits for another container. */
final class ScanPermit implements AutoCloseable {
    private static final int MAX_UNRESERVED_SEGMENTS = 4096;

    private final CompactionMemory memory;
    private final Scheduler scheduler;
    private boolean acquired;

    ScanPermit(CompactionMemory memory, Scheduler scheduler) {
        this.memory = memory;
        this.scheduler = scheduler;
    }

    int getMaxSegments() {
        return memory.getMaxScanSegments();
    }

    /** Blocks until the scan may hold the summaries of {@code segmentCount} segments. */
    void reserveSegments(int segmentCount) {
        if (!acquired && segmentCount > MAX_UNRESERVED_SEGMENTS) {
            memory.getScanPermits().acquireBlocking(1, scheduler);
            acquired = true;
        }
    }

    @Override
    public void close() {
        if (acquired) {
            memory.getScanPermits().release(1);
        }
    }
}
