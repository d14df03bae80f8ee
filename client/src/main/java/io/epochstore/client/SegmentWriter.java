package io.epochstore.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.OpenWriterReply;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends to one segment, exactly once and in the order of the calls. Thread-safe. A writer holds no thread or
 * connection, so a process can have hundreds of thousands.
 *
 * <p>Appends are pipelined: do not wait for one before submitting the next. Their futures complete in order, on the
 * client's callback thread. Cancelling a future does not withdraw its append.
 *
 * <p>Once the future of an append fails, the writer has failed permanently and all its later appends fail too. The
 * segment therefore always holds a prefix of the writer's appends. To continue, open the writer id again.
 */
public final class SegmentWriter implements AutoCloseable {
    private final AppendPipeline pipeline;
    private final WriterSession session;

    // Guarded by this.
    private long nextSequence;
    private @Nullable CompletableFuture<AppendResult> lastResult;
    private boolean closed;

    SegmentWriter(AppendPipeline pipeline, long segmentId, UUID writerId, OpenWriterReply opened, long firstSequence) {
        this.pipeline = pipeline;
        this.session = new WriterSession(pipeline, segmentId, writerId, opened, firstSequence);
        this.nextSequence = firstSequence;
    }

    /** Returns the id of the segment that this writer appends to. */
    public long getSegmentId() {
        return session.segmentId;
    }

    /** Returns the id under which the segment deduplicates this writer's appends. */
    public UUID getWriterId() {
        return session.writerId;
    }

    /** Returns the sequence of the last append that this writer id had applied when it was opened, or 0. */
    public long getLastSequenceAtOpen() {
        return session.lastSequenceAtOpen;
    }

    /** Returns the sequence that the next append will get. */
    public synchronized long getNextSequence() {
        return nextSequence;
    }

    /** Appends a copy of {@code payload}, as {@link #append(ByteString)} does. */
    public CompletableFuture<AppendResult> append(byte[] payload) {
        return append(ByteString.copyFrom(payload));
    }

    /**
     * Appends {@code payload} atomically, and blocks first while the client's append buffer is full. If this method
     * throws, nothing was appended and the writer remains usable.
     *
     * @return a future that completes when the append is durable, or fails with an {@link EpochstoreException}
     * @throws RequestRefusedException if {@code payload} is empty or larger than 16 MiB
     * @throws UnavailableException if the thread is interrupted while it blocks
     * @throws IllegalStateException if the writer is closed
     */
    public CompletableFuture<AppendResult> append(ByteString payload) {
        return reserveAndSubmit(payload, PendingAppend.ANY_OFFSET);
    }

    /**
     * Appends as {@link #append(ByteString)} does, but only if the segment's length is {@code expectedOffset}.
     * Otherwise the append, and with it the writer, fails with {@link ErrorReason#OFFSET_MISMATCH}.
     */
    public CompletableFuture<AppendResult> appendAt(long expectedOffset, ByteString payload) {
        if (expectedOffset < 0) {
            throw new RequestRefusedException(
                    ErrorReason.INVALID_ARGUMENT, "expectedOffset %s is negative".formatted(expectedOffset));
        }
        return reserveAndSubmit(payload, expectedOffset);
    }

    /**
     * Appends as {@link #append(ByteString)} does, but returns empty, with no effect, instead of blocking. Use it on a
     * thread that serves many segments, so that one unavailable container does not delay the others.
     */
    public Optional<CompletableFuture<AppendResult>> tryAppend(ByteString payload) {
        validatePayload(payload);
        return pipeline.getBuffer().tryReserve(session.containerId, payload.size())
                ? Optional.of(submitReserved(payload, PendingAppend.ANY_OFFSET))
                : Optional.empty();
    }

    /**
     * Blocks until all earlier appends are durable.
     *
     * @throws EpochstoreException the failure of the first append that failed
     * @throws IllegalStateException if called on the callback thread, where it would deadlock
     */
    public void flush() {
        CompletableFuture<AppendResult> last;
        synchronized (this) {
            last = lastResult;
        }
        if (last == null) {
            return;
        }
        checkState(last.isDone() || !pipeline.getLoop().isCallbackThread(), "flush would block the callback thread");
        try {
            Errors.awaitResult(last);
        } catch (EpochstoreException lastFailure) {
            WriterSession.Failure failure = session.getFailure();
            throw failure == null ? new OutcomeUnknownException(lastFailure) : failure.oldestFailure();
        }
    }

    /** Refuses further appends, then does what {@link #flush} does. */
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        flush();
    }

    /** Closes the writer without waiting. Pending appends fail; those already sent with {@link OutcomeUnknownException}. */
    public synchronized void abort() {
        closed = true;
        pipeline.getLoop()
                .execute(() ->
                        session.fail(new UnavailableException("writer %s was aborted".formatted(session.writerId))));
    }

    private CompletableFuture<AppendResult> reserveAndSubmit(ByteString payload, long expectedOffset) {
        validatePayload(payload);
        try {
            AppendBuffer buffer = pipeline.getBuffer();
            if (!buffer.tryReserve(session.containerId, payload.size())) {
                pipeline.getLoop().waitForAppends(() -> buffer.reserve(session.containerId, payload.size()));
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("interrupted while waiting for append buffer memory");
        }
        return submitReserved(payload, expectedOffset);
    }

    private CompletableFuture<AppendResult> submitReserved(ByteString payload, long expectedOffset) {
        int crc32c = PayloadChecksum.computeCrc32c(payload);
        synchronized (this) {
            WriterSession.Failure failure = session.getFailure();
            if (closed || failure != null) {
                pipeline.getBuffer().release(session.containerId, payload.size());
                checkState(!closed, "writer %s is closed", session.writerId);
                return CompletableFuture.failedFuture(requireNonNull(failure).cause());
            }
            var append = new PendingAppend(session, nextSequence++, expectedOffset, payload, crc32c);
            lastResult = append.result;
            pipeline.submitAppend(append);
            return append.result;
        }
    }

    private static void validatePayload(ByteString payload) {
        if (payload.isEmpty()) {
            throw new RequestRefusedException(ErrorReason.INVALID_ARGUMENT, "append payload is empty");
        }
        if (payload.size() > ProtocolLimits.MAX_APPEND_BYTES) {
            throw new RequestRefusedException(
                    ErrorReason.APPEND_TOO_LARGE,
                    "append of %s bytes exceeds the limit of %s bytes"
                            .formatted(payload.size(), ProtocolLimits.MAX_APPEND_BYTES));
        }
    }
}
