package io.epochstore.core.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.api.RetentionPolicy;

/**
 * A segment as of a checkpoint. Extents cover every offset from {@code startOffset} to {@code length}, unless it is deleted.
 *
 * @param creationToken identifies the request that created the segment, so that a retry is recognized
 * @param startOffset the first retained offset
 * @param length the offset of the next append
 * @param lastCommitTimeMillis the commit time of the last append, or 0; no later append may have a lower one
 */
public record SegmentRow(
        long segmentId,
        String name,
        long creationToken,
        State state,
        long startOffset,
        long length,
        RetentionPolicy retention,
        long lastCommitTimeMillis) {
    /** The life cycle of a segment. */
    public enum State {
        OPEN,
        SEALED,
        /** The name is free again. The row remains until the segment's extents and writers are removed. */
        DELETED
    }

    public SegmentRow {
        checkArgument(
                startOffset >= 0 && startOffset <= length, "startOffset %s is outside 0..%s", startOffset, length);
    }

    public boolean isDeleted() {
        return state == State.DELETED;
    }
}
