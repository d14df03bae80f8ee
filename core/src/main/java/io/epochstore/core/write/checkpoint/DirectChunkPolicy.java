package io.epochstore.core.write.checkpoint;

import static io.epochstore.core.write.checkpoint.CheckpointSettings.MAX_CHUNK_BYTES;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the runs of a checkpoint that bypass the packs. Thread-safe.
 *
 * <p>Such a <em>direct</em> chunk saves compaction a read and a write of its bytes, but remains an object of its own for the
 * whole retention period. The largest runs are chosen for as long as the mean size of all chunks that result from the
 * checkpoint stays above a minimum, given that packed bytes end in full chunks. Unlike a size threshold, that bounds the
 * number of objects for any distribution of the load (journal/direct-chunks.md).
 */
final class DirectChunkPolicy {
    /** No direct chunk is smaller than the minimum mean size divided by this. */
    private static final int MIN_SIZE_DIVISOR = 8;

    private final int minMeanChunkBytes;

    /** The segments whose runs fitted the bound in the previous checkpoint; null before the first. */
    @GuardedBy("this")
    private @Nullable Set<Long> previousCandidates;

    DirectChunkPolicy(int minMeanChunkBytes) {
        this.minMeanChunkBytes = minMeanChunkBytes;
    }

    /** The bytes that one checkpoint adds to a segment. */
    interface Run {
        long getSegmentId();

        int getLength();
    }

    /** Returns those of the {@code runs} of the next checkpoint that become segment chunks, the largest first. */
    synchronized <R extends Run> List<R> selectDirectRuns(List<R> runs) {
        long totalBytes = 0;
        List<R> largeRuns = new ArrayList<>();
        for (R run : runs) {
            totalBytes += run.getLength();
            if (run.getLength() >= minMeanChunkBytes / MIN_SIZE_DIVISOR) {
                largeRuns.add(run);
            }
        }
        largeRuns.sort(Comparator.comparingInt(Run::getLength).reversed());
        double spareChunkCount = (double) totalBytes / minMeanChunkBytes - (double) totalBytes / MAX_CHUNK_BYTES;
        Set<Long> candidates = new HashSet<>();
        List<R> selected = new ArrayList<>();
        for (R run : largeRuns) {
            spareChunkCount -=
                    Math.ceilDiv(run.getLength(), MAX_CHUNK_BYTES) - (double) run.getLength() / MAX_CHUNK_BYTES;
            if (run.getLength() < minMeanChunkBytes && spareChunkCount < 0) {
                break;
            }
            candidates.add(run.getSegmentId());
            // A direct chunk also ends the chunk of the packed bytes before it. That is not worth one burst.
            if (run.getLength() >= minMeanChunkBytes
                    || previousCandidates == null
                    || previousCandidates.contains(run.getSegmentId())) {
                selected.add(run);
            }
        }
        previousCandidates = candidates;
        return selected;
    }
}
