package io.epochstore.core.tools.repair;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.tools.inspect.StoredRange;
import java.util.Optional;

/**
 * Bytes of one segment that an object holds. A chunk contains only committed bytes, whichever owner wrote it and whether
 * or not it was published, so all sources of an offset agree, except across {@link RestorePoints}.
 *
 * @param startOffset with {@code endOffset}, the part of {@code range} that is not known to be unreadable
 * @param timeIndex the commit times of {@code range}, if a row or a log header has them
 */
record ByteSource(StoredRange range, long startOffset, long endOffset, Role role, Optional<TimeIndex> timeIndex) {
    /** How the repaired tables may use a source. */
    enum Role {
        /** An exact row references it, so it has no mark. */
        REFERENCED,
        /** No surviving mark names it. It may be referenced unless it has a duplicate, for which it may have been marked. */
        UNMARKED,
        /** It is live but must be copied, since it is in the log or in a damaged chunk. */
        RELOCATED,
        /** It is marked or only intended, and is copied where no other source remains. */
        FALLBACK,
        /** Like {@link #FALLBACK}, for the range of one damaged source. The rest of its chunk may be from a discarded history. */
        SPARE,
        /** Live bytes in a damaged object. It only explains a loss. */
        DAMAGED,
        /** A loss that an earlier repair reported. */
        LOST,
        /** One of the {@link DiscardedChunks}. It is copied only where nothing else describes an offset below the length. */
        DISCARDED
    }

    static ByteSource of(StoredRange range, Role role, Optional<TimeIndex> timeIndex) {
        return new ByteSource(range, range.getStartOffset(), range.getEndOffset(), role, timeIndex);
    }

    ChunkKey getKey() {
        return range.getKey();
    }

    boolean isReadable() {
        return role != Role.DAMAGED && role != Role.LOST;
    }

    /** Returns whether the repaired segment needs these bytes, as opposed to using them only in place of others. */
    boolean isLive() {
        return role != Role.FALLBACK && provesLength();
    }

    /** Returns whether the segment has reached the end of {@code range}. */
    boolean provesLength() {
        return role != Role.SPARE && role != Role.DISCARDED;
    }

    ByteSource withRole(Role newRole) {
        return new ByteSource(range, startOffset, endOffset, newRole, timeIndex);
    }

    ByteSource slice(long newStartOffset, long newEndOffset) {
        return new ByteSource(range, newStartOffset, newEndOffset, role, timeIndex);
    }
}
