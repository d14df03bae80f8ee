package io.epochstore.core.read.range;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An asynchronous read of one committed byte range of a segment. Thread-safe; only {@link #prefetch} blocks. */
public final class SegmentReader implements AutoCloseable {
    private final Scheduler scheduler;

    /** Used by the task of the outstanding {@link #readNext} call, or by {@link #close} when there is none. */
    private final ReadAheadQueue queue;

    private boolean reading;
    private boolean closed;

    /** Creates a reader whose buffers are charged to the read budget until they are returned. Makes no request. */
    SegmentReader(
            ReadSource source,
            String tenant,
            long segmentId,
            long startOffset,
            long endOffset,
            Scheduler scheduler,
            ReadResources resources) {
        this.scheduler = scheduler;
        queue = new ReadAheadQueue(source, tenant, segmentId, startOffset, endOffset, scheduler, resources);
    }

    /** Must precede the first read. */
    public void setGuard(ReadGuard guard) {
        queue.setGuard(guard);
    }

    /** Returns the object whose bytes the outstanding or failed call has awaited, or null if it has awaited none yet. */
    public @Nullable ChunkKey getAwaitedObject() {
        return queue.getAwaitedObject();
    }

    /**
     * Starts the first requests, whose bytes stay charged until {@link #readNext} returns them. Blocks to locate the bytes
     * and for the budget. Call it before the reader is shared. After a failure the reader holds nothing.
     */
    public void prefetch() {
        try {
            queue.fillWindow();
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    /**
     * Returns the next bytes, or empty after the end of the range. The caller releases the buffer, also if it has closed
     * this reader meanwhile. At most one call may be outstanding. A failure closes the reader.
     */
    public CompletableFuture<Optional<ByteBuf>> readNext() {
        return readNext(_ -> {});
    }

    /** See {@link io.epochstore.core.api.RangeRead#readNext(IntConsumer)}. */
    public CompletableFuture<Optional<ByteBuf>> readNext(IntConsumer chargeBytes) {
        return startRead(() -> {
            if (!queue.loadHead()) {
                return Optional.empty();
            }
            chargeBytes.accept(requireNonNull(queue.peekHead()).readableBytes());
            return Optional.of(queue.takeHead());
        });
    }

    /**
     * Like {@link #readNext}, but the bytes stay in this reader, and charged, until {@link #takeLoaded}. The result is false
     * after the end of the range.
     */
    public CompletableFuture<Boolean> loadNext() {
        return startRead(queue::loadHead);
    }

    /** Returns the next bytes without retaining them, or null if they are not loaded. No call may be outstanding. */
    public @Nullable ByteBuf peekLoaded() {
        return queue.peekHead();
    }

    /** Removes the result of {@link #peekLoaded}, which the caller releases. */
    public ByteBuf takeLoaded() {
        return queue.takeHead();
    }

    /** Returns the segment offset of the next bytes. No call may be outstanding. */
    public long getNextOffset() {
        return queue.getReturnedOffset();
    }

    /** Returns whether the rest of the range is in memory. No call may be outstanding. */
    public boolean isFullyLoaded() {
        return queue.isFullyLoaded();
    }

    private <T> CompletableFuture<T> startRead(Supplier<T> read) {
        synchronized (this) {
            checkState(!reading, "another readNext call is outstanding");
            if (closed) {
                return CompletableFuture.failedFuture(new CancellationException("segment reader is closed"));
            }
            reading = true;
        }
        return scheduler.fork("segment-read", () -> {
            try {
                return read.get();
            } catch (RuntimeException failure) {
                close();
                throw failure;
            } finally {
                finishRead();
            }
        });
    }

    /** Releases the read-ahead. An outstanding call fails if it waits for the store. Idempotent. */
    @Override
    public void close() {
        boolean ownsQueue;
        synchronized (this) {
            ownsQueue = !closed && !reading;
            closed = true;
        }
        queue.cancelRequests();
        if (ownsQueue) {
            queue.discardReadAhead();
        }
    }

    private void finishRead() {
        boolean closedDuringRead;
        synchronized (this) {
            reading = false;
            closedDuringRead = closed;
        }
        if (closedDuringRead) {
            queue.discardReadAhead();
        }
    }
}
