package io.epochstore.core.write.command;

import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.WriterState;
import org.jspecify.annotations.Nullable;

/** The cached writers. The columns are those of {@link WriterState}. */
final class WriterRows extends RowTable<WriterKey, WriterState> {
    private static final int GENERATION = 0;
    private static final int LAST_SEQUENCE = 1;
    private static final int FIRST_RETRYABLE_SEQUENCE = 2;
    private static final int OPEN_TOKEN = 3;

    WriterRows(int maxRowCount, long hashSeed) {
        super(maxRowCount, hashSeed);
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
        return getValue(row, LAST_SEQUENCE);
    }

    long getFirstRetryableSequence(int row) {
        return getValue(row, FIRST_RETRYABLE_SEQUENCE);
    }

    long getOpenToken(int row) {
        return getValue(row, OPEN_TOKEN);
    }

    void applyOpen(int row, LogOperation.OpenWriter open, long commandSerial) {
        if (!exists(row)) {
            put(open.getWriterKey(), new WriterState(), commandSerial);
        }
        setValue(row, GENERATION, open.generation());
        setValue(row, OPEN_TOKEN, open.openToken());
    }

    void applyAppend(int row, long sequence, long acknowledgedSequence) {
        setValue(row, LAST_SEQUENCE, sequence);
        setValue(
                row,
                FIRST_RETRYABLE_SEQUENCE,
                WriterState.advanceFirstRetryableSequence(
                        getFirstRetryableSequence(row), sequence, acknowledgedSequence));
    }

    @Override
    Key encodeKey(WriterKey key) {
        return new Key(key.segmentId(), key.writerIdHigh(), key.writerIdLow());
    }

    @Override
    @Nullable
    Object encodeValue(int row, WriterState writer) {
        setValue(row, GENERATION, writer.getGeneration());
        setValue(row, LAST_SEQUENCE, writer.getLastSequence());
        setValue(row, FIRST_RETRYABLE_SEQUENCE, writer.getFirstRetryableSequence());
        setValue(row, OPEN_TOKEN, writer.getOpenToken());
        return null;
    }
}
