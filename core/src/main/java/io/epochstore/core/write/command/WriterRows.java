package io.epochstore.core.write.command;

import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.WriterRow;
import io.epochstore.core.state.segment.WriterState;
import java.math.BigInteger;
import java.util.Optional;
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

    private static final int EMPTY_BITS_BYTES = 64;
    private static final int RETRYABLE_COUNT_BITS =
            Integer.SIZE - Integer.numberOfLeadingZeros(Limits.MAX_UNACKNOWLEDGED_APPENDS);

    /** {@code omittedCount} is how many of the writer's first appends its digest omits. The others are those of {@link WriterRow}. */
    private record RareFields(long omittedCount, BigInteger mismatchBits, boolean isSequenceUnproved) {
        static final RareFields NONE = new RareFields(0, BigInteger.ZERO, /* isSequenceUnproved= */ false);

        @Nullable
        RareFields toAttachment() {
            return equals(NONE) ? null : this;
        }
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

    /** Returns the last sequence whose resend has not matched, unless the client has processed its result, or 0. */
    long getMismatchedSequence(int row, long acknowledgedSequence) {
        BigInteger bits = getRareFields(row).mismatchBits();
        long sequence = bits.signum() == 0 ? 0 : getLastSequence(row) - bits.getLowestSetBit();
        return sequence > acknowledgedSequence ? sequence : 0;
    }

    /** Returns whether a resend of the retryable {@code sequence} has not matched. */
    boolean isMismatched(int row, long sequence) {
        return getRareFields(row).mismatchBits().testBit(Math.toIntExact(getLastSequence(row) - sequence));
    }

    boolean isSequenceUnproved(int row) {
        return getRareFields(row).isSequenceUnproved();
    }

    /** Records the comparison of a resend with its original, and returns the operation that makes a change durable. */
    Optional<LogOperation> applyComparison(WriterKey key, long sequence, boolean isMatch) {
        int row = findOrInsertRow(key);
        var change = new LogOperation.SetMismatch(
                key.segmentId(), key.writerId(), getGeneration(row), getLastSequence(row), sequence, !isMatch);
        RareFields fields = getRareFields(row);
        if (fields.mismatchBits().testBit(change.getBitIndex()) == change.isMismatch()) {
            return Optional.empty();
        }
        setAttachment(
                row,
                new RareFields(
                                fields.omittedCount(),
                                fields.mismatchBits().flipBit(change.getBitIndex()),
                                fields.isSequenceUnproved())
                        .toAttachment());
        return Optional.of(change);
    }

    private void clearRefusals(int row) {
        if (getAttachment(row) instanceof RareFields fields
                && (fields.mismatchBits().signum() != 0 || fields.isSequenceUnproved())) {
            setAttachment(
                    row,
                    new RareFields(fields.omittedCount(), BigInteger.ZERO, /* isSequenceUnproved= */ false)
                            .toAttachment());
        }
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
        clearRefusals(row);
    }

    void applyAppend(int row, AppendColumns appends, int index) {
        long sequence = appends.getSequence(index);
        clearRefusals(row);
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
        return new RareFields(omittedCount, writer.getMismatchBits(), writer.isSequenceUnproved()).toAttachment();
    }

    @Override
    int estimateAttachmentBytes(@Nullable Object attachment) {
        if (!(attachment instanceof RareFields fields)) {
            return 0;
        }
        int bitCount = fields.mismatchBits().bitLength();
        return 4 * Long.BYTES + (bitCount == 0 ? 0 : EMPTY_BITS_BYTES + bitCount / Byte.SIZE);
    }
}
