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
 * <p>The logical length of an extent is reserved before its compression. After it, only the result is charged.
 */
public final class CompressionBuffers implements AutoCloseable {
    private final ExtentCodec codec;
    private final MemoryBudget reservationBudget;
    private final MemoryBudget resultBudget;
    private final Scheduler scheduler;
    private final List<ByteBuf> blocks = new ArrayList<>();
    private long reservedBytes;
    private long usedBytes;

    public CompressionBuffers(
            ExtentCodec codec, MemoryBudget reservationBudget, MemoryBudget resultBudget, Scheduler scheduler) {
        this.codec = codec;
        this.reservationBudget = reservationBudget;
        this.resultBudget = resultBudget;
        this.scheduler = scheduler;
    }

    /** Reserves {@code sizeBytes}, unless the budget lacks them. Does not block. */
    public boolean tryReserveBytes(long sizeBytes) {
        boolean granted = reservationBudget.tryAcquire(sizeBytes, /* overdraftBytes= */ 0);
        reservedBytes += granted ? sizeBytes : 0;
        return granted;
    }

    /** Blocks until {@code sizeBytes} are reserved. No other reservation may be unused, or two tasks could wait for each other. */
    public void reserveBytes(long sizeBytes) {
        checkState(reservedBytes == 0, "%s bytes are already reserved", reservedBytes);
        reservationBudget.acquireBlocking(sizeBytes, scheduler);
        reservedBytes = sizeBytes;
    }

    /** Returns the compressed form of {@code raw}, which is valid until {@link #close}, or else {@code raw}. */
    public ExtentContent compressExtent(ExtentContent raw) {
        checkState(raw.getLength() <= reservedBytes, "%s exceed the reservation of %s bytes", raw, reservedBytes);
        ExtentContent content = codec.compressExtent(raw, scheduler).orElse(raw);
        if (content.isCompressed()) {
            blocks.addAll(content.getSlices());
            resultBudget.charge(content.getStoredBytes());
            usedBytes += content.getStoredBytes();
        }
        reservedBytes -= raw.getLength();
        reservationBudget.release(raw.getLength());
        return content;
    }

    @Override
    public void close() {
        blocks.forEach(ByteBuf::release);
        reservationBudget.release(reservedBytes);
        resultBudget.release(usedBytes);
    }
}
