package io.epochstore.client;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.OpenWriterReply;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The state of one generation of a writer. It passes a bounded window of appends to the container's queue, resolves
 * them in sequence order, and decides which outcomes are unknown when it fails. Confined to the event loop, except for
 * its final fields and {@link #getFailure}.
 */
final class WriterSession {
    /** A writer with this many unacknowledged bytes moves to a bulk connection. */
    static final int BULK_THRESHOLD_BYTES = 2 << 20;

    final long segmentId;
    final int containerId;
    final UUID writerId;
    final long lastSequenceAtOpen;

    private final AppendPipeline pipeline;
    private final long generation;
    private final Queue<PendingAppend> window = new ArrayDeque<>(2);
    private final Queue<PendingAppend> backlog = new ArrayDeque<>(0);

    /** Changes only while the window is empty, because appends on different connections can overtake each other. */
    private @Nullable ContainerAppendQueue queue;

    /** Whether the window has reached the bulk threshold since {@link #queue} was selected. */
    private boolean bulkThresholdReached;

    private boolean bulkWriter;
    private long windowBytes;
    private long acknowledgedSequence;
    private boolean awaitingCallbacks;

    /**
     * The last sequence whose future has completed and run its dependent actions. Only those offsets may be dropped by
     * the node: a result that is still queued for the callback thread is lost if the process ends.
     */
    private volatile long deliveredSequence;

    private volatile @Nullable Failure failure;

    WriterSession(AppendPipeline pipeline, long segmentId, UUID writerId, OpenWriterReply opened, long firstSequence) {
        this.pipeline = pipeline;
        this.segmentId = segmentId;
        this.containerId = Routing.getContainerOfSegment(segmentId);
        this.writerId = writerId;
        this.generation = opened.getGeneration();
        this.lastSequenceAtOpen = opened.getLastSequence();
        this.acknowledgedSequence = firstSequence - 1;
        this.deliveredSequence = firstSequence - 1;
    }

    @Nullable
    Failure getFailure() {
        return failure;
    }

    void addAppend(PendingAppend append) {
        Failure current = failure;
        if (current != null) {
            rejectAppend(append, current.cause());
        } else {
            backlog.add(append);
            fillWindow();
        }
    }

    /** Sends appends for as long as the node can also keep the offset of every undelivered result. */
    private void fillWindow() {
        EventLoop loop = pipeline.getLoop();
        // A callback that waits for appends delivers nothing meanwhile, so waiting for it would deadlock.
        long baseSequence = loop.isCallbackThreadBlocked() ? acknowledgedSequence : deliveredSequence;
        while (!backlog.isEmpty()
                && !isDrainingWindow()
                && backlog.element().sequence - baseSequence <= ProtocolLimits.MAX_UNACKNOWLEDGED_APPENDS) {
            addToWindow(backlog.remove());
        }
        if (!backlog.isEmpty() && baseSequence < acknowledgedSequence && !awaitingCallbacks) {
            awaitingCallbacks = true;
            loop.addCallbackProgressListener(() -> {
                awaitingCallbacks = false;
                fillWindow();
            });
        }
    }

    /** Returns whether new appends wait for an empty window, so that the writer can move to a bulk connection. */
    private boolean isDrainingWindow() {
        return bulkThresholdReached && !bulkWriter && !window.isEmpty();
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
        PendingAppend append = window.remove();
        windowBytes -= append.sizeBytes;
        acknowledgedSequence = append.sequence;
        resolveAppend(append, () -> {
            append.result.complete(new AppendResult(append.sequence, offset));
            deliveredSequence = append.sequence;
        });
        fillWindow();
    }

    /** Fails the writer because the latest attempt of its oldest append received a permanent error. */
    void refuseOldest(ErrorDetail error) {
        PendingAppend oldest = window.element();
        // A node checks these conditions after deduplication, and they are irreversible, so they decide every attempt.
        boolean conclusive = error.getReason() == ErrorReason.SEGMENT_SEALED
                || (error.getReason() == ErrorReason.OFFSET_MISMATCH && error.getOffset() > oldest.expectedOffset);
        failAppends(new RequestRefusedException(error), !conclusive && isPossiblyApplied(oldest));
    }

    /** Fails the writer and all its unresolved appends. Does nothing if it has already failed. */
    void fail(EpochstoreException cause) {
        if (failure == null) {
            failAppends(cause, !window.isEmpty() && isPossiblyApplied(window.element()));
        }
    }

    private void failAppends(EpochstoreException cause, boolean oldestPossiblyApplied) {
        EpochstoreException oldestFailure = oldestPossiblyApplied ? new OutcomeUnknownException(cause) : cause;
        failure = new Failure(cause, oldestFailure);
        // A node refuses a sequence gap, so an append can have been applied only if all earlier ones can.
        boolean possiblyApplied = oldestPossiblyApplied;
        for (PendingAppend append : Iterables.concat(window, backlog)) {
            possiblyApplied &= isPossiblyApplied(append);
            rejectAppend(append, possiblyApplied ? oldestFailure : cause);
        }
        window.clear();
        backlog.clear();
    }

    private boolean isPossiblyApplied(PendingAppend append) {
        return append.ambiguousAttemptCount > 0 || append.sequence <= lastSequenceAtOpen;
    }

    private void rejectAppend(PendingAppend append, EpochstoreException exception) {
        resolveAppend(append, () -> append.result.completeExceptionally(exception));
    }

    private void resolveAppend(PendingAppend append, Runnable completion) {
        pipeline.getBuffer().release(containerId, append.payload.size());
        append.payload = ByteString.EMPTY;
        pipeline.getLoop().queueCallback(completion);
    }

    /**
     * Why a writer stopped.
     *
     * @param cause the exception of the appends that were definitely not applied
     * @param oldestFailure the exception of the first append that failed
     */
    record Failure(EpochstoreException cause, EpochstoreException oldestFailure) {}
}
