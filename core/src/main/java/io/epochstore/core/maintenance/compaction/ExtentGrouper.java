package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.format.metadata.ExtentRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Divides consecutive extents of one segment into jobs. Not thread-safe; single use.
 *
 * <p>A job is a run of packed extents. It can also absorb each preceding small chunk that is at most twice as large as what
 * it has so far, so both the number of a slow segment's small chunks and the rewrites of each byte are logarithmic. It does
 * so only when that removes several chunks at once, which trades a few more chunks for fewer rewrites.
 */
final class ExtentGrouper {
    private static final int MERGE_RATIO = 2;
    private static final int MIN_ABSORBED_CHUNKS = 4;

    private final CompactionSettings settings;
    private final long segmentStartOffset;
    private final List<CompactionJob> jobs = new ArrayList<>();
    private final Deque<ExtentRow> precedingSmallChunks = new ArrayDeque<>();
    private final Deque<ExtentRow> run = new ArrayDeque<>();

    private ExtentGrouper(CompactionSettings settings, long segmentStartOffset) {
        this.settings = settings;
        this.segmentStartOffset = segmentStartOffset;
    }

    /**
     * Returns the jobs in offset order.
     *
     * @param includesPartialRun whether the last run becomes a job although later appends could still extend it
     */
    static List<CompactionJob> groupExtents(
            List<ExtentRow> extents, long segmentStartOffset, boolean includesPartialRun, CompactionSettings settings) {
        var grouper = new ExtentGrouper(settings, segmentStartOffset);
        extents.forEach(grouper::addExtent);
        if (includesPartialRun) {
            grouper.finishRun();
        }
        return List.copyOf(grouper.jobs);
    }

    private void addExtent(ExtentRow extent) {
        if (!run.isEmpty() && !(extent.isPacked() && fitsInChunk(run.getFirst(), extent))) {
            finishRun();
        }
        if (extent.isPacked()) {
            run.addLast(extent);
            if (run.size() == CompactionJob.MAX_INPUTS || getRunBytes() >= settings.targetChunkBytes()) {
                finishRun();
            }
        } else if (!extent.isDamaged()
                && extent.length() < settings.smallChunkBytes()
                && extent.startOffset() >= segmentStartOffset) {
            // A partly truncated chunk is excluded: merging would carry its dead bytes forward indefinitely.
            precedingSmallChunks.addLast(extent);
        } else {
            precedingSmallChunks.clear();
        }
    }

    private void finishRun() {
        if (run.isEmpty()) {
            return;
        }
        List<ExtentRow> packed = List.copyOf(run);
        while (!precedingSmallChunks.isEmpty() && canAbsorb(precedingSmallChunks.getLast())) {
            run.addFirst(precedingSmallChunks.removeLast());
        }
        jobs.add(new CompactionJob(run.size() - packed.size() >= MIN_ABSORBED_CHUNKS ? List.copyOf(run) : packed));
        run.clear();
        precedingSmallChunks.clear();
    }

    private boolean canAbsorb(ExtentRow chunk) {
        return chunk.length() <= MERGE_RATIO * getRunBytes()
                && run.size() < CompactionJob.MAX_INPUTS
                && fitsInChunk(chunk, run.getLast());
    }

    private boolean fitsInChunk(ExtentRow first, ExtentRow last) {
        long timeSpanMillis = last.getLastCommitTimeMillis()
                - first.timeIndex().samples().getFirst().timeMillis();
        return last.getEndOffset() - first.startOffset() <= settings.targetChunkBytes()
                && timeSpanMillis <= settings.maxChunkTimeSpan().toMillis();
    }

    private long getRunBytes() {
        return run.getLast().getEndOffset() - run.getFirst().startOffset();
    }
}
