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
 * The cached writers. The columns are those of {@link WriterState}. A row has an attachment only if its digest omits
 * the writer's first appends: their number.
 */
final class WriterRows extends RowTable<WriterKey, WriterState> {
    private static final int GENERATION = 0;
    /** The last sequence, above the number of retryable sequences. Sharing a word keeps a row within one cache line. */
    private static final int SEQUENCES = 1;

    private static final int DIGEST = 2;
    private static final int OPEN_TOKEN = 3;

    private static final int RETRYABLE_COUNT_BITS =
            Integer.SIZE - Integer.numberOfLeadingZeros(Limits.MAX_UNACKNOWLEDGED_APPENDS);

    WriterRows(int maxRowCount, long hashSeed) {
        super(/* keyWords= */ 3, /* valueWords= */ 4, maxRowCount, hashSeed);
    }

    void pinWriters(AppendColumns appends, long commandSerial) {
        for (int index = 0; index < appends.getCount(); index++) {
            if (pinRow(findWriter(appends, index), commandSerial)) {
                requestLoad(appends.getWriterKey(index));
            }
        }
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
        long omittedCount = getAttachment(row) instanceof Long count ? count : 0;
        return new OpenedWriter(
                getGeneration(row), lastSequence, new AppendDigest(lastSequence - omittedCount, getValue(row, DIGEST)));
    }

    void applyOpen(int row, LogOperation.OpenWriter open, long commandSerial) {
        if (!exists(row)) {
            put(open.getWriterKey(), new WriterState(), commandSerial);
        }
        setValue(row, GENERATION, open.generation());
        setValue(row, OPEN_TOKEN, open.openToken());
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
        return omittedCount == 0 ? null : omittedCount;
    }

    @Override
    int estimateAttachmentBytes(@Nullable Object attachment) {
        return attachment == null ? 0 : 2 * Long.BYTES;
    }
}
