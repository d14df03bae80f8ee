package io.epochstore.core.state.segment;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterProgress;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.WriterRow;
import java.util.Optional;

/** Derives a writer's row from its operations in the log and its stored row. Not thread-safe; single use. */
public final class WriterRowBuilder {
    // The columns of a logged append.
    private static final int OFFSET = 0;
    private static final int FINGERPRINT = 1;
    private static final int COLUMN_COUNT = 2;

    private final WriterState state = new WriterState();

    /** The latest logged appends, among them all that may be retried. */
    private long[] logged = new long[2 * COLUMN_COUNT];

    private int loggedCount;
    private long lastAppendEndOffset;
    private long lastActiveTimeMillis;

    public void replay(LogOperation.WriterOperation operation, long commitTimeMillis) {
        state.replay(operation);
        lastActiveTimeMillis = commitTimeMillis;
        if (operation instanceof LogOperation.AppendData append) {
            if (loggedCount * COLUMN_COUNT == logged.length) {
                compactLoggedAppends();
            }
            logged[loggedCount * COLUMN_COUNT + OFFSET] = append.offset();
            logged[loggedCount++ * COLUMN_COUNT + FINGERPRINT] =
                    WriterRow.computeFingerprint(append.length(), append.crc32c());
            lastAppendEndOffset = append.getEndOffset();
        } else if (operation instanceof LogOperation.ImportWriter(long _, long _, WriterProgress progress)) {
            loggedCount = progress.recentOffsets().length();
            logged = new long[(loggedCount + 2) * COLUMN_COUNT];
            for (int index = 0; index < loggedCount; index++) {
                logged[index * COLUMN_COUNT + OFFSET] = progress.recentOffsets().get(index);
                logged[index * COLUMN_COUNT + FINGERPRINT] =
                        progress.recentFingerprints().get(index);
                lastAppendEndOffset = progress.getEndOffset(index);
            }
        }
    }

    /** Makes room for the append that {@code state} has just applied. Most writers acknowledge all earlier ones. */
    private void compactLoggedAppends() {
        loggedCount = (int) Math.min(loggedCount, getRetryableCount() - 1);
        int keptLength = loggedCount * COLUMN_COUNT;
        long[] target = 2 * keptLength > logged.length ? new long[2 * logged.length] : logged;
        System.arraycopy(logged, logged.length - keptLength, target, 0, keptLength);
        logged = target;
    }

    private long getRetryableCount() {
        return state.getLastSequence() - state.getFirstRetryableSequence() + 1;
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
                selectRetryable(storedRow.map(WriterRow::recentOffsets), OFFSET),
                selectRetryable(storedRow.map(WriterRow::recentFingerprints), FINGERPRINT),
                state.getDigest(),
                state.getMismatchBits(),
                state.isSequenceUnproved());
    }

    /** Continues {@code storedValues} with a logged {@code column}, and keeps the values of the appends that may be retried. */
    private ImmutableLongArray selectRetryable(Optional<ImmutableLongArray> storedValues, int column) {
        ImmutableLongArray stored = storedValues.orElse(ImmutableLongArray.of());
        int totalCount = stored.length() + loggedCount;
        int keptCount = (int) Math.min(totalCount, getRetryableCount());
        ImmutableLongArray.Builder values = ImmutableLongArray.builder(keptCount);
        for (int index = totalCount - keptCount; index < totalCount; index++) {
            values.add(
                    index < stored.length()
                            ? stored.get(index)
                            : logged[(index - stored.length()) * COLUMN_COUNT + column]);
        }
        return values.build();
    }
}
