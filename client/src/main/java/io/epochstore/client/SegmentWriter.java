package io.epochstore.client;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochstore.client.append.AppendFuture;
import io.epochstore.client.append.AppendPipeline;
import io.epochstore.client.append.PendingAppend;
import io.epochstore.client.append.WriterRemoval;
import io.epochstore.client.append.WriterSession;
import io.epochstore.client.flow.AppendBuffer;
import io.epochstore.client.frame.PayloadParts;
import io.epochstore.client.loop.CallbackQueue;
import io.epochstore.client.loop.EventLoop;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendAnnotation;
import io.epochstore.protocol.v1.ErrorReason;
import java.lang.ref.Reference;
import java.util.Iterator;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends to one segment, exactly once and in the order of the calls. Thread-safe. A writer holds no thread or
 * connection, so a process can have hundreds of thousands.
 *
 * <p>Appends are pipelined: do not wait for one before submitting the next. Their futures complete in order, on the
 * client's callback thread. Cancelling or completing a future affects neither its append nor {@link #flush}.
 *
 * <p>Once the future of an append fails, the writer has failed permanently and all its later appends fail too. The
 * segment therefore always holds a prefix of the writer's appends. To continue, open the writer id again.
 */
public final class SegmentWriter implements AutoCloseable {
    private static final AppendAnnotation NO_ANNOTATION = AppendAnnotation.getDefaultInstance();

    private final AppendPipeline pipeline;
    private final WriterSession session;
    private final WriterRemoval removal;
    private final boolean ownerAppliesAnnotations;

    // Guarded by this.
    private long nextSequence;
    private CompletableFuture<?> lastResult = CompletableFuture.completedFuture(null);
    private boolean closed;

    /** Why an append got no buffer memory. It fails all later appends, but lets the earlier ones finish. */
    private @Nullable RuntimeException admissionFailure;

    SegmentWriter(
            AppendPipeline pipeline,
            WriterSession session,
            WriterRemoval removal,
            long firstSequence,
            boolean ownerAppliesAnnotations) {
        this.ownerAppliesAnnotations = ownerAppliesAnnotations;
        this.pipeline = pipeline;
        this.session = session;
        this.removal = removal;
        this.nextSequence = firstSequence;
    }

    /** Returns the id of the segment that this writer appends to. */
    public long getSegmentId() {
        return session.segmentId;
    }

