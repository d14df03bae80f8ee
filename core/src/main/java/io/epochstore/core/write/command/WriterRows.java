package io.epochstore.core.write.command;

import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.WriterState;
import org.jspecify.annotations.Nullable;

/**
 * The cached writers. The columns are those of {@link WriterState}. A row has an attachment only if one of its {@link RareFields} is not 0.
 */
final class WriterRows extends RowTable<WriterKey, WriterState> {
    private static final int GENERATION = 0;
    /** The last sequence, above the number of retryable sequences. Sharing a word keeps a row within one cache line. */
    private static final int SEQUENCES = 1;

    private static final int DIGEST = 2;
    private static final int OPEN_TOKEN = 3;

    private static final int RETRYABLE_COUNT_BITS =
            Integer.SIZE - Integer.numberOfLeadingZeros(Limits.MAX_UNACKNOWLEDGED_APPENDS);

    /**
     * @param omittedCount how many of the writer's first appends its digest omits
     * @param mismatchedSequence the sequence of a resend of this generation that differed from the stored append. It is not stored,
     *     so a takeover or the eviction of the row resets it
     */
    private record RareFields(long omittedCount, long mismatchedSequence) {
        static final RareFields NONE = new RareFields(0, 0);
    }

    WriterRows(int maxRowCount, long hashSeed) {
        super(/* keyWords= */ 3, /* valueWords= */ 4, maxRowCount, hashSeed);
    }

    /** Returns false if the rows already show that none of {@code appends} repeats an applied one. */
    boolean pinWriters(AppendColumns appends, long commandSerial) {
        boolean mayHaveDuplicates = false;
        for (int index = 0; index < appends.getCount(); index++) {
            int row = findWriter(appends, index);
            if (pinRow(row, commandSerial)) {
                requestLoad(appends.getWriterKey(index));
            }
            mayHaveDuplicates |= !isLoaded(row) || appends.getSequence(index) <= getLastSequence(row);
        }
        return mayHaveDuplicates;
    }

    /** Returns whether the append repeats an applied one that can still be compared. Its row must be pinned. */
    boolean isDuplicate(AppendColumns appends, int index) {
        int row = findWriter(appends, index);
        long sequence = appends.getSequence(index);
        return isLoaded(row)
                && sequence <= getLastSequence(row)
                && sequence >= getFirstRetryableSequence(row)
                && appends.getGeneration(index) == getGeneration(row);
    }

    /** Returns the first sequence whose resend differed, unless the client has processed its result, or 0. */
    long getMismatchedSequence(int row, long acknowledgedSequence) {
        long sequence = getRareFields(row).mismatchedSequence();
        return sequence > acknowledgedSequence ? sequence : 0;
    }

    /** Records the comparison of a resend with its original. */
    void applyComparison(AppendColumns appends, int index, boolean isMatch) {
        int row = findWriter(appends, index);
        long sequence = appends.getSequence(index);
        long knownSequence = getMismatchedSequence(row, appends.getAcknowledgedSequence(index));
        if (isMatch ? sequence == knownSequence : knownSequence == 0 || sequence < knownSequence) {
            setMismatchedSequence(row, isMatch ? 0 : sequence);
        }
    }

    private void setMismatchedSequence(int row, long sequence) {
        var fields = new RareFields(getRareFields(row).omittedCount(), sequence);
        setAttachment(row, fields.equals(RareFields.NONE) ? null : fields);
    }

    private RareFields getRareFields(int row) {
        return getAttachment(row) instanceof RareFields fields ? fields : RareFields.NONE;
    }

    int findWriter(AppendColumns appends, int index) {
        return findOrInsertRow(
                appends.getSegmentId(index), appends.getWriterIdHigh(index), appends.getWriterIdLow(index));
    }

    long getGeneration(int row) {
        return getValue(row, GENERATION);
    }

    long getLastSequence(int row) {
        return getValue(row, SEQUENCES) >>> RETRYABLE_COUNT_BITS;
    }

    long getFirstRetryableSequence(int row) {
        return getLastSequence(row) + 1 - (getValue(row, SEQUENCES) & ((1 << RETRYABLE_COUNT_BITS) - 1));
    }

    long getOpenToken(int row) {
        return getValue(row, OPEN_TOKEN);
    }

    OpenedWriter describeWriter(int row) {
        long lastSequence = getLastSequence(row);
        long omittedCount = getRareFields(row).omittedCount();
        return new OpenedWriter(
                getGeneration(row), lastSequence, new AppendDigest(lastSequence - omittedCount, getValue(row, DIGEST)));
    }

    void applyOpen(int row, LogOperation.OpenWriter open, long commandSerial) {
        if (!exists(row)) {
            put(open.getWriterKey(), new WriterState(), commandSerial);
        }
        setValue(row, GENERATION, open.generation());
        setValue(row, OPEN_TOKEN, open.openToken());
        setMismatchedSequence(row, 0);
    }

    void applyAppend(int row, AppendColumns appends, int index) {
        long sequence = appends.getSequence(index);
        setSequences(
                row,
                sequence,
                WriterState.advanceFirstRetryableSequence(
                        getFirstRetryableSequence(row), sequence, appends.getAcknowledgedSequence(index)));
        setValue(
                row,
                DIGEST,
                getValue(row, DIGEST)
                        + AppendDigest.computeTerm(sequence, appends.getLength(index), appends.getCrc32c(index)));
    }

    private void setSequences(int row, long lastSequence, long firstRetryableSequence) {
        long retryableCount = Math.min(lastSequence + 1 - firstRetryableSequence, Limits.MAX_UNACKNOWLEDGED_APPENDS);
        setValue(row, SEQUENCES, lastSequence << RETRYABLE_COUNT_BITS | retryableCount);
    }

    @Override
    Key encodeKey(WriterKey key) {
        return new Key(key.segmentId(), key.writerIdHigh(), key.writerIdLow());
    }

    @Override
    @Nullable
    Object encodeValue(int row, WriterState writer) {
        setValue(row, GENERATION, writer.getGeneration());
        setSequences(row, writer.getLastSequence(), writer.getFirstRetryableSequence());
        setValue(row, DIGEST, writer.getDigest().value());
        setValue(row, OPEN_TOKEN, writer.getOpenToken());
        long omittedCount = writer.getLastSequence() - writer.getDigest().appendCount();
        return omittedCount == 0 ? null : new RareFields(omittedCount, 0);
    }

    @Override
    int estimateAttachmentBytes(@Nullable Object attachment) {
        return attachment == null ? 0 : 3 * Long.BYTES;
    }
}
