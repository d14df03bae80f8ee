package io.epochstore.core.state.segment;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.WriterRow;
import java.util.Optional;

/** Derives a writer's row from its operations in the log and its stored row. Not thread-safe; single use. */
public final class WriterRowBuilder {
    private final WriterState state = new WriterState();
    private final ImmutableLongArray.Builder loggedOffsets = ImmutableLongArray.builder(0);
    private final ImmutableLongArray.Builder loggedFingerprints = ImmutableLongArray.builder(0);
    private long lastAppendEndOffset;
    private long lastActiveTimeMillis;

    public void replay(LogOperation.WriterOperation operation, long commitTimeMillis) {
        state.replay(operation);
        lastActiveTimeMillis = commitTimeMillis;
        if (operation instanceof LogOperation.AppendData append) {
            loggedOffsets.add(append.offset());
            loggedFingerprints.add(WriterRow.computeFingerprint(append.length(), append.crc32c()));
            lastAppendEndOffset = append.getEndOffset();
        }
    }

    /** Returns whether the last replayed operation removed the writer. */
    boolean isRemoved() {
        return state.getGeneration() == 0;
    }

    /** Returns the row after the replayed operations, of which there is at least one. {@code storedRow} precedes them. */
    public WriterRow build(WriterKey key, Optional<WriterRow> storedRow) {
        storedRow.ifPresent(state::mergeStoredRow);
        return new WriterRow(
                key.segmentId(),
                key.writerId(),
                state.getGeneration(),
                state.getOpenToken(),
                state.getLastSequence(),
                lastActiveTimeMillis,
                Math.max(
                        lastAppendEndOffset,
                        storedRow.map(WriterRow::lastAppendEndOffset).orElse(0L)),
                selectRetryable(storedRow.map(WriterRow::recentOffsets), loggedOffsets.build()),
                selectRetryable(storedRow.map(WriterRow::recentFingerprints), loggedFingerprints.build()));
    }

    /** Concatenates values that belong to consecutive appends, and keeps those of the appends that may be retried. */
    private ImmutableLongArray selectRetryable(
            Optional<ImmutableLongArray> storedValues, ImmutableLongArray loggedValues) {
        long retryableCount = state.getLastSequence() - state.getFirstRetryableSequence() + 1;
        ImmutableLongArray logged = sliceSuffix(loggedValues, retryableCount);
        ImmutableLongArray stored =
                sliceSuffix(storedValues.orElse(ImmutableLongArray.of()), retryableCount - logged.length());
        return ImmutableLongArray.builder(stored.length() + logged.length())
                .addAll(stored)
                .addAll(logged)
                .build();
    }

    private static ImmutableLongArray sliceSuffix(ImmutableLongArray offsets, long maxLength) {
        return offsets.subArray((int) Math.max(0, offsets.length() - maxLength), offsets.length());
    }
}
