package io.epochstore.core.format.log;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SlotWriter;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Writes an epoch's log with up to {@link Format#LOG_WINDOW} concurrent PUTs, and reports commits in slot order.
 *
 * <p>A chunk is committed only when it and every earlier chunk exist: a successor recovers nothing above the first slot
 * that it manages to seal. All methods and callbacks run on the executor given to the constructor.
 */
public final class LogWriter implements AutoCloseable {
    /** Receives the outcome of writes. A callback may call the writer. */
    public interface Listener {
        /** Reports the next committed chunk, which the listener now owns and must close. */
        void onCommitted(LogChunk chunk);

        /**
         * Reports, at most once, that the writer has closed itself. The outcome of every unreported chunk is unknown.
         *
         * @param cause a {@link FencedException} if the log is sealed
         */
        void onFailed(Throwable cause);
    }

    private static final class PendingChunk {
        final LogChunk chunk;
        boolean stored;

        PendingChunk(LogChunk chunk) {
            this.chunk = chunk;
        }
    }

    private final ContainerStore store;
    private final long epoch;
    private final ByteBufAllocator allocator;
    private final Scheduler scheduler;
    private final SerialExecutor executor;
    private final Listener listener;
    private final Deque<PendingChunk> window = new ArrayDeque<>();
    private long committedOffset;
    private long nextOffset;
    private boolean closed;

    public LogWriter(
            ContainerStore store,
            long epoch,
            ByteBufAllocator allocator,
            Scheduler scheduler,
            SerialExecutor executor,
            Listener listener) {
        this.store = store;
        this.epoch = epoch;
        this.allocator = allocator;
        this.scheduler = scheduler;
        this.executor = executor;
        this.listener = listener;
    }

    /** Returns whether {@link #write} may be called. The caller also enforces the limits on the live log. */
    public boolean hasCapacity() {
        return !closed && window.size() < Format.LOG_WINDOW;
    }

    /** Returns the lowest uncommitted slot. */
    public long getCommittedOffset() {
        return committedOffset;
    }

    /** Returns the slot that the next write takes. */
    public long getNextOffset() {
        return nextOffset;
    }

    /** Copies {@code batch} into the chunk for the next slot, starts its PUT, and returns its header. */
    public LogHeader write(LogBatch batch, long commitTimeMillis) {
        checkState(
                hasCapacity(),
                "log writer is closed or full: committedOffset %s, nextOffset %s",
                committedOffset,
                nextOffset);
        var key = new LogKey(store.containerId(), epoch, nextOffset);
        var pending = new PendingChunk(
                batch.assembleChunk(store.clusterId(), key, committedOffset, commitTimeMillis, allocator));
        window.addLast(pending);
        nextOffset++;
        ByteBuf content = pending.chunk.bytes().retainedDuplicate();
        Futures.addCallback(
                SlotWriter.writeSlotAsync(store, key, content, scheduler).whenComplete((_, _) -> content.release()),
                _ -> executor.execute(() -> onStored(pending)),
                cause -> executor.execute(() -> onUploadFailed(cause)));
        return pending.chunk.header();
    }

    /** Releases the uncommitted chunks and ends all callbacks. PUTs in flight may still take effect. Idempotent. */
    @Override
    public void close() {
        closed = true;
        window.forEach(pending -> pending.chunk.close());
        window.clear();
    }

    private void onStored(PendingChunk pending) {
        pending.stored = true;
        while (!window.isEmpty() && window.getFirst().stored) {
            committedOffset++;
            listener.onCommitted(window.removeFirst().chunk);
        }
    }

    private void onUploadFailed(Throwable cause) {
        if (!closed) {
            close();
            listener.onFailed(cause);
        }
    }
}
