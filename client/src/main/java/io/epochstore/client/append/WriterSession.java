package io.epochstore.client.append;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.epochstore.client.call.Errors;
import io.epochstore.client.flow.AppendBuffer;
import io.epochstore.client.flow.SequenceWatermark;
import io.epochstore.client.flow.UploadCredits;
import io.epochstore.client.loop.CallbackQueue;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.OpenWriterReply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The state of one generation of a writer. It passes a bounded window of appends to the container's queue, resolves
 * them in sequence order, and decides which outcomes are unknown when it fails. Confined to the event loop, except for
 * its final fields and the methods that state otherwise.
 */
public final class WriterSession {
    /** A writer with this many unacknowledged bytes moves to a bulk connection. */
    public static final int BULK_THRESHOLD_BYTES = 2 << 20;

    /** The delay before a resend to a node that failed to read the writer's or the segment's metadata. */
    private static final Duration NODE_FAILURE_DELAY = Duration.ofMillis(500);

    public final long segmentId;
    public final int containerId;
    public final UUID writerId;
    final long generation;
    public final long lastSequenceAtOpen;
    public final long digestValueAtOpen;

    /** The node's digest covers the appends after this sequence. */
    public final long digestStartSequence;

    public final AppendBuffer.Account bufferAccount;

    private final AppendPipeline pipeline;
    private final Deque<PendingAppend> window = new ArrayDeque<>(2);
    private final Deque<PendingAppend> backlog = new ArrayDeque<>(0);

    /** Changes only while the window is empty, because appends on different connections can overtake each other. */
    private @Nullable ContainerAppendQueue queue;

    /** Whether the window has reached the bulk threshold since {@link #queue} was selected. */
    private boolean bulkThresholdReached;

    private boolean bulkWriter;
    private long windowBytes;
    private long acknowledgedSequence;

    /** Whether the pipeline lists this writer as active. */
    private boolean active;

    private boolean resendScheduled;
    private @Nullable Long callbackWaitStartNanos;

    /** Null unless the writer is used for an upload. */
    private UploadCredits.@Nullable Upload uploadWindow;

    private @Nullable CompletableFuture<Void> uploadWindowOpening;

    /** The last append that was submitted before {@link #uploadWindowOpening}. It may still linger in the pipeline. */
    private long uploadSequence;

    /** The last sequence that is acknowledged or has failed. */
    private final SequenceWatermark resolvedSequence;

    /** The last sequence whose result has reached the callback thread. */
    private final SequenceWatermark deliveringSequence;

    /**
     * The last sequence whose future has completed and run its dependent actions. Only those offsets may be dropped by
     * the node: a result that is still queued for the callback thread is lost if the process ends.
     */
    private volatile long deliveredSequence;

    private volatile @Nullable Failure failure;
    private volatile VerifiedReplay verifiedReplay = VerifiedReplay.NONE;

    public WriterSession(
            AppendPipeline pipeline, long segmentId, UUID writerId, OpenWriterReply opened, long firstSequence) {
        this.pipeline = pipeline;
        this.segmentId = segmentId;
        this.containerId = Routing.getContainerOfSegment(segmentId);
        this.bufferAccount = pipeline.getBuffer().openAccount(containerId);
        this.writerId = writerId;
        this.generation = opened.getGeneration();
        this.lastSequenceAtOpen = opened.getLastSequence();
        this.digestValueAtOpen = opened.getDigest();
        this.digestStartSequence = opened.getLastSequence() - opened.getDigestAppendCount();
        this.acknowledgedSequence = firstSequence - 1;
        this.resolvedSequence = new SequenceWatermark(firstSequence - 1);
        this.deliveringSequence = new SequenceWatermark(firstSequence - 1);
        this.deliveredSequence = firstSequence - 1;
    }

    /** Thread-safe. */
    @Nullable
    public Failure getFailure() {
        return failure;
    }

