package io.epochstore.core.read.range;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.CommittedState;
import java.util.concurrent.atomic.AtomicLong;

/** Opens the readers of one epoch, and counts the bytes that range reads and subscriptions deliver. Thread-safe. */
public final class SegmentReaders {
    private final EpochContext context;
    private final PageCache.View cachedStore;
    private final ReadSource source;
    private final ReadResources resources;
    private final AtomicLong deliveredBytes;

    public SegmentReaders(
            EpochContext context, CommittedState state, ReadResources resources, AtomicLong deliveredBytes) {
        this.context = context;
        this.cachedStore =
                resources.pages.openView(context.store().objects(), context.environment(), context.executor());
        this.source = new SegmentSource(context, state, cachedStore);
        this.resources = resources;
        this.deliveredBytes = deliveredBytes;
    }

    /** Returns a reader of a committed range, which the caller closes. Makes no request. */
    public SegmentReader openReader(String tenant, long segmentId, long startOffset, long endOffset) {
        return new SegmentReader(source, tenant, segmentId, startOffset, endOffset, context.getScheduler(), resources);
    }

    public MemoryBudget getCatchUpPermits() {
        return resources.catchUpPermits;
    }

    public MemoryBudget getBacklogPermits() {
        return resources.backlogPermits;
    }

    /** Returns whether any reader of the node waits for a catch-up permit or for memory. */
    public boolean hasWaitingReaders() {
        return resources.catchUpPermits.hasWaiters() || resources.budget.hasWaiters();
    }

    /** Returns how many readers of the node wait for memory. */
    public int countMemoryWaiters() {
        return resources.budget.countWaiters();
    }

    /** Releases the cached pages of the epoch. */
    public void close() {
        cachedStore.close();
    }

    public void recordDelivery(long bytes) {
        deliveredBytes.addAndGet(bytes);
    }
}
