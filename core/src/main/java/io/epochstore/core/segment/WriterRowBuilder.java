package io.epochstore.core.segment;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.log.LogOperation;
import io.epochstore.core.metadata.WriterRow;
import java.util.Optional;

/** Derives a writer's row from its operations in the log and its stored row. Not thread-safe; single use. */
final class WriterRowBuilder {
    private final WriterState state = new WriterState();
    private final ImmutableLongArray.Builder loggedOffsets = ImmutableLongArray.builder(0);
    private long lastAppendEndOffset;
    private long lastActiveTimeMillis;

    void replay(LogOperation.WriterOperation operation, long commitTimeMillis) {
        state.replay(operation);
        lastActiveTimeMillis = commitTimeMillis;
        if (operation instanceof LogOperation.AppendData append) {
            loggedOffsets.add(append.offset());
            lastAppendEndOffset = append.getEndOffset();
        }
    }

    /** Returns the row after the replayed operations, of which there is at least one. {@code storedRow} precedes them. */
    WriterRow build(WriterKey key, Optional<WriterRow> storedRow) {
        storedRow.ifPresent(state::mergeStoredRow);
        long retryableCount = state.getLastSequence() - state.getFirstRetryableSequence() + 1;
        ImmutableLongArray logged = sliceSuffix(loggedOffsets.build(), retryableCount);
        ImmutableLongArray stored = sliceSuffix(
                storedRow.map(WriterRow::recentOffsets).orElse(ImmutableLongArray.of()),
                retryableCount - logged.length());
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
                ImmutableLongArray.builder(stored.length() + logged.length())
                        .addAll(stored)
                        .addAll(logged)
                        .build());
    }

    private static ImmutableLongArray sliceSuffix(ImmutableLongArray offsets, long maxLength) {
        return offsets.subArray((int) Math.max(0, offsets.length() - maxLength), offsets.length());
    }
}
