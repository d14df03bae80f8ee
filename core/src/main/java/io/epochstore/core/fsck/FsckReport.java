package io.epochstore.core.fsck;

import java.util.List;

/**
 * The result of a check. On a live cluster the totals come from different instants.
 *
 * @param incompleteContainers containers whose damaged metadata ended their check early; the totals are then too low
 * @param markedObjects keys that await deletion; some need not exist
 * @param retainedBytes the readable bytes of all segments
 * @param storedBytes the size of all listed objects; the next three components are parts of it
 * @param problems up to {@link #MAX_PROBLEMS_PER_TYPE} of each type; the counts are exact
 * @param segments the segments that are not deleted, by container and id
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
        List<Problem> problems,
        List<Segment> segments) {
    public static final int MAX_PROBLEMS_PER_TYPE = 200;

    /** A segment's committed range of offsets, the live log included. */
    public record Segment(long segmentId, String name, long startOffset, long length) {}

    public FsckReport {
        problems = List.copyOf(problems);
        segments = List.copyOf(segments);
    }

    public boolean hasProblems() {
        return !problems.isEmpty();
    }
}
