package io.epochstore.core.read.prefix;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.PrefixBatch.Event;
import io.epochstore.core.api.PrefixBatch.Kind;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.read.range.ReadGuard;
import io.epochstore.core.read.range.SegmentReader;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OneShotTimer;
import io.epochstore.runtime.Futures;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads what one subscription could not take from its {@link CommitQueue}, and reports the ends of segments. Confined to the
 * epoch's executor.
 *
 * <p>Segments take turns in cyclic order of id, which is their order within packs and log chunks. Each read holds a catch-up
 * permit, and its buffers stay in the read budget until they are delivered. A read for which the store is slow leaves the window,
 * and keeps other reads from waiting for the same object. See {@link SuspectObjects}.
 */
final class BacklogReader {
    static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    /** The most reads in the window, and the most outside it. */
    private static final int MAX_READ_COUNT = 128;

    private static final long MIN_WINDOW_BYTES = 1 << 20;
    private static final long MAX_WINDOW_BYTES = 64 << 20;

    /** A read takes at most this part of the window, so that one long segment cannot stop the others. */
    private static final int MIN_READS_PER_WINDOW = 4;

    /** A consumer that takes no loaded bytes for this long loses its read-ahead and its permits. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration TICK = Duration.ofSeconds(1);

    /** A read that waits for its next bytes during this many ticks is slow. */
    private static final int SLOW_TICKS = 2;

    /** A read fails if it waits for one object this long both before and after the store has answered another request. */
    private static final int UNANSWERED_TICKS = 30;

    /** Some stores answer 404 for existing keys around a restart. */
    private static final Duration UNCONFIRMED_ABSENCE_TIMEOUT = Duration.ofSeconds(15);

    private final PrefixRegistry registry;
    private final long startNanos;
    private final EpochContext context;
    private final MemoryBudget permits;
    private final String tenant;
    private final PrefixState state;
    private final SegmentCursors cursors;
    private final Runnable onProgress;
    private final OneShotTimer stallTimer;
    private final OneShotTimer retryTimer;
    private final OneShotTimer tickTimer;
    private final Set<Read> reads = new LinkedHashSet<>();
    private final Queue<Read> loadedReads = new ArrayDeque<>();
    private final Queue<Read> failedReads = new ArrayDeque<>();
    private final List<Long> retryIds = new ArrayList<>();

    /** Bounds {@link #readBytes}. It grows while the consumer waits for the store, and shrinks while bytes wait for the consumer. */
    private long windowBytes = MIN_WINDOW_BYTES;

    private long readBytes;
    private int slowCount;

    /** No further read starts while this one waits for its permit, so that the permits bound the heap of the reads. */
    private @Nullable Read unpermittedRead;

    private final class Read implements ReadGuard {
        final long segmentId;
        final long sizeBytes;
        final long endOffset;
        final SegmentReader reader;
        final CompletableFuture<Void> permit;
        final long startNanos = context.environment().clock().nanoTime();
        CompletableFuture<?> step = CompletableFuture.allOf();
        int waitTicks;
        boolean isSlow;
        boolean isStoreAnswering;

        /** Also set by the reader's task. */
        volatile @Nullable ChunkKey probedObject;

        @Nullable
        ContainerException failure;

        /** Whether the failure has outlasted the retries of the store, so that the consumer learns even of a retryable one. */
        boolean isFailurePersistent;

        Read(long segmentId, long sizeBytes, long endOffset, SegmentReader reader, CompletableFuture<Void> permit) {
            this.segmentId = segmentId;
            this.sizeBytes = sizeBytes;
            this.endOffset = endOffset;
            this.reader = reader;
            this.permit = permit;
        }

        @Override
        public boolean isSuspect(ChunkKey object) {
            return registry.suspects.containsObject(object);
        }

        @Override
        public void checkRead(ChunkKey object) {
            if (!object.equals(probedObject)) {
                // The bytes have moved since the previous attempt.
                endProbe(/* isLoaded= */ false);
            }
            if (registry.suspects.admitRead(object, segmentId, this)) {
                probedObject = object;
            }
        }

        void endProbe(boolean isLoaded) {
            ChunkKey object = probedObject;
            if (object != null) {
                probedObject = null;
                registry.suspects.endProbe(object, this, isLoaded);
            }
        }
    }