    /** Thread-safe. */
    public void setVerifiedReplay(VerifiedReplay replay) {
        verifiedReplay = replay;
    }

    boolean isVerifiedResend(PendingAppend append) {
        return verifiedReplay.contains(append);
    }

    /**
     * Blocks until the appends up to {@code sequence} have results, and throws the first failure. It also waits for their
     * futures, unless that would deadlock. Thread-safe.
     *
     * @param lastResult the future of that sequence. Its callbacks are not awaited, since they may wait for the caller
     */
    public void awaitDelivery(long sequence, CompletableFuture<?> lastResult) {
        CallbackQueue callbacks = pipeline.getLoop().getCallbacks();
        if (callbacks.isCallbackThread()) {
            checkState(
                    deliveringSequence.hasReached(sequence) || failure != null,
                    "flush would block the callback thread");
        } else {
            try {
                callbacks.awaitAppends(resolvedSequence.whenReached(sequence));
                callbacks.awaitUnlessDeadlocked(deliveringSequence.whenReached(sequence));
            } catch (InterruptedException interrupt) {
                throw pipeline.getExceptions()
                        .createOutcomeUnknown(pipeline.getExceptions().restoreInterrupt());
            }
            // The callback thread's next step completes it. A dependent action could queue behind the application's.
            while (!lastResult.isDone() && deliveringSequence.hasReached(sequence)) {
                LockSupport.parkNanos(1);
            }
        }
        Failure current = failure;
        if (current != null && current.oldestSequence() <= sequence) {
            throw pipeline.getExceptions().createCopy(current.oldestFailure());
        }
    }

    void addAppend(PendingAppend append, long nowNanos) {
        Failure current = failure;
        if (current != null) {
            rejectAppend(append, current.cause());
            return;
        }
        backlog.add(append);
        append.timeoutStartNanos = nowNanos;
        if (!active) {
            active = true;
            pipeline.addActiveWriter(this);
        }
        fillWindow();
        reportUploadWindow();
    }

    /** Returns whether the writer has no unresolved append, in which case its next append activates it again. */
    boolean deactivateIfIdle() {
        active = !window.isEmpty() || !backlog.isEmpty();
        return !active;
    }

    /** Fails the writer if a blocked callback has kept its backlog from being sent for the request timeout. */
    void expireCallbackWait() {
        Duration timeout = pipeline.getTimeout();
        if (callbackWaitStartNanos != null
                && window.isEmpty()
                && !backlog.isEmpty()
                && pipeline.getLoop().getTimeSince(callbackWaitStartNanos).compareTo(timeout) > 0) {
            fail(pipeline.getExceptions()
                    .createUnavailable("append of writer %s timed out after %s ms: a callback has not returned"
                            .formatted(writerId, timeout.toMillis())));
        }
    }

    /** Sends appends for as long as the node can also keep the offset of every undelivered result. */
    private void fillWindow() {
        CallbackQueue callbacks = pipeline.getLoop().getCallbacks();
        // A callback that waits for appends delivers nothing meanwhile, so waiting for it would deadlock.
        long baseSequence = callbacks.isWaitingForAppends() ? acknowledgedSequence : deliveredSequence;
        while (!backlog.isEmpty()
                && !resendScheduled
                && !isDrainingWindow()
                && !isAwaitingResends()
                && backlog.element().sequence - baseSequence <= ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS) {
            addToWindow(backlog.remove());
        }
        if (!backlog.isEmpty() && baseSequence < acknowledgedSequence && callbackWaitStartNanos == null) {
            callbackWaitStartNanos = pipeline.getLoop().nanoTime();
            callbacks.addProgressListener(() -> {
                callbackWaitStartNanos = null;
                fillWindow();
            });
        }
    }

    /** Returns whether new appends wait for an empty window, so that the writer can move to a bulk connection. */
    private boolean isDrainingWindow() {
        return bulkThresholdReached && !bulkWriter && !window.isEmpty();
    }

