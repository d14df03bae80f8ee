package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.format.layout.Format;
import java.time.Duration;

/**
 * A summary of the packed extents of one segment.
 *
 * @param startOffset the start of the first packed extent
 * @param endOffset the end of the last packed extent; segment chunks may lie between the two
 * @param ageMillis the age of the oldest pack that holds one
 * @param inSparsePack whether one is in a mostly dead pack of at least {@link CompactionSettings#minSparsePackAge()}
 */
record PackedSegment(
        long segmentId,
        long startOffset,
        long endOffset,
        long packedBytes,
        int extentCount,
        long ageMillis,
        boolean inSparsePack) {
    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

    PackedSegment mergeWith(PackedSegment other) {
        return new PackedSegment(
                segmentId,
                Math.min(startOffset, other.startOffset),
                Math.max(endOffset, other.endOffset),
                packedBytes + other.packedBytes,
                extentCount + other.extentCount,
                Math.max(ageMillis, other.ageMillis),
                inSparsePack || other.inSparsePack);
    }

    boolean needsCompaction(CompactionSettings settings) {
        return packedBytes >= settings.targetChunkBytes()
                || extentCount >= CompactionJob.MAX_INPUTS
                || needsPartialChunk(settings);
    }

    /** Returns whether the packed extents are compacted even if they do not fill a chunk. */
    boolean needsPartialChunk(CompactionSettings settings) {
        return needsEviction(settings) || isFirstChunkDue(settings);
    }

    /**
     * Segments that start together at equal rates would fill all their chunks together, so that the whole backlog is
     * rewritten in one burst. A size for the first chunk that depends on the segment staggers all later chunks too.
     * Fast segments are exempt, since their backlog is small.
     */
    private boolean isFirstChunkDue(CompactionSettings settings) {
        // Multiples of the golden ratio spread consecutive serials evenly over the unit interval.
        long serial = segmentId / Format.MAX_CONTAINERS;
        double phase = (serial * GOLDEN_RATIO) % 1;
        int minBytes = settings.smallChunkBytes();
        return startOffset < minBytes
                && endOffset >= minBytes + phase * (settings.targetChunkBytes() - minBytes)
                && ageMillis >= settings.minSparsePackAge().toMillis();
    }

    /**
     * Returns whether the segment keeps an old or mostly dead pack alive.
     *
     * <p>A sparse pack does not evict a segment that will fill a chunk in time anyway. Every pack becomes sparse as its
     * segments fill theirs, and each eviction makes younger packs sparser, so no chunk would reach its target size.
     */
    private boolean needsEviction(CompactionSettings settings) {
        return ageMillis >= settings.maxPackAge().toMillis()
                || (inSparsePack && estimateGrowthBytes(settings.maxPackAge()) < settings.targetChunkBytes());
    }

    /** Returns the bytes that the segment gains in {@code duration}, at its mean rate since its oldest pack. */
    long estimateGrowthBytes(Duration duration) {
        return (long) ((double) packedBytes * duration.toMillis() / Math.max(1, ageMillis));
    }
}
