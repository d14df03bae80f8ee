package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Scheduler;
import java.util.concurrent.atomic.AtomicLong;

/** What one batch holds of the node's compaction budget. Thread-safe. */
final class BatchCharge implements AutoCloseable {
    private final MemoryBudget budget;
    private final boolean sharesResponses;
    private final AtomicLong chargedBytes;
    private final AtomicLong unsentBytes = new AtomicLong();

    /** Blocks until {@code budget} grants the memory for the responses of {@code batch}. */
    BatchCharge(CompactionBatch batch, MemoryBudget budget, Scheduler scheduler) {
        this.budget = budget;
        sharesResponses = batch.jobs().size() > 1;
        chargedBytes = new AtomicLong(batch.reads().sizeBytes());
        batch.jobs().forEach(job -> unsentBytes.addAndGet(job.getLength()));
        budget.acquireBlocking(chargedBytes.get(), scheduler);
    }

    /** A response that several jobs share is free only when all of them are sent, or copied by their compression. */
    void recordSentBytes(int sizeBytes) {
        if (unsentBytes.addAndGet(-sizeBytes) <= 0) {
            close();
        } else if (!sharesResponses) {
            releaseBytes(sizeBytes);
        }
    }

    @Override
    public void close() {
        releaseBytes(Long.MAX_VALUE);
    }

    private void releaseBytes(long maxBytes) {
        budget.release(Math.min(maxBytes, chargedBytes.getAndUpdate(bytes -> Math.max(0, bytes - maxBytes))));
    }
}
