package io.epochstore.core.api;

import java.util.Optional;

/**
 * The committed state of a segment.
 *
 * @param startOffset the first readable offset
 * @param length the offset of the next append; truncation does not change it
 * @param retentionVersion the version that a conditional change of {@code retention} must state
 * @param suspended whether a repair could not prove the segment's latest state. It is readable, and refuses all mutations
 *     until an operator resolves it. Acknowledged appends may have followed {@code length}
 * @param importOpen whether the segment is a copy that a restore or recovery has not finished
 * @param fork the latest renewal of the segment's id. Only a lookup and a listing state it
 */
public record SegmentInfo(
        long segmentId,
        String name,
        long startOffset,
        long length,
        boolean sealed,
        RetentionPolicy retention,
        long retentionVersion,
        boolean suspended,
        boolean importOpen,
        Optional<SegmentFork> fork) {
    public SegmentInfo(
            long segmentId,
            String name,
            long startOffset,
            long length,
            boolean sealed,
            RetentionPolicy retention,
            long retentionVersion,
            boolean suspended) {
        this(
                segmentId,
                name,
                startOffset,
                length,
                sealed,
                retention,
                retentionVersion,
                suspended,
                /* importOpen= */ false,
                Optional.empty());
    }

    /** Creates the state of a segment that is not suspended. */
    public SegmentInfo(
            long segmentId,
            String name,
            long startOffset,
            long length,
            boolean sealed,
            RetentionPolicy retention,
            long retentionVersion) {
        this(segmentId, name, startOffset, length, sealed, retention, retentionVersion, /* suspended= */ false);
    }

    public SegmentInfo withSegmentId(long newId) {
        return new SegmentInfo(
                newId, name, startOffset, length, sealed, retention, retentionVersion, suspended, importOpen, fork);
    }

    public SegmentInfo withFork(Optional<SegmentFork> newFork) {
        return new SegmentInfo(
                segmentId,
                name,
                startOffset,
                length,
                sealed,
                retention,
                retentionVersion,
                suspended,
                importOpen,
                newFork);
    }
}
