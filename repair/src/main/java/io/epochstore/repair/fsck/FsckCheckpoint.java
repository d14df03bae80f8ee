package io.epochstore.repair.fsck;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The findings of one container's check up to {@code position}, from which another process can resume it. */
public record FsckCheckpoint(
        int containerId,
        Position position,
        Map<Total, Long> totals,
        Map<Problem.Type, Long> problemCounts,
        List<Problem> problems,
        List<FsckReport.LostRange> lostRanges,
        List<FsckReport.SuspendedSegment> suspendedSegments,
        List<FsckReport.LostAndFoundEntry> lostAndFound,
        List<FsckReport.QuarantinedObject> quarantine) {

    /** The phases of a check, in order. */
    public enum Phase {
        /** Everything except segment chunks and leaks. An interrupted check repeats this phase whole. */
        METADATA,
        EXTENTS,
        LISTING,
        FINISHED
    }

    /**
     * The first work that is not done.
     *
     * @param segmentId with {@code offset}, the next extent in {@link Phase#EXTENTS}
     * @param epoch with {@code listCursor}, the next page in {@link Phase#LISTING}
     */
    public record Position(
            Phase phase,
            long segmentId,
            long offset,
            long epoch,
            @Nullable String listCursor) {
        static Position atStartOf(Phase phase) {
            return new Position(phase, 0, 0, 0, null);
        }

        static Position atExtent(long segmentId, long offset) {
            return new Position(Phase.EXTENTS, segmentId, offset, 0, null);
        }

        static Position atPage(long epoch, @Nullable String listCursor) {
            return new Position(Phase.LISTING, 0, 0, epoch, listCursor);
        }
    }

    /** The sums that {@link FsckReport} and {@link Fsck.Progress} describe. */
    public enum Total {
        FINISHED_CONTAINERS,
        CHECKED_OBJECTS,
        INCOMPLETE_CONTAINERS,
        MARKED_OBJECTS,
        MARKED_BYTES,
        SEGMENTS,
        RETAINED_BYTES,
        VERIFIED_BYTES,
        STORED_OBJECTS,
        STORED_BYTES,
        SEGMENT_CHUNK_BYTES,
        PACK_BYTES,
        LOG_BYTES
    }

    public FsckCheckpoint {
        totals = Map.copyOf(totals);
        problemCounts = Map.copyOf(problemCounts);
        problems = List.copyOf(problems);
        lostRanges = List.copyOf(lostRanges);
        suspendedSegments = List.copyOf(suspendedSegments);
        lostAndFound = List.copyOf(lostAndFound);
        quarantine = List.copyOf(quarantine);
    }

    /** Returns the checkpoint of a check that has not started. */
    public static FsckCheckpoint createInitial(int containerId) {
        return new FsckCheckpoint(
                containerId,
                Position.atStartOf(Phase.METADATA),
                Map.of(),
                Map.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of());
    }
}
