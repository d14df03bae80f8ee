package io.epochstore.core.write.checkpoint;

import static io.epochstore.core.write.checkpoint.CheckpointSettings.MAX_CHUNK_BYTES;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Chooses the runs that bypass the packs, for all checkpoints of a node. Thread-safe.
 *
 * <p>Such a <em>direct</em> chunk saves compaction a read and a write of its bytes, but remains an object of its own for the
 * whole retention period. A token bucket therefore keeps the mean size of the node's segment chunks above a minimum: every
 * checkpointed byte earns credit, and a direct chunk costs the objects that it adds to those of full chunks. The size
 * threshold falls as the credit grows, so the credit goes to the node's largest runs (journal/decisions/direct-chunks.md).
 */
public final class DirectChunkPolicy {
    /** No direct chunk is smaller than the minimum mean size divided by this. */
    private static final int MIN_SIZE_DIVISOR = 8;

    private static final double MAX_CREDIT_CHUNKS = 16;

    /** A segment stays direct down to this fraction of the threshold, since each return to direct chunks costs an object. */
    private static final double HYSTERESIS_FRACTION = 0.7;

    private final int minMeanChunkBytes;

    @GuardedBy("this")
    private double creditChunks = MAX_CREDIT_CHUNKS;

    public DirectChunkPolicy(int minMeanChunkBytes) {
        this.minMeanChunkBytes = minMeanChunkBytes;
    }

    /** The bytes that one checkpoint adds to a segment. */
    interface Run {
        long getSegmentId();

        int getLength();
    }

    /**
     * Returns those of the {@code runs} of a checkpoint that become segment chunks, the largest first.
     *
     * @param directSegmentIds the segments that were direct in the container's previous checkpoint; only this method accesses it
     */
    synchronized <R extends Run> List<R> selectDirectRuns(List<R> runs, Set<Long> directSegmentIds) {
        long totalBytes = 0;
        List<R> largeRuns = new ArrayList<>();
        for (R run : runs) {
            totalBytes += run.getLength();
            if (run.getLength() >= minMeanChunkBytes / MIN_SIZE_DIVISOR) {
                largeRuns.add(run);
            }
        }
        largeRuns.sort(Comparator.comparingInt(Run::getLength).reversed());
        double earnedChunks = (double) totalBytes / minMeanChunkBytes - (double) totalBytes / MAX_CHUNK_BYTES;
        creditChunks = Math.min(MAX_CREDIT_CHUNKS, creditChunks + earnedChunks);
        List<R> selected = new ArrayList<>();
        for (R run : largeRuns) {
            if (tryPayForRun(run.getLength(), directSegmentIds.contains(run.getSegmentId()))) {
                selected.add(run);
            }
        }
        directSegmentIds.clear();
        selected.forEach(run -> directSegmentIds.add(run.getSegmentId()));
        return selected;
    }

    @GuardedBy("this")
    private boolean tryPayForRun(int length, boolean followsDirectChunk) {
        // A direct chunk after packed bytes also ends their last chunk early.
        double costChunks = Math.ceilDiv(length, MAX_CHUNK_BYTES)
                - (double) length / MAX_CHUNK_BYTES
                + (followsDirectChunk ? 0 : 1);
        double remainingChunks = creditChunks - costChunks;
        double thresholdBytes = minMeanChunkBytes
                * (1 - remainingChunks / MAX_CREDIT_CHUNKS)
                * (followsDirectChunk ? HYSTERESIS_FRACTION : 1);
        if (length < minMeanChunkBytes && (remainingChunks < 0 || length < thresholdBytes)) {
            return false;
        }
        creditChunks = Math.max(0, remainingChunks);
        return true;
    }
}
