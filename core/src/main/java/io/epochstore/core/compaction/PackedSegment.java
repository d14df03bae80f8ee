package io.epochstore.core.compaction;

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
                || needsEviction(settings);
    }

    /**
     * Returns whether the segment must leave its packs even if it cannot fill a chunk.
     *
     * <p>A sparse pack does not evict a segment that will fill a chunk in time anyway. Every pack becomes sparse as its
     * segments fill theirs, and each eviction makes younger packs sparser, so no chunk would reach its target size.
     */
    boolean needsEviction(CompactionSettings settings) {
        return ageMillis >= settings.maxPackAge().toMillis()
                || (inSparsePack && estimateGrowthBytes(settings.maxPackAge()) < settings.targetChunkBytes());
    }

    /** Returns the bytes that the segment gains in {@code duration}, at its mean rate since its oldest pack. */
    long estimateGrowthBytes(Duration duration) {
        return (long) ((double) packedBytes * duration.toMillis() / Math.max(1, ageMillis));
    }
}
