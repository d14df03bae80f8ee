package io.epochstore.core.write.checkpoint;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Scheduler;
import java.util.function.Supplier;

/**
 * The heap of a node's publications and table merges. Thread-safe; methods block.
 *
 * <p>Publications have a part of their own, so they never wait for a merge. They also use the rest while no merge waits for it.
 */
public final class TableWriteBudget {
    private static final int PUBLICATIONS_PER_BUDGET = 6;
    private static final int PUBLICATIONS_BESIDE_MERGES = 2;

    private final long publicationBytes;
    private final MemoryBudget publications;
    private final MemoryBudget shared;

    public TableWriteBudget(long capacityBytes) {
        publicationBytes = capacityBytes / PUBLICATIONS_PER_BUDGET;
        publications = MemoryBudget.createStandalone(PUBLICATIONS_BESIDE_MERGES * publicationBytes);
        shared = MemoryBudget.createStandalone(capacityBytes - publications.getCapacityBytes());
    }

    /** Returns the size of the reservation of a large publication. */
    long getPublicationBytes() {
        return publicationBytes;
    }

    /** Reserves {@link #getPublicationBytes}, and returns the action that releases them. */
    Runnable reserveForPublication(Scheduler scheduler) {
        if (publications.getFreeBytes() < publicationBytes
                && !shared.hasWaiters()
                && shared.tryAcquire(publicationBytes, /* overdraftBytes= */ 0)) {
            return () -> shared.release(publicationBytes);
        }
        publications.acquireBlocking(publicationBytes, scheduler);
        return () -> publications.release(publicationBytes);
    }

    /** Returns the result of {@code merge}, which needs {@code heapBytes}. One that must wait is part of a backlog, so its uploads are not paced. */
    <T> T runMerge(long heapBytes, Scheduler scheduler, Supplier<T> merge) {
        boolean mustWait = shared.hasWaiters() || (shared.getUsedBytes() > 0 && shared.getFreeBytes() < heapBytes);
        shared.acquireBlocking(heapBytes, scheduler);
        try {
            return mustWait ? RequestClass.PROMOTED.call(merge) : merge.get();
        } finally {
            shared.release(heapBytes);
        }
    }
}
