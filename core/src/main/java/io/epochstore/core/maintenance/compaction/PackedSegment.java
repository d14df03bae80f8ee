package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.metadata.PackRow;
import java.time.Duration;

/** A summary of the packed extents of one segment. Only the scan that creates it changes it. */
final class PackedSegment {
    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

    private final long segmentId;
    private final CompactionSettings settings;
    private long startOffset = Long.MAX_VALUE;
    private long endOffset;
    private long packedBytes;
    private int extentCount;
    private long ageMillis;
    private long overdueBytes;
    private boolean evictionRequired;
    private boolean isSelectedEarly;

    PackedSegment(long segmentId, CompactionSettings settings) {
        this.segmentId = segmentId;
        this.settings = settings;
    }

    /** Adds the next extent, whose pack is {@code packAgeMillis} old. */
    void addExtent(PackRow.LiveExtent extent, long packAgeMillis) {
        if (fillsChunk() || ageMillis - packAgeMillis >= settings.maxPackAge().toMillis()) {
            overdueBytes += extent.length();
        }
        startOffset = Math.min(startOffset, extent.startOffset());
        endOffset = Math.max(endOffset, extent.getEndOffset());
        packedBytes += extent.length();
        extentCount++;
        ageMillis = Math.max(ageMillis, packAgeMillis);
    }

    /** Makes the extents leave their packs although they fill no chunk. */
    void requireEviction() {
        evictionRequired = true;
    }

    /** Lets the extents leave their packs before these reach their maximum age; see {@link AgeDeadlines}. */
    void selectEarly() {
        isSelectedEarly = true;
    }

    long getSegmentId() {
        return segmentId;
    }

    /** Returns the start of the first packed extent. */
    long getStartOffset() {
        return startOffset;
    }

    /** Returns the end of the last packed extent. Segment chunks may lie between the first and the last. */
    long getEndOffset() {
        return endOffset;
    }

    long getPackedBytes() {
        return packedBytes;
    }

    /**
     * Returns the bytes that arrived after the segment needed compaction. Unlike the bytes that are due, they grow no faster
     * than the ingest, even when all segments become due together.
     */
    long getOverdueBytes() {
        return overdueBytes;
    }

    int getExtentCount() {
        return extentCount;
    }

    /** Returns the age of the oldest pack that holds an extent. */
    long getAgeMillis() {
        return ageMillis;
    }

    boolean needsCompaction() {
        return isDue() || isSelectedEarly;
    }

    boolean isDue() {
        return fillsChunk() || needsPartialChunk();
    }

    /** Returns whether the packed extents are compacted even if they do not fill a chunk. */
    boolean needsPartialChunk() {
        return evictionRequired || ageMillis >= settings.maxPackAge().toMillis() || isFirstChunkDue();
    }

    /** Returns whether the segment is selected early, and {@code retention} would keep its bytes until their packs are emptied. */
    boolean needsEarlyChunk(RetentionPolicy retention) {
        Duration lifetime = settings.maxPackAge().plus(settings.retentionHorizon());
        return isSelectedEarly
                && (retention.maxAgeMillis() == 0 || retention.maxAgeMillis() > lifetime.toMillis())
                && (retention.maxSizeBytes() == 0 || retention.maxSizeBytes() > estimateGrowthBytes(lifetime));
    }

    boolean fillsChunkInTime() {
        return estimateGrowthBytes(settings.maxPackAge()) >= settings.targetChunkBytes();
    }

    /** Returns the bytes that the segment gains in {@code duration}, at its mean rate since its oldest pack. */
    long estimateGrowthBytes(Duration duration) {
        return (long) ((double) packedBytes * duration.toMillis() / Math.max(1, ageMillis));
    }

    private boolean fillsChunk() {
        return packedBytes >= settings.targetChunkBytes() || extentCount >= CompactionJob.MAX_INPUTS;
    }

    /**
     * Segments that start together at equal rates would fill all their chunks together, so that the whole backlog is
     * rewritten in one burst. A size for the first chunk that depends on the segment staggers all later chunks too.
     * Fast segments are exempt, since their backlog is small.
     */
    private boolean isFirstChunkDue() {
        // Multiples of the golden ratio spread consecutive serials evenly over the unit interval.
        long serial = segmentId / Format.MAX_CONTAINERS;
        double phase = (serial * GOLDEN_RATIO) % 1;
        int minBytes = settings.smallChunkBytes();
        return startOffset < minBytes
                && endOffset >= minBytes + phase * (settings.targetChunkBytes() - minBytes)
                && ageMillis >= settings.minSparsePackAge().toMillis();
    }
}