    /** Returns whether the next append is new, and could apply although the node refuses a resend that precedes it. */
    private boolean isAwaitingResends() {
        return acknowledgedSequence < lastSequenceAtOpen && backlog.element().sequence > lastSequenceAtOpen;
    }

    private void addToWindow(PendingAppend append) {
        if (queue == null || window.isEmpty()) {
            bulkWriter = bulkThresholdReached || append.sizeBytes >= BULK_THRESHOLD_BYTES;
            bulkThresholdReached = false;
            queue = pipeline.selectQueue(containerId, bulkWriter);
        }
        window.add(append);
        windowBytes += append.sizeBytes;
        bulkThresholdReached |= windowBytes >= BULK_THRESHOLD_BYTES;
        queue.addAppend(append);
    }

    /** Returns whether every earlier append of this writer is acknowledged. */
    boolean isOldest(PendingAppend append) {
        return append.sequence == acknowledgedSequence + 1;
    }

    AppendHeader createHeader(PendingAppend append, long requestId) {
        AppendHeader.Builder header = AppendHeader.newBuilder()
                .setRequestId(requestId)
                .setSegmentId(segmentId)
                .setWriterIdHigh(writerId.getMostSignificantBits())
                .setWriterIdLow(writerId.getLeastSignificantBits())
                .setGeneration(generation)
                .setSequence(append.sequence)
                .setAcknowledgedSequence(deliveredSequence)
                .setLength(append.payload.size())
                .setCrc32C(append.crc32c);
        if (append.expectedOffset != PendingAppend.ANY_OFFSET) {
            header.setExpectedOffset(append.expectedOffset);
        }
        return header.build();
    }

    void acknowledgeOldest(long offset) {
        if (uploadWindow != null) {
            uploadWindow.recordAcknowledgement(
                    window.element().sizeBytes, pipeline.getLoop().nanoTime());
        }
        PendingAppend append = window.remove();
        windowBytes -= append.sizeBytes;
        acknowledgedSequence = append.sequence;
        if (acknowledgedSequence == lastSequenceAtOpen) {
            verifiedReplay = VerifiedReplay.NONE;
        }
        completeAppend(append, append.result, offset);
        fillWindow();
        reportUploadWindow();
    }

    /** Completes when the {@link UploadCredits} have room after {@code submittedSequence}, as they have after a failure. */
    public CompletableFuture<Void> whenUploadWindowOpens(long submittedSequence) {
        uploadSequence = Math.max(uploadSequence, submittedSequence);
        if (uploadWindow == null) {
            uploadWindow = pipeline.getUploadCredits().addUpload();
        }
        if (uploadWindowOpening == null || uploadWindowOpening.isDone()) {
            uploadWindowOpening = new CompletableFuture<>();
        }
        CompletableFuture<Void> opening = uploadWindowOpening;
        reportUploadWindow();
        return opening;
    }

    private void reportUploadWindow() {
        if (uploadWindow == null) {
            return;
        }
        long awaitedCount = failure == null ? uploadSequence - acknowledgedSequence : 0;
        uploadWindow.setUnacknowledged(
                Math.max(awaitedCount, window.size() + backlog.size()),
                failure == null ? pipeline.getBuffer().getTotalBytes(bufferAccount) : 0);
        // The later appends of another thread must not extend the wait without a bound.
        if (uploadWindowOpening != null
                && (awaitedCount <= 0 || uploadWindow.hasRoom(pipeline.getLoop().nanoTime()))) {
            uploadWindowOpening.complete(null);
        }
    }

