package io.epochstore.core.format.chunk;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * Owns the compressed extents of one checkpoint or compaction batch, and their charge. Confined to one task.
 *
 * <p>The logical length of an extent is reserved before its compression, and what the result does not need is released after it.
 */
public final class CompressionBuffers implements AutoCloseable {
    private final ExtentCodec codec;
    private final MemoryBudget budget;
    private final Scheduler scheduler;
    private final List<ByteBuf> blocks = new ArrayList<>();
    private long reservedBytes;
    private long usedBytes;

    public CompressionBuffers(ExtentCodec codec, MemoryBudget budget, Scheduler scheduler) {
        this.codec = codec;
        this.budget = budget;
        this.scheduler = scheduler;
    }

    /** Reserves {@code sizeBytes}, unless the budget lacks them. Does not block. */
    public boolean tryReserveBytes(long sizeBytes) {
        boolean granted = budget.tryAcquire(sizeBytes, /* overdraftBytes= */ 0);
        reservedBytes += granted ? sizeBytes : 0;
        return granted;
    }

    /** Blocks until {@code sizeBytes} are reserved. It must be the first reservation, or two tasks could wait for each other. */
    public void reserveBytes(long sizeBytes) {
        checkState(reservedBytes + usedBytes == 0, "%s bytes are already charged", reservedBytes + usedBytes);
        budget.acquireBlocking(sizeBytes, scheduler);
        reservedBytes = sizeBytes;
    }

    /** Returns the compressed form of {@code raw}, which is valid until {@link #close}, or else {@code raw}. */
    public ExtentContent compressExtent(ExtentContent raw) {
        checkState(raw.getLength() <= reservedBytes, "%s exceed the reservation of %s bytes", raw, reservedBytes);
        ExtentContent content = codec.compressExtent(raw, scheduler).orElse(raw);
        int storedBytes = 0;
        if (content.isCompressed()) {
            blocks.addAll(content.getSlices());
            storedBytes = content.getStoredBytes();
        }
        reservedBytes -= raw.getLength();
        usedBytes += storedBytes;
        budget.release(raw.getLength() - storedBytes);
        return content;
    }

    /** Releases the reservations of the extents that were not compressed. */
    public void releaseReservations() {
        long sizeBytes = reservedBytes;
        reservedBytes = 0;
        budget.release(sizeBytes);
    }

    @Override
    public void close() {
        blocks.forEach(ByteBuf::release);
        budget.release(reservedBytes + usedBytes);
    }
}
