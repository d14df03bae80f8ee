package io.epochstore.core.segment;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Longs;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.log.LogOperation;
import io.epochstore.core.metadata.WriterRow;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * A writer's deduplication state. Serving and replay share the apply methods. Not thread-safe.
 *
 * <p>Replay starts from an empty state, since operations carry their resulting values. The stored row is merged
 * afterwards, so a row that expired while its writer was being reopened does no harm.
 */
public final class WriterState {
    private static final int MIN_FREE_OFFSETS = 4;

    private long generation;

    /** Empty until the operation or row that holds the token of {@code generation} is applied. */
    private OptionalLong openToken = OptionalLong.empty();

    private long lastSequence;
    private long appliedAppendCount;
    private long lastAppendEndOffset;
    private long lastActiveTimeMillis;

    /** From {@code startIndex} to {@code endIndex}: the offsets of the retryable appends, up to the last sequence. */
    private long[] offsets = {};

    private int startIndex;
    private int endIndex;

    /** The lowest sequence that the applied appends allow to be retried. */
    private long firstRetryableSequence = 1;

    /** Completes this state with the {@code row} that precedes all operations applied so far. */
    void mergeStoredRow(WriterRow row) {
        if (generation == 0) {
            generation = row.generation();
            lastSequence = row.lastSequence();
            lastActiveTimeMillis = row.lastActiveTimeMillis();
        }
        checkState(
                row.lastSequence() == lastSequence - appliedAppendCount,
                "the log continues from sequence %s, but the stored row is %s",
                lastSequence - appliedAppendCount,
                row);
        lastAppendEndOffset = Math.max(lastAppendEndOffset, row.lastAppendEndOffset());
        openToken = OptionalLong.of(openToken.orElse(row.openToken()));
        ImmutableLongArray stored = row.recentOffsets();
        int keptCount = Math.clamp(row.lastSequence() - firstRetryableSequence + 1, 0, stored.length());
        offsets = Longs.concat(
                stored.subArray(stored.length() - keptCount, stored.length()).toArray(),
                Arrays.copyOfRange(offsets, startIndex, endIndex));
        startIndex = 0;
        endIndex = offsets.length;
    }

    public void applyOpen(LogOperation.OpenWriter open) {
        continueFrom(open.generation(), open.lastSequence());
        openToken = OptionalLong.of(open.openToken());
    }

    public void applyAppend(LogOperation.AppendData append) {
        continueFrom(append.generation(), append.sequence() - 1);
        if (endIndex == offsets.length) {
            makeRoomForOffset();
        }
        offsets[endIndex++] = append.offset();
        lastSequence = append.sequence();
        appliedAppendCount++;
        lastAppendEndOffset = append.getEndOffset();
        int retryableCount =
                Math.clamp(lastSequence - append.acknowledgedSequence(), 1, Limits.MAX_UNACKNOWLEDGED_APPENDS);
        firstRetryableSequence = Math.max(firstRetryableSequence, lastSequence - retryableCount + 1);
        startIndex = Math.max(startIndex, endIndex - retryableCount);
    }

    /** Moves the offsets to the start of an array that fits them, which also returns the memory of an earlier backlog. */
    private void makeRoomForOffset() {
        int count = endIndex - startIndex;
        int capacity = count + count / 4 + MIN_FREE_OFFSETS;
        long[] target = capacity <= offsets.length && offsets.length <= 2 * capacity ? offsets : new long[capacity];
        System.arraycopy(offsets, startIndex, target, 0, count);
        offsets = target;
        startIndex = 0;
        endIndex = count;
    }

    private void continueFrom(long newGeneration, long previousSequence) {
        checkState(
                generation == 0 || previousSequence == lastSequence,
                "operation continues from sequence %s, but lastSequence is %s",
                previousSequence,
                lastSequence);
        generation = newGeneration;
        lastSequence = previousSequence;
    }

    /** Applies one of this writer's committed operations. */
    void replay(LogOperation operation, long commitTimeMillis) {
        if (operation instanceof LogOperation.AppendData append) {
            applyAppend(append);
        } else {
            applyOpen((LogOperation.OpenWriter) operation);
        }
        lastActiveTimeMillis = commitTimeMillis;
    }

    public long getGeneration() {
        return generation;
    }

    public long getOpenToken() {
        return openToken.orElse(0);
    }

    public long getLastSequence() {
        return lastSequence;
    }

    /** Returns the offset of the applied {@code sequence}, or empty if it is no longer retryable. */
    public OptionalLong findOffset(long sequence) {
        long distance = lastSequence - sequence;
        return distance < endIndex - startIndex
                ? OptionalLong.of(offsets[endIndex - 1 - (int) distance])
                : OptionalLong.empty();
    }

    WriterRow toRow(WriterKey key) {
        return new WriterRow(
                key.segmentId(),
                key.writerId(),
                generation,
                getOpenToken(),
                lastSequence,
                lastActiveTimeMillis,
                lastAppendEndOffset,
                ImmutableLongArray.copyOf(Arrays.copyOfRange(offsets, startIndex, endIndex)));
    }
}
