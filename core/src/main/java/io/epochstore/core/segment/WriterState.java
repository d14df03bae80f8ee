package io.epochstore.core.segment;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.log.LogOperation;
import io.epochstore.core.metadata.WriterRow;
import java.util.Arrays;
import java.util.OptionalLong;

/** A writer row with later log operations applied. Serving and replay share the apply methods. Not thread-safe. */
final class WriterState {
    private long generation;
    private long lastSequence;
    private long lastAppendEndOffset;
    private long lastActiveTimeMillis;

    /** From {@code startIndex} to {@code endIndex}: the offsets of the retryable appends, up to the last sequence. */
    private long[] offsets;

    private int startIndex;
    private int endIndex;

    /** Creates the state of a writer that has no row. */
    WriterState() {
        offsets = new long[0];
    }

    WriterState(WriterRow row) {
        generation = row.generation();
        lastSequence = row.lastSequence();
        lastAppendEndOffset = row.lastAppendEndOffset();
        lastActiveTimeMillis = row.lastActiveTimeMillis();
        offsets = row.recentOffsets().toArray();
        endIndex = offsets.length;
    }

    void applyOpen(LogOperation.OpenWriter open) {
        continueFrom(open.generation(), open.lastSequence());
    }

    void applyAppend(LogOperation.AppendData append) {
        continueFrom(append.generation(), append.sequence() - 1);
        if (endIndex == offsets.length) {
            int count = endIndex - startIndex;
            long[] target = count < offsets.length / 2 ? offsets : new long[2 * count + 2];
            System.arraycopy(offsets, startIndex, target, 0, count);
            offsets = target;
            startIndex = 0;
            endIndex = count;
        }
        offsets[endIndex++] = append.offset();
        lastSequence = append.sequence();
        lastAppendEndOffset = append.getEndOffset();
        int retryableCount =
                Math.clamp(lastSequence - append.acknowledgedSequence(), 1, Limits.MAX_UNACKNOWLEDGED_APPENDS);
        startIndex = Math.max(startIndex, endIndex - retryableCount);
    }

    /** The row may expire while an operation that used it is in the live log, so replay may start without a row. */
    private void continueFrom(long newGeneration, long previousSequence) {
        checkState(
                generation == 0 || previousSequence == lastSequence,
                "operation continues from sequence %s, but lastSequence is %s",
                previousSequence,
                lastSequence);
        generation = newGeneration;
        lastSequence = previousSequence;
    }

    void setLastActiveTimeMillis(long commitTimeMillis) {
        lastActiveTimeMillis = commitTimeMillis;
    }

    long getGeneration() {
        return generation;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the offset of the applied {@code sequence}, or empty if it is no longer retryable. */
    OptionalLong findOffset(long sequence) {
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
                lastSequence,
                lastActiveTimeMillis,
                lastAppendEndOffset,
                ImmutableLongArray.copyOf(Arrays.copyOfRange(offsets, startIndex, endIndex)));
    }
}
