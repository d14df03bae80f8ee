package io.epochstore.core.format.log;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SlotWriter;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The log of one epoch, as its owner writes it. It pulls each chunk from a {@link Source} at the moment when the PUT can
 * start, so operations wait in the source's open chunk and never as encoded chunks. Confined to one executor.
 *
 * <p>Up to {@link Format#LOG_WINDOW} slots are in flight. A chunk is committed only when it and every earlier chunk are
 * stored, since a successor recovers nothing above the first slot that it seals.
 */
public final class EpochLog implements AutoCloseable {
    /** Supplies chunks and receives their outcomes, on the log's executor. Any method may call the log. */
    public interface Source {
        /**
         * Returns the chunk for {@code slot}, or null if there is none until the next {@link #requestAppend}.
         *
         * @param committedOffset the lowest uncommitted slot, for the chunk's header
         */
        @Nullable
        LogChunk takeChunk(LogKey slot, long committedOffset);

        /** Returns the next committed chunk to the source, which must close it. */
        void onCommitted(LogChunk chunk);

        /**
         * Reports, at most once, that the log has closed itself. The outcome of every unreported chunk is unknown.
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
    private final LogKey firstSlot;
    private final Scheduler scheduler;
    private final SerialExecutor executor;
    private final Source source;
    private final Deque<PendingChunk> window = new ArrayDeque<>();
    private long committedOffset;
    private long nextOffset;
    private boolean appendRequested;
    private boolean pulling;
    private boolean closed;

    public EpochLog(
            ContainerStore store, LogKey firstSlot, Scheduler scheduler, SerialExecutor executor, Source source) {
        this.store = store;
        this.firstSlot = firstSlot;
        this.scheduler = scheduler;
        this.executor = executor;
        this.source = source;
    }

    /** Returns the lowest uncommitted slot. */
    public long getCommittedOffset() {
        return committedOffset;
    }

    /** Returns the slot of the next chunk. */
    public LogKey getNextSlot() {
        return (LogKey) firstSlot.withOffset(nextOffset);
    }

    /**
     * Makes the log call {@link Source#takeChunk} once, as soon as it can write, which may be before this returns. The
     * source enforces the limits on the live log.
     */
    public void requestAppend() {
        appendRequested = true;
        pullChunks();
    }

    /** Releases the uncommitted chunks and ends all callbacks. PUTs in flight may still take effect. Idempotent. */
    @Override
    public void close() {
        closed = true;
        window.forEach(pending -> pending.chunk.close());
        window.clear();
    }

    private void pullChunks() {
        if (pulling) {
            return;
        }
        pulling = true;
        while (appendRequested && !closed && window.size() < Format.LOG_WINDOW) {
            appendRequested = false;
            LogChunk chunk = source.takeChunk(getNextSlot(), committedOffset);
            if (chunk != null) {
                writeChunk(chunk);
            }
        }
        pulling = false;
    }

    private void writeChunk(LogChunk chunk) {
        var pending = new PendingChunk(chunk);
        window.addLast(pending);
        nextOffset++;
        ByteBuf content = chunk.bytes().retainedDuplicate();
        Futures.addCallback(
                SlotWriter.writeSlotAsync(store, chunk.header().key(), content, scheduler)
                        .whenComplete((_, _) -> content.release()),
                _ -> executor.execute(() -> onStored(pending)),
                cause -> executor.execute(() -> onWriteFailed(cause)));
    }

    private void onStored(PendingChunk pending) {
        pending.stored = true;
        while (!window.isEmpty() && window.getFirst().stored) {
            committedOffset++;
            source.onCommitted(window.removeFirst().chunk);
        }
        pullChunks();
    }

    private void onWriteFailed(Throwable cause) {
        if (!closed) {
            close();
            source.onFailed(cause);
        }
    }
}
