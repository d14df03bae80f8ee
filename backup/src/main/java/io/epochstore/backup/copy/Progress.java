package io.epochstore.backup.copy;

import java.util.concurrent.atomic.AtomicLong;

/** The counters of one operation, which another thread may display. Thread-safe. */
public final class Progress {
    private final AtomicLong plannedChunkCount = new AtomicLong();
    private final AtomicLong plannedBytes = new AtomicLong();
    private final AtomicLong finishedChunkCount = new AtomicLong();
    private final AtomicLong finishedBytes = new AtomicLong();
    private final AtomicLong transferredBytes = new AtomicLong();

    /** {@code transferredBytes} omits the chunks that the target already had. The planned totals grow until all tables are read. */
    public record Totals(
            long plannedChunkCount,
            long plannedBytes,
            long finishedChunkCount,
            long finishedBytes,
            long transferredBytes) {}

    public void addPlanned(long sizeBytes) {
        plannedChunkCount.incrementAndGet();
        plannedBytes.addAndGet(sizeBytes);
    }

    /** Removes the unfinished chunks from the planned totals, before an attempt that plans them again. No chunk may be in progress. */
    public void discardUnfinished() {
        plannedChunkCount.set(finishedChunkCount.get());
        plannedBytes.set(finishedBytes.get());
    }

    public void addFinished(long sizeBytes) {
        finishedChunkCount.incrementAndGet();
        finishedBytes.addAndGet(sizeBytes);
    }

    public void addTransferred(long sizeBytes) {
        transferredBytes.addAndGet(sizeBytes);
    }

    public Totals getTotals() {
        return new Totals(
                plannedChunkCount.get(),
                plannedBytes.get(),
                finishedChunkCount.get(),
                finishedBytes.get(),
                transferredBytes.get());
    }
}