    /** Returns the id under which the segment deduplicates this writer's appends. */
    public UUID getWriterId() {
        try {
            removal.recordIdExposure();
            return session.writerId;
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** Returns the sequence of the last append that this writer id had applied when it was opened, or 0. */
    public long getLastSequenceAtOpen() {
        return session.lastSequenceAtOpen;
    }

    /** Returns the digest of the appends up to {@link #getLastSequenceAtOpen}, to which later payloads can be added. */
    public WriterDigest getDigestAtOpen() {
        return new WriterDigest(session.lastSequenceAtOpen, session.digestValueAtOpen);
    }

    /**
     * Verifies that the appends after {@code previous}, up to {@link #getLastSequenceAtOpen}, are stored with the first
     * of {@code payloads}, however old they are. It consumes exactly those, and makes no request.
     *
     * <p>A writer from {@link EpochstoreClient#openWriter(long, UUID)} then appends the remaining payloads. One from
     * {@link EpochstoreClient#resumeWriter} resends the verified ones first, and keeps 8 bytes for each until it has.
     *
     * @throws RequestRefusedException with {@link ErrorReason#RESEND_MISMATCH} if a payload or {@code previous} differs,
     *     {@link ErrorReason#INVALID_ARGUMENT} if {@code payloads} ends too early, {@link ErrorReason#SEQUENCE_GAP} if
     *     {@code previous} is beyond the last stored append, and {@link ErrorReason#SEQUENCE_EXPIRED} if it precedes the
     *     node's digest. The writer remains usable
     */
    public void verifyReplay(WriterDigest previous, Iterator<ByteString> payloads) {
        session.setVerifiedReplay(ReplayVerifier.verifyPayloads(session, previous, payloads, getNextSequence()));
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
     * Appends {@code payload} atomically, and blocks first while the container is too far behind, or the client's append buffer is full. If this method
     * throws, nothing was appended and the writer remains usable. If the client is closed, or the buffer stays full for
     * the request timeout, the returned future has already failed.
     *
     * @return a future that completes when the append is durable, or fails with an {@link EpochstoreException}
     * @throws RequestRefusedException if {@code payload} is empty or larger than 16 MiB
     * @throws UnavailableException if the thread is interrupted while it blocks
     * @throws IllegalStateException if the writer is closed
     */
    public CompletableFuture<AppendResult> append(ByteString payload) {
        return reserveAndSubmit(payload, PendingAppend.ANY_OFFSET, NO_ANNOTATION);
    }

    /**
     * Appends as {@link #append(ByteString)} does, but only if the segment's length is {@code expectedOffset}.
     * Otherwise the append, and with it the writer, fails with {@link ErrorReason#OFFSET_MISMATCH}.
     */
    public CompletableFuture<AppendResult> appendAt(long expectedOffset, ByteString payload) {
        return append(payload, new AppendOptions().setExpectedOffset(expectedOffset));
    }

    /**
     * Appends as {@link #append(ByteString)} does, with an event time, an attribute update or an expected offset.
     *
     * @throws RequestRefusedException with {@link ErrorReason#NODE_UNSUITABLE} if the node that opened the writer would ignore the
     *     event time or the attribute update
     */
    public CompletableFuture<AppendResult> append(ByteString payload, AppendOptions options) {
        AppendAnnotation annotation = options.toAnnotation();
        if (!ownerAppliesAnnotations && !annotation.equals(NO_ANNOTATION)) {
            throw new RequestRefusedException(
                    ErrorReason.NODE_UNSUITABLE,
                    "the owner of segment %s has version 0.2.0 or earlier, and ignores event times and attribute updates; upgrade it, and open the writer again"
                            .formatted(session.segmentId));
        }
        return reserveAndSubmit(payload, options.getExpectedOffset(), annotation);
    }

    /**
     * Appends as {@link #append(ByteString)} does, but returns empty, with no effect, instead of blocking. Use it on a
     * thread that serves many segments, so that one unavailable container does not delay the others.
     */
    public Optional<CompletableFuture<AppendResult>> tryAppend(ByteString payload) {
        validatePayload(payload);
        if (pipeline.getBuffer().tryReserve(session.bufferAccount, payload.size())) {
            return Optional.of(submitReserved(payload, PendingAppend.ANY_OFFSET, NO_ANNOTATION));
        }
        return pipeline.getBuffer().isClosed()
                ? Optional.of(failAdmission())
                : Optional.ofNullable(getRejection()).map(CompletableFuture::failedFuture);
    }

    /**
     * Blocks until all earlier appends are durable and their futures have completed. The callbacks of the last one may
     * still be running. If a callback needs a lock of the caller, or has run for the request timeout, this method waits only for
     * durability, and the futures complete later.
     *
     * @throws EpochstoreException the failure of the first append that failed, or {@link OutcomeUnknownException} if the
     *     thread is interrupted
     * @throws IllegalStateException if it would block the callback thread
     */
    public void flush() {
        long lastSequence;
        CompletableFuture<?> awaitedResult;
        RuntimeException laterFailure;
        synchronized (this) {
            lastSequence = nextSequence - 1;
            awaitedResult = lastResult;
            laterFailure = admissionFailure;
        }
        session.awaitDelivery(lastSequence, awaitedResult);
        if (laterFailure != null) {
            throw pipeline.getExceptions().createCopy(laterFailure);
        }
    }

    /** Refuses further appends, then does what {@link #flush} does. */
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        flush();
        removal.removeWhenUnreachable(this);
    }

    /**
     * Does what {@link #close} does, and then starts to delete the segment's record of this writer. The writer id must
     * never be used again, because its resends would no longer be recognized.
     */
    public CompletableFuture<Void> closeAndRemove() {
        close();
        CallbackQueue callbacks = pipeline.getLoop().getCallbacks();
        // Until the last append's callback has recorded its offset, a restarted process may resend that append.
        CompletableFuture<?> lastCallbackEnd = callbacks.toCallbackFuture(CompletableFuture.completedFuture(null));
        return callbacks.toCallbackFuture(lastCallbackEnd.thenCompose(unused -> removal.removeWriter()));
    }

    /** Closes the writer without waiting. Pending appends fail; those already sent with {@link OutcomeUnknownException}. */
    public synchronized void abort() {
        closed = true;
        pipeline.getLoop()
                .execute(() ->
                        session.fail(new UnavailableException("writer %s was aborted".formatted(session.writerId))));
    }

    /**
     * Blocks while so many appends are unacknowledged that a further one might reach its request timeout behind them. Call it
     * before each append of an upload that is faster than the network. On a thread of the client, whose wait would stop the acknowledgements, it returns at once.
     */
    public void awaitUploadWindow() {
        EventLoop loop = pipeline.getLoop();
        if (loop.isLoopThread() || loop.getCallbacks().isCallbackThread()) {
            return;
        }
        long lastSequence;
        synchronized (this) {
            lastSequence = nextSequence - 1;
        }
        CompletableFuture<Void> opening =
                CompletableFuture.allOf().thenComposeAsync(unused -> session.whenUploadWindowOpens(lastSequence), loop);
        try {
            loop.getCallbacks().awaitAppends(opening);
        } catch (InterruptedException interrupt) {
            throw pipeline.getExceptions().restoreInterrupt();
        }
    }

    private CompletableFuture<AppendResult> reserveAndSubmit(
            ByteString payload, long expectedOffset, AppendAnnotation annotation) {
        validatePayload(payload);
        int sizeBytes = payload.size() + annotation.getSerializedSize();
        if (pipeline.getBuffer().tryReserve(session.bufferAccount, sizeBytes, /* canWait= */ true)) {
            return submitReserved(payload, expectedOffset, annotation);
        }
        RuntimeException rejection = getRejection();
        if (rejection != null) {
            return CompletableFuture.failedFuture(rejection);
        }
        Optional<AppendBuffer.Waiter> reservation = pipeline.reserveMemory(session.bufferAccount, sizeBytes);
        if (reservation.isEmpty()) {
            return failAdmission();
        }
        CompletableFuture<AppendResult> result = submitReserved(payload, expectedOffset, annotation);
        pipeline.awaitReturn(reservation.get());
        return result;
    }

    private CompletableFuture<AppendResult> submitReserved(
            ByteString payload, long expectedOffset, AppendAnnotation annotation) {
        int crc32c = PayloadParts.computeCrc32c(payload);
        synchronized (this) {
            if (closed || admissionFailure != null || session.getFailure() != null) {
                pipeline.getBuffer().release(session.bufferAccount, payload.size() + annotation.getSerializedSize());
                return CompletableFuture.failedFuture(requireNonNull(getRejection()));
            }
            var result = new ResultFuture(pipeline.getLoop().getCallbacks());
            pipeline.submitAppend(
                    new PendingAppend(session, nextSequence++, expectedOffset, annotation, payload, crc32c, result));
            lastResult = result;
            return result;
        }
    }

    /** Returns the exception of every further append, or null if the writer accepts appends. */
    private synchronized @Nullable RuntimeException getRejection() {
        checkState(!closed, "writer %s is closed", session.writerId);
        WriterSession.Failure failure = session.getFailure();
        return failure == null ? admissionFailure : failure.cause();
    }

    private synchronized CompletableFuture<AppendResult> failAdmission() {
        if (getRejection() == null) {
            admissionFailure = pipeline.getBuffer().isClosed()
                    ? pipeline.getExceptions().createClosedClient()
                    : new UnavailableException(
                            "append to container %s timed out after %s ms: the append buffer is full, or the container has too many unacknowledged appends"
                                    .formatted(
                                            session.containerId,
                                            pipeline.getTimeout().toMillis()));
        }
        return CompletableFuture.failedFuture(requireNonNull(getRejection()));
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

    private static final class ResultFuture extends AppendFuture<AppendResult> {
        ResultFuture(CallbackQueue queue) {
            super(queue);
        }

        @Override
        protected AppendResult createResult(long sequence, long offset) {
            return new AppendResult(sequence, offset);
        }
    }
}