    /**
     * Handles an error of the oldest append that the queue does not retry. After a failure of the node, this writer alone
     * resends until the request timeout, so that damage to its metadata does not delay the container's other writers.
     */
    void refuseOldest(ErrorDetail error) {
        PendingAppend oldest = window.element();
        // The last resend needs time for its reply, since a timeout would leave its outcome unknown.
        long maxAgeNanos = TimeUnit.NANOSECONDS.convert(pipeline.getTimeout()) - 2 * NODE_FAILURE_DELAY.toNanos();
        if (Errors.isNodeFailure(error)
                && !oldest.hasTimedOut(maxAgeNanos, pipeline.getLoop().nanoTime())) {
            scheduleResend();
            return;
        }
        // A node checks these conditions after deduplication, and they are irreversible, so they decide every attempt.
        boolean conclusive = error.getReason() == ErrorReason.SEGMENT_SEALED
                || error.getReason() == ErrorReason.RESEND_MISMATCH
                || (error.getReason() == ErrorReason.OFFSET_MISMATCH && error.getOffset() > oldest.expectedOffset);
        failAppends(pipeline.getExceptions().createRefusal(error), !conclusive && isPossiblyApplied(oldest));
    }

    private void scheduleResend() {
        while (!window.isEmpty()) {
            backlog.addFirst(window.removeLast().withdrawFromQueue());
        }
        windowBytes = 0;
        resendScheduled = true;
        pipeline.getLoop().schedule(NODE_FAILURE_DELAY, () -> {
            resendScheduled = false;
            fillWindow();
        });
    }

    /** Fails the writer and all its unresolved appends. Does nothing if it has already failed. */
    public void fail(RuntimeException cause) {
        if (failure == null) {
            PendingAppend oldest = window.isEmpty() ? backlog.peek() : window.peek();
            failAppends(cause, oldest != null && isPossiblyApplied(oldest));
        }
    }

    private void failAppends(RuntimeException cause, boolean oldestPossiblyApplied) {
        RuntimeException oldestFailure =
                oldestPossiblyApplied ? pipeline.getExceptions().createOutcomeUnknown(cause) : cause;
        failure = new Failure(cause, acknowledgedSequence + 1, oldestFailure);
        // A node refuses a sequence gap, so an append can have been applied only if all earlier ones can.
        boolean possiblyApplied = oldestPossiblyApplied;
        for (PendingAppend append : Iterables.concat(window, backlog)) {
            possiblyApplied &= isPossiblyApplied(append);
            rejectAppend(append, possiblyApplied ? oldestFailure : cause);
        }
        window.clear();
        backlog.clear();
        reportUploadWindow();
    }

    private boolean isPossiblyApplied(PendingAppend append) {
        return append.ambiguousAttemptCount > 0 || append.sequence <= lastSequenceAtOpen;
    }

    private <R> void completeAppend(PendingAppend append, AppendFuture<R> result, long offset) {
        pipeline.getBuffer().releaseAcknowledged(bufferAccount, append.sizeBytes);
        resolveAppend(append, result, CompletableFuture.completedFuture(result.createResult(append.sequence, offset)));
    }

    private void rejectAppend(PendingAppend append, RuntimeException exception) {
        pipeline.getBuffer().release(bufferAccount, append.sizeBytes);
        resolveAppend(append, append.result, CompletableFuture.failedFuture(exception));
    }

    private <R> void resolveAppend(PendingAppend append, AppendFuture<R> result, CompletableFuture<R> outcome) {
        append.payload = ByteString.EMPTY;
        pipeline.getLoop().getCallbacks().queueResult(result, outcome, () -> {
            deliveringSequence.advanceTo(append.sequence);
            result.deliverOutcome(outcome);
            if (!outcome.isCompletedExceptionally()) {
                deliveredSequence = append.sequence;
            }
        });
        resolvedSequence.advanceTo(append.sequence);
    }

    /**
     * Why a writer stopped.
     *
     * @param cause the exception of the appends that were definitely not applied
     * @param oldestSequence the first sequence that was not acknowledged
     * @param oldestFailure the exception of the append with that sequence
     */
    public record Failure(RuntimeException cause, long oldestSequence, RuntimeException oldestFailure) {}
}
