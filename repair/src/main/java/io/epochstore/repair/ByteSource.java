package io.epochstore.repair;

import com.google.common.collect.Range;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.core.tools.inspect.StoredRange;
import java.util.Optional;

/**
 * Bytes of one segment that an object holds.
 *
 * @param startOffset with {@code endOffset}, the part of {@code range} that {@code role} describes
 * @param timeIndex the commit times of {@code range}, if a row or a log header has them
 */
record ByteSource(StoredRange range, long startOffset, long endOffset, Role role, Optional<TimeIndex> timeIndex) {
    /** How the repaired tables may use a source, in order of preference. */
    enum Role {
        /** An exact row references it, so it has no mark. */
        REFERENCED,
        /** Its row may be lost. It may be referenced unless it has a duplicate, for which it may have been marked. */
        UNMARKED,
        /** It is live but must be copied, since it is in the log, in a damaged chunk, or in one that may have a lost mark. */
        RELOCATED,
        /** It is marked, or exact rows do not reference it. It is copied where no other source remains. */
        SPARE,
        /** Live bytes in a damaged object. It only explains a loss. */
        DAMAGED,
        /** A loss that an earlier repair has reported. */
        LOST,
        /** Nothing proves that the segment had these bytes at these offsets. */
        UNPROVED
    }

    static ByteSource of(StoredRange range, Role role, Optional<TimeIndex> timeIndex) {
        return new ByteSource(range, range.getStartOffset(), range.getEndOffset(), role, timeIndex);
    }

    ChunkKey getKey() {
        return range.getKey();
    }

    Range<Long> getOffsets() {
        return Range.closedOpen(startOffset, endOffset);
    }

    boolean isReadable() {
        return role != Role.DAMAGED && role != Role.LOST;
    }

    /** Returns whether the segment needs these bytes, as opposed to using them only in place of others. */
    boolean isLive() {
        return role != Role.SPARE && role != Role.UNPROVED;
    }

    /** Returns whether a checkpoint or a compaction may replace its chunk, and mark it while the segment has its bytes. */
    boolean isRewritable() {
        return !(getKey() instanceof SegmentChunkKey)
                || range.getEndOffset() - range.getStartOffset() < CompactionSettings.DEFAULT.smallChunkBytes();
    }

    ByteSource withRole(Role newRole) {
        return new ByteSource(range, startOffset, endOffset, newRole, timeIndex);
    }

    ByteSource slice(long newStartOffset, long newEndOffset) {
        return new ByteSource(range, newStartOffset, newEndOffset, role, timeIndex);
    }
}
