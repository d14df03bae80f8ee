package io.epochstore.core.read.prefix;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.PrefixBatch.Event;
import io.epochstore.core.api.PrefixBatch.Kind;
import io.epochstore.core.read.range.SegmentReader;
import io.epochstore.core.read.range.SegmentReaders;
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
 * permit, and its buffers stay in the read budget until they are delivered.
 */
final class BacklogReader {
    private static final int MAX_READ_COUNT = 128;
    private static final long MIN_WINDOW_BYTES = 1 << 20;
    private static final long MAX_WINDOW_BYTES = 64 << 20;

    /** A read takes at most this part of the window, so that one long segment cannot stop the others. */
    private static final int MIN_READS_PER_WINDOW = 4;

    /** A consumer that takes no loaded bytes for this long loses its read-ahead and its permits. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private final EpochContext context;
    private final SegmentReaders readers;
    private final MemoryBudget permits;
    private final String tenant;
    private final PrefixState state;
    private final SegmentCursors cursors;
    private final Runnable onProgress;
    private final OneShotTimer stallTimer;
    private final OneShotTimer retryTimer;
    private final Set<Read> reads = new LinkedHashSet<>();
    private final Queue<Read> loadedReads = new ArrayDeque<>();
    private final Queue<Read> failedReads = new ArrayDeque<>();
    private final List<Long> retryIds = new ArrayList<>();

    /** Bounds {@link #readBytes}. It grows while the consumer waits for the store, and shrinks while bytes wait for the consumer. */
    private long windowBytes = MIN_WINDOW_BYTES;

    private long readBytes;

    private static final class Read {
        final long segmentId;
        final long sizeBytes;
        final long endOffset;
        final SegmentReader reader;
        final CompletableFuture<Void> permit;
        CompletableFuture<?> step = CompletableFuture.allOf();

        @Nullable
        ContainerException failure;

        Read(long segmentId, long sizeBytes, long endOffset, SegmentReader reader, CompletableFuture<Void> permit) {
            this.segmentId = segmentId;
            this.sizeBytes = sizeBytes;
            this.endOffset = endOffset;
            this.reader = reader;
            this.permit = permit;
        }
    }

    /** {@code onProgress} runs when there may be more to deliver. */
    BacklogReader(EpochContext context, SegmentReaders readers, String tenant, PrefixState state, Runnable onProgress) {
        this.context = context;
        this.readers = readers;
        this.tenant = tenant;
        this.state = state;
        this.onProgress = onProgress;
        permits = readers.getCatchUpPermits();
        cursors = state.cursors;
        stallTimer = new OneShotTimer(context.executor(), this::dropReads);
        retryTimer = new OneShotTimer(context.executor(), this::retryFailedSegments);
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
            if (loadedReads.size() == reads.size()) {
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
    }

    private boolean tryAdvance(int index, BatchBuilder batch) {
        long offset = cursors.getNextOffset(index);
        if (offset < cursors.getLength(index)) {
            if (reads.size() == MAX_READ_COUNT || readBytes >= windowBytes) {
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
                readers.openReader(tenant, segmentId, offset, offset + sizeBytes),
                permits.acquire(tenant, 1));
        cursors.setFlag(index, SegmentCursors.READING);
        reads.add(read);
        readBytes += sizeBytes;
        Futures.addListener(read.permit, () -> continueRead(read, () -> loadNext(read)));
    }

    private void loadNext(Read read) {
        read.step = read.reader.loadNext();
        Futures.addCallback(
                read.step,
                _ -> continueRead(read, () -> {
                    loadedReads.add(read);
                    stallTimer.startIfIdle(STALL_TIMEOUT);
                    onProgress.run();
                }),
                cause -> continueRead(read, () -> {
                    read.failure = context.translateFailure(cause);
                    releaseRead(read);
                    failedReads.add(read);
                    onProgress.run();
                }));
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
            case OVERLOADED, UNAVAILABLE -> {
                scheduleRetry(read.segmentId);
                yield true;
            }
            default -> {
                if (!cursors.hasFlag(index, SegmentCursors.FAILURE_REPORTED)
                        && !tryAddEvent(batch, Kind.BLOCKED, index, cursors.getNextOffset(index), failure)) {
                    yield false;
                }
                cursors.setFlag(index, SegmentCursors.FAILURE_REPORTED);
                scheduleRetry(read.segmentId);
                yield true;
            }
        };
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
        readBytes -= read.sizeBytes;
        read.reader.close();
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
