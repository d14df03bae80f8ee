package io.epochstore.repair.fsck;

import io.epochstore.core.api.Damage;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.metadata.QuarantineRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.core.tools.inspect.ContainerInspector;
import java.util.List;

/**
 * The result of a check. On a live cluster the totals come from different instants.
 *
 * @param incompleteContainers containers whose damaged metadata ended their check early; the totals are then too low
 * @param markedObjects keys that await deletion; some need not exist
 * @param retainedBytes the bytes of all segments from their start offsets on, {@code lostBytes} included
 * @param storedBytes the size of all listed objects; the next three components are parts of it
 * @param lostRanges the retained ranges that a repair has recorded as lost; they are no problems
 * @param suspendedSegments the segments that await {@code repair resolve}; they are no problems
 * @param lostAndFound the bytes that a repair could give to no segment; they are no problems
 * @param quarantine the objects that the quarantine keeps and that can be released; they are no problems
 * @param problems up to {@link #MAX_PROBLEMS_PER_TYPE} of each type; the counts are exact
 * @param segments the segments that are not deleted, by container and id; empty in the report of {@link Fsck#resume}
 */
public record FsckReport(
        long missingObjects,
        long leakedObjects,
        long corruptObjects,
        long unknownObjects,
        long gaps,
        long incompleteContainers,
        long markedObjects,
        long markedBytes,
        long retainedBytes,
        long verifiedBytes,
        long storedObjects,
        long storedBytes,
        long segmentChunkBytes,
        long packBytes,
        long logBytes,
        long lostBytes,
        List<LostRange> lostRanges,
        List<SuspendedSegment> suspendedSegments,
        List<LostAndFoundEntry> lostAndFound,
        List<QuarantinedObject> quarantine,
        List<Problem> problems,
        long segmentCount,
        List<Segment> segments) {
    public static final int MAX_PROBLEMS_PER_TYPE = 200;

    /** A segment's committed range of offsets, the live log included. */
    public record Segment(long segmentId, String name, long startOffset, long length) {}

    /** Bytes of a segment, up to the exclusive {@code endOffset}, that were lost with the object {@code key}. */
    public record LostRange(long segmentId, String name, long startOffset, long endOffset, String key) {
        /** Returns the part of {@code range} from {@code segmentStartOffset} on. */
        public static LostRange of(Damage.DamagedRange range, String name, long segmentStartOffset) {
            return new LostRange(
                    range.segmentId(),
                    name,
                    Math.max(segmentStartOffset, range.startOffset()),
                    range.endOffset(),
                    range.key());
        }

        public LostRange withSegmentId(long newId) {
            return new LostRange(newId, name, startOffset, endOffset, key);
        }
    }

    /**
     * A segment whose latest state a repair could not prove.
     *
     * @param retention the last known policy, which is not applied
     */
    public record SuspendedSegment(
            long segmentId,
            String name,
            long startOffset,
            long length,
            Suspension unproved,
            RetentionPolicy retention) {
        public static SuspendedSegment of(SegmentRow row, Lineage lineage) {
            return new SuspendedSegment(
                    lineage.toPublicId(row.segmentId()),
                    row.name(),
                    row.startOffset(),
                    row.length(),
                    row.suspension(),
                    row.retention());
        }

        /** Reads the rows alone, since no log operation changes a suspended segment. Blocks. */
        public static List<SuspendedSegment> listIn(ContainerInspector.Version version) {
            Lineage lineage = Lineage.load(version.journal(), version.metadata());
            return lineage.isRoot()
                    ? List.of()
                    : version.metadata()
                            .scanSegments(0)
                            .filter(SegmentRow::isSuspended)
                            .map(row -> of(row, lineage))
                            .toList();
        }

        public SuspendedSegment withSegmentId(long newId) {
            return new SuspendedSegment(newId, name, startOffset, length, unproved, retention);
        }
    }

    /** A {@link LostAndFoundRow}. */
    public record LostAndFoundEntry(
            long storedId, String name, long startOffset, long endOffset, String key, LostAndFoundRow.Reason reason) {
        public static LostAndFoundEntry of(LostAndFoundRow row) {
            return new LostAndFoundEntry(
                    row.segmentId(),
                    row.name(),
                    row.startOffset(),
                    row.endOffset(),
                    row.key().format(),
                    row.reason());
        }
    }

    /** An object that neither the audit nor the collector removes. */
    public record QuarantinedObject(String key, String reason) {
        public static QuarantinedObject of(QuarantineRow row) {
            return new QuarantinedObject(row.key().format(), row.reason());
        }
    }

    public FsckReport {
        lostRanges = List.copyOf(lostRanges);
        suspendedSegments = List.copyOf(suspendedSegments);
        lostAndFound = List.copyOf(lostAndFound);
        quarantine = List.copyOf(quarantine);
        problems = List.copyOf(problems);
        segments = List.copyOf(segments);
    }

    public boolean hasProblems() {
        return !problems.isEmpty();
    }
}
