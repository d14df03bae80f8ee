package io.epochstore.core.state.segment;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.Limits;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.WriterRow;
import java.math.BigInteger;
import java.util.OptionalLong;

/**
 * What decides a writer's next request, as replayed from the log and the stored row. Not thread-safe.
 *
 * <p>Its size is constant: the offsets of the retryable appends are only in the log and in the stored row.
 *
 * <p>Replay starts from an empty state, since operations carry their resulting values. The stored row is merged
 * afterwards. It can be absent for a writer with earlier appends, because format 1 deleted the rows of idle writers.
 */
public final class WriterState {
    private long generation;
    /** Empty until the operation or row that holds the token of {@code generation} is applied. */
    private OptionalLong openToken = OptionalLong.empty();

    private BigInteger mismatchBits = BigInteger.ZERO;

    /** The mismatch bits that the applied operations determine, whatever the stored row has. */
    private BigInteger replayedBits = BigInteger.ZERO;

    /** Whether an applied operation has confirmed the last sequence, which clears the mismatches of the stored row. */
    private boolean isSequenceReplayed;

    private boolean isSequenceUnproved;

    private long lastSequence;
    private long appliedAppendCount;
    private long appliedDigestValue;
    private AppendDigest storedDigest = AppendDigest.EMPTY;
    /** The lowest sequence that the applied appends and the merged row allow to be retried. */
    private long firstRetryableSequence = 1;

    /** Whether a removal has superseded the stored row. */
    private boolean storedRowRemoved;

    private void applyOpen(LogOperation.OpenWriter open) {
        continueFrom(open.generation(), open.lastSequence());
        openToken = OptionalLong.of(open.openToken());
    }

    private void applyMismatch(LogOperation.SetMismatch mismatch) {
        continueFrom(mismatch.generation(), mismatch.lastSequence());
        int bitIndex = mismatch.getBitIndex();
        mismatchBits = mismatch.isMismatch() ? mismatchBits.setBit(bitIndex) : mismatchBits.clearBit(bitIndex);
        replayedBits = replayedBits.setBit(bitIndex);
    }

    private void applyAppend(LogOperation.AppendData append) {
        long sequence = append.sequence();
        continueFrom(append.generation(), sequence - 1);
        lastSequence = sequence;
        appliedAppendCount++;
        appliedDigestValue += AppendDigest.computeTerm(sequence, append.length(), append.crc32c());
        firstRetryableSequence =
                advanceFirstRetryableSequence(firstRetryableSequence, sequence, append.acknowledgedSequence());
    }

    /** Returns the lowest sequence that may be retried after the append of {@code sequence}. */
    public static long advanceFirstRetryableSequence(long previous, long sequence, long acknowledgedSequence) {
        int retryableCount = Math.clamp(sequence - acknowledgedSequence, 1, Limits.MAX_UNACKNOWLEDGED_APPENDS);
        return Math.max(previous, sequence - retryableCount + 1);
    }

    /** Applies one of this writer's committed operations. */
    void replay(LogOperation.WriterOperation operation) {
        if (!(operation instanceof LogOperation.SetMismatch)) {
            mismatchBits = BigInteger.ZERO;
            isSequenceUnproved = false;
            isSequenceReplayed = true;
        }
        switch (operation) {
            case LogOperation.AppendData append -> applyAppend(append);
            case LogOperation.OpenWriter open -> applyOpen(open);
            case LogOperation.SetMismatch mismatch -> applyMismatch(mismatch);
            case LogOperation.RemoveWriter _ -> applyRemoval();
            case LogOperation.ImportWriter imported -> applyImport(imported);
        }
    }

    private void applyImport(LogOperation.ImportWriter imported) {
        applyRemoval();
        generation = imported.generation();
        openToken = OptionalLong.of(0);
        lastSequence = imported.progress().lastSequence();
        isSequenceUnproved = imported.progress().isSequenceUnproved();
        storedDigest =
                isSequenceUnproved ? AppendDigest.EMPTY : imported.progress().digest();
        firstRetryableSequence = imported.progress().getFirstRetryableSequence();
    }

    /** Returns the state of a writer that {@code imported} has created. */
    public static WriterState ofImport(LogOperation.ImportWriter imported) {
        var state = new WriterState();
        state.applyImport(imported);
        return state;
    }

    private void applyRemoval() {
        generation = 0;
        lastSequence = 0;
        appliedAppendCount = 0;
        appliedDigestValue = 0;
        storedDigest = AppendDigest.EMPTY;
        firstRetryableSequence = 1;
        storedRowRemoved = true;
    }

    /** Completes this state with the {@code row} that precedes all operations applied so far. */
    void mergeStoredRow(WriterRow row) {
        if (storedRowRemoved) {
            return;
        }
        if (generation == 0) {
            generation = row.generation();
            lastSequence = row.lastSequence();
        }
        checkState(
                row.lastSequence() == lastSequence - appliedAppendCount,
                "the log continues from sequence %s, but the stored row is %s",
                lastSequence - appliedAppendCount,
                row);
        openToken = OptionalLong.of(openToken.orElse(row.openToken()));
        if (!isSequenceReplayed) {
            mismatchBits = mismatchBits.or(row.mismatchBits().andNot(replayedBits));
            isSequenceUnproved = row.isSequenceUnproved();
        }
        firstRetryableSequence = Math.max(firstRetryableSequence, row.getFirstRetryableSequence());
        storedDigest = row.digest();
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

    /** Returns 0 if the writer was never opened, or is removed. */
    public long getGeneration() {
        return generation;
    }

    public long getOpenToken() {
        return openToken.orElse(0);
    }

    /** See {@link WriterRow#mismatchBits}. */
    public BigInteger getMismatchBits() {
        return mismatchBits;
    }

    /** See {@link WriterRow#isSequenceUnproved}. */
    public boolean isSequenceUnproved() {
        return isSequenceUnproved;
    }

    public long getLastSequence() {
        return lastSequence;
    }

    public AppendDigest getDigest() {
        return storedDigest.plus(new AppendDigest(appliedAppendCount, appliedDigestValue));
    }

    public long getFirstRetryableSequence() {
        return firstRetryableSequence;
    }
}
