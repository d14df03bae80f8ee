package io.epochstore.core.metadata;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.WriterKey;
import java.util.UUID;

/**
 * The deduplication state of one writer of one segment.
 *
 * @param openToken identifies the request that started {@code generation}, or 0
 * @param lastSequence the sequence of the last append, or 0
 * @param lastActiveTimeMillis the commit time of the writer's last operation
 * @param lastAppendEndOffset the end of the last append, or 0
 * @param recentOffsets the increasing start offsets of the appends that may be retried; the last is that of {@code lastSequence}
 */
public record WriterRow(
        long segmentId,
        UUID writerId,
        long generation,
        long openToken,
        long lastSequence,
        long lastActiveTimeMillis,
        long lastAppendEndOffset,
        ImmutableLongArray recentOffsets) {
    public WriterKey getKey() {
        return new WriterKey(segmentId, writerId);
    }

    /** Returns the sequence of the first of {@code recentOffsets}. */
    public long getFirstRetryableSequence() {
        return lastSequence - recentOffsets.length() + 1;
    }
}