    /** {@code onProgress} runs when there may be more to deliver. */
    BacklogReader(PrefixRegistry registry, String tenant, PrefixState state, Runnable onProgress) {
        this.registry = registry;
        this.tenant = tenant;
        this.state = state;
        this.onProgress = onProgress;
        context = registry.context;
        startNanos = context.environment().clock().nanoTime();
        permits = registry.readers.getCatchUpPermits();
        cursors = state.cursors;
        stallTimer = new OneShotTimer(context.executor(), () -> {
            dropReads();
            onProgress.run();
        });
        retryTimer = new OneShotTimer(context.executor(), this::retryFailedSegments);
        tickTimer = new OneShotTimer(context.executor(), this::checkWaitingReads);
    }

    /** Returns whether the cursors have all that a later reader needs. */
    boolean isIdle() {
        return reads.isEmpty() && failedReads.isEmpty() && retryIds.isEmpty();
    }

    /** Adds loaded bytes until {@code batch} is full. */
    void deliverLoaded(BatchBuilder batch) {
        int initialBytes = batch.getPayloadBytes();
        while (!loadedReads.isEmpty() && tryDeliver(loadedReads.element(), batch)) {
            Read read = loadedReads.remove();
            if (read.reader.getNextOffset() == read.endOffset) {
                endRead(read);
            } else {
                loadNext(read);
            }
        }
        int deliveredBytes = batch.getPayloadBytes() - initialBytes;
        if (deliveredBytes > 0) {
            stallTimer.cancel();
        }
        if (!loadedReads.isEmpty()) {
            stallTimer.startIfIdle(STALL_TIMEOUT);
            if (loadedReads.size() == reads.size() - slowCount) {
                windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes - deliveredBytes);
            }
        } else {
            windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + deliveredBytes);
        }
    }

    /** Adds events until {@code batch} is full, and starts reads. No bytes may be added to {@code batch} afterwards. */
    void advanceSegments(BatchBuilder batch) {
        while (!failedReads.isEmpty() && tryReportFailure(failedReads.element(), batch)) {
            failedReads.remove();
        }
        for (int index = cursors.findPending(); index >= 0 && tryAdvance(index, batch); index = cursors.findPending()) {
            cursors.passPending();
        }
    }

    void close() {
        dropReads();
        stallTimer.cancel();
        retryTimer.cancel();
        tickTimer.cancel();
    }

    private boolean tryAdvance(int index, BatchBuilder batch) {
        long offset = cursors.getNextOffset(index);
        if (offset < cursors.getLength(index)) {
            if (reads.size() - slowCount >= MAX_READ_COUNT || readBytes >= windowBytes || unpermittedRead != null) {
                return false;
            }
            startRead(index, Math.min(cursors.getLength(index) - offset, windowBytes / MIN_READS_PER_WINDOW));
        } else if (cursors.hasFlag(index, SegmentCursors.SEALED)
                && !cursors.hasFlag(index, SegmentCursors.SEAL_REPORTED)) {
            if (!tryAddEvent(batch, Kind.SEALED, index, offset, null)) {
                return false;
            }
            cursors.setFlag(index, SegmentCursors.SEAL_REPORTED);
        } else if (cursors.hasFlag(index, SegmentCursors.DELETED)) {
            if (!tryAddEvent(batch, Kind.REMOVED, index, offset, null)) {
                return false;
            }
            cursors.remove(index);
            return true;
        }
        cursors.updatePending(index);
        return true;
    }

    private void startRead(int index, long sizeBytes) {
        long segmentId = cursors.getId(index);
        long offset = cursors.getNextOffset(index);
        var read = new Read(
                segmentId,
                sizeBytes,
                offset + sizeBytes,
                registry.readers.openReader(tenant, segmentId, offset, offset + sizeBytes),
                permits.acquire(tenant, 1));
        cursors.setFlag(index, SegmentCursors.READING);
        reads.add(read);
        readBytes += sizeBytes;
        read.reader.setGuard(read);
        if (read.permit.isDone()) {
            loadNext(read);
            return;
        }
        unpermittedRead = read;
        Futures.addListener(
                read.permit,
                () -> continueRead(read, () -> {
                    unpermittedRead = null;
                    loadNext(read);
                    onProgress.run();
                }));
    }

    private void loadNext(Read read) {
        read.waitTicks = 0;
        read.isStoreAnswering = false;
        read.step = read.reader.loadNext();
        tickTimer.startIfIdle(TICK);
        Futures.addCallback(
                read.step,
                _ -> continueRead(read, () -> {
                    read.endProbe(/* isLoaded= */ true);
                    setSlow(read, false);
                    loadedReads.add(read);
                    stallTimer.startIfIdle(STALL_TIMEOUT);
                    onProgress.run();
                }),
                cause -> continueRead(read, () -> handleFailure(read, cause)));
    }

    private void handleFailure(Read read, Throwable cause) {
        if (cause instanceof SuspectObjects.DeferredException deferral) {
            SuspectObjects.Failure probed = deferral.failure;
            // The object may have become readable between an earlier probe and this consumer's arrival.
            boolean isCurrent = probed != null && probed.startNanos() - startNanos >= 0;
            failRead(read, isCurrent ? requireNonNull(probed).error() : null, /* isPersistent= */ true);
            return;
        }
        boolean isPersistent = cause instanceof CorruptObjectException damage && recordDamage(read, damage);
        failRead(read, context.translateFailure(cause), isPersistent);
    }

    /** Returns whether the consumer must learn of {@code damage} even if it is retryable. */
    private boolean recordDamage(Read read, CorruptObjectException damage) {
        ChunkKey object = read.reader.getAwaitedObject();
        if (object == null || !object.format().equals(damage.getKey())) {
            return damage.isRefused();
        }
        if (!damage.isMissing() && !damage.isRefused()) {
            // A wrong checksum affects only its block.
            read.endProbe(/* isLoaded= */ true);
            return true;
        }
        // The cause lacks the range of this read's segment.
        ContainerException error = context.translateFailure(
                damage.getCause() instanceof CorruptObjectException ofObject ? ofObject : damage);
        return registry.suspects.recordFailure(
                object,
                read.segmentId,
                new SuspectObjects.Failure(error, read.startNanos),
                damage.isMissing() && damage.isRetryable() ? UNCONFIRMED_ABSENCE_TIMEOUT : Duration.ZERO);
    }

    /** Without a {@code failure}, the read is only repeated later. */
    private void failRead(Read read, @Nullable ContainerException failure, boolean isPersistent) {
        releaseRead(read);
        if (failure == null) {
            scheduleRetry(read.segmentId);
        } else {
            read.failure = failure;
            read.isFailurePersistent = isPersistent;
            failedReads.add(read);
        }
        onProgress.run();
    }

    private void checkWaitingReads() {
        for (Read read : List.copyOf(reads)) {
            if (!read.step.isDone()) {
                tickTimer.startIfIdle(TICK);
                if (++read.waitTicks >= SLOW_TICKS) {
                    checkSlowRead(read);
                }
            }
        }
    }

    private void checkSlowRead(Read read) {
        if (!read.isSlow && slowCount < MAX_READ_COUNT) {
            setSlow(read, true);
            // Otherwise, the reads outside the window could take 32 times its memory.
            windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / 2);
            onProgress.run();
        }
        ChunkKey object = read.reader.getAwaitedObject();
        if (object == null) {
            read.waitTicks = SLOW_TICKS;
            return;
        }
        if (read.probedObject == null && registry.suspects.tryAddProbe(object, read)) {
            read.probedObject = object;
        }
        if (read.waitTicks == UNANSWERED_TICKS) {
            failOrProbeStore(read, object);
        }
    }

    /** An outage of the whole store is no failure of a segment. */
    private void failOrProbeStore(Read read, ChunkKey object) {
        if (read.isStoreAnswering) {
            var error = new ContainerException(
                    ErrorCode.UNAVAILABLE,
                    "object %s is unavailable: its GETs get no answer while the store answers others"
                            .formatted(object.format()));
            var failure = new SuspectObjects.Failure(error, read.startNanos);
            failRead(read, error, registry.suspects.recordFailure(object, read.segmentId, failure, Duration.ZERO));
            return;
        }
        CompletableFuture<?> step = read.step;
        Futures.addListener(
                registry.confirmer.confirmOwnership(),
                () -> continueRead(read, () -> {
                    if (!step.isDone()) {
                        read.isStoreAnswering = true;
                        read.waitTicks = SLOW_TICKS;
                    }
                }));
    }

    private void setSlow(Read read, boolean isSlow) {
        if (read.isSlow != isSlow) {
            read.isSlow = isSlow;
            slowCount += isSlow ? 1 : -1;
            readBytes += isSlow ? -read.sizeBytes : read.sizeBytes;
        }
    }

    private void continueRead(Read read, Runnable action) {
        context.executor().execute(() -> {
            if (reads.contains(read)) {
                action.run();
            }
        });
    }

    /** Returns false if {@code batch} has no room for all loaded bytes of {@code read}. */
    private boolean tryDeliver(Read read, BatchBuilder batch) {
        int index = cursors.findIndex(read.segmentId);
        for (ByteBuf bytes = read.reader.peekLoaded(); bytes != null; bytes = read.reader.peekLoaded()) {
            if (!state.tryAddBytes(
                    batch, index, read.reader.getNextOffset(), bytes, bytes.readerIndex(), bytes.readableBytes())) {
                return false;
            }
            read.reader.takeLoaded().release();
        }
        cursors.clearFlag(index, SegmentCursors.FAILURE_REPORTED);
        return true;
    }

    private boolean tryReportFailure(Read read, BatchBuilder batch) {
        ContainerException failure = requireNonNull(read.failure);
        int index = cursors.findIndex(read.segmentId);
        return switch (failure.getCode()) {
            case OFFSET_TRUNCATED -> trySkip(batch, index, failure.getCode(), failure.getOffset(), "truncated");
            case SEGMENT_NOT_FOUND -> trySkip(batch, index, failure.getCode(), cursors.getLength(index), "deleted");
            case NOT_OWNER -> throw failure;
            case OVERLOADED, UNAVAILABLE -> tryRetry(batch, index, read.isFailurePersistent ? failure : null);
            default -> tryRetry(batch, index, failure);
        };
    }

    /** Reports {@code failure}, if any, once until the segment continues. */
    private boolean tryRetry(BatchBuilder batch, int index, @Nullable ContainerException failure) {
        if (failure != null && !cursors.hasFlag(index, SegmentCursors.FAILURE_REPORTED)) {
            if (!tryAddEvent(batch, Kind.BLOCKED, index, cursors.getNextOffset(index), failure)) {
                return false;
            }
            cursors.setFlag(index, SegmentCursors.FAILURE_REPORTED);
        }
        scheduleRetry(cursors.getId(index));
        return true;
    }

    /** Skips no byte of a queued commit, which may still be in memory. */
    private boolean trySkip(BatchBuilder batch, int index, ErrorCode code, long retainedOffset, String cause) {
        long offset = cursors.getNextOffset(index);
        long endOffset = Math.min(retainedOffset, cursors.getLength(index));
        if (endOffset > offset) {
            var error = new ContainerException(
                    code,
                    "segment %d was %s before its bytes from offset %d to %d were delivered"
                            .formatted(state.getPublicId(index), cause, offset, endOffset),
                    endOffset);
            if (!tryAddEvent(batch, Kind.SKIPPED, index, endOffset, error)) {
                return false;
            }
            cursors.setNextOffset(index, endOffset);
        }
        releaseSegment(cursors.getId(index));
        return true;
    }

    private boolean tryAddEvent(
            BatchBuilder batch, Kind kind, int index, long offset, @Nullable ContainerException error) {
        return batch.tryAddEvent(new Event(kind, state.getPublicId(index), offset, Optional.ofNullable(error)));
    }

    private void scheduleRetry(long segmentId) {
        retryIds.add(segmentId);
        retryTimer.startIfIdle(RETRY_DELAY);
    }

    private void retryFailedSegments() {
        retryIds.forEach(this::releaseSegment);
        retryIds.clear();
        onProgress.run();
    }

    private void dropReads() {
        List.copyOf(reads).forEach(this::endRead);
        loadedReads.clear();
        windowBytes = MIN_WINDOW_BYTES;
    }

    private void endRead(Read read) {
        releaseRead(read);
        releaseSegment(read.segmentId);
    }

    private void releaseRead(Read read) {
        reads.remove(read);
        setSlow(read, false);
        readBytes -= read.sizeBytes;
        unpermittedRead = read.equals(unpermittedRead) ? null : unpermittedRead;
        read.reader.close();
        // The task can become a probe until it has ended.
        Futures.addListener(read.step, () -> read.endProbe(/* isLoaded= */ false));
        if (!read.permit.cancel(false)) {
            Futures.addListener(read.step, () -> permits.release(tenant, 1));
        }
    }

    private void releaseSegment(long segmentId) {
        int index = cursors.findIndex(segmentId);
        cursors.clearFlag(index, SegmentCursors.READING);
        cursors.updatePending(index);
    }
}
