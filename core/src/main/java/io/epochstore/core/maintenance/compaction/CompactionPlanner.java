package io.epochstore.core.maintenance.compaction;

import com.google.common.math.LongMath;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.state.epoch.DamageRegistry;
import java.util.ArrayList;
import java.util.List;

/** Chooses the jobs of one segment from one version of the tables. Thread-safe; its methods block. */
record CompactionPlanner(MetadataView rows, DamageRegistry damage, CompactionSettings settings, long timeMillis) {
    /** Bounds the memory of one plan. A later round continues where it ends. */
    private static final int MAX_SCANNED_EXTENTS = 4 * CompactionJob.MAX_INPUTS;

    /** Which packed extents a plan covers. */
    enum Mode {
        /** Those that fill a chunk or must leave their pack, unless retention is about to truncate them. */
        DUE,
        /** All that hold retained bytes. */
        ALL
    }

    List<CompactionJob> planJobs(PackedSegment packed, Mode mode) {
        return rows.getSegment(packed.getSegmentId())
                .filter(segment -> !segment.isPurged() && segment.getStoredStartOffset() < packed.getEndOffset())
                .filter(segment -> mode == Mode.ALL || packed.isDue() || packed.needsEarlyChunk(segment.retention()))
                .map(segment -> planJobs(segment, packed, mode))
                .orElse(List.of());
    }

    private List<CompactionJob> planJobs(SegmentRow segment, PackedSegment packed, Mode mode) {
        // Retention may be paused, so the prospect of truncation keeps a pack for a limited time only.
        boolean skipsExpiring = mode == Mode.DUE
                && segment.grace().isEmpty()
                && packed.getAgeMillis()
                        < settings.maxPackAge()
                                .plus(settings.retentionHorizon())
                                .toMillis();
        long minOffset = skipsExpiring ? predictStartOffset(segment, packed) : segment.getStoredStartOffset();
        if (minOffset >= packed.getEndOffset()) {
            return List.of();
        }
        List<ExtentRow> extents = rows.scanExtents(segment.segmentId(), findScanOffset(packed, minOffset))
                .takeWhile(extent -> extent.startOffset() < packed.getEndOffset())
                .limit(MAX_SCANNED_EXTENTS)
                .toList();
        boolean includesPartialRun = extents.size() < MAX_SCANNED_EXTENTS
                && (mode == Mode.ALL || packed.needsPartialChunk() || packed.needsEarlyChunk(segment.retention()));
        List<CompactionJob> jobs = new ArrayList<>();
        int firstIndex = 0;
        for (int index = 0; index < extents.size(); index++) {
            if (isExcluded(extents.get(index), mode)) {
                jobs.addAll(ExtentGrouper.groupExtents(
                        extents.subList(firstIndex, index), minOffset, /* includesPartialRun= */ true, settings));
                firstIndex = index + 1;
            }
        }
        jobs.addAll(ExtentGrouper.groupExtents(
                extents.subList(firstIndex, extents.size()), minOffset, includesPartialRun, settings));
        return jobs;
    }

    /** Returns a job for each extent in a log chunk that may have been restored. Rewriting them all releases the chunk. */
    List<CompactionJob> planLogExtentJobs(Mode mode) {
        return rows.scanDamagedExtents()
                .flatMap(entry -> rows.findExtent(entry.segmentId(), entry.startOffset()).stream())
                .filter(extent -> mode == Mode.DUE || isRetained(extent))
                .limit(MAX_SCANNED_EXTENTS)
                .filter(extent -> !isExcluded(extent, mode))
                .map(extent -> new CompactionJob(List.of(extent)))
                .toList();
    }

    private boolean isRetained(ExtentRow extent) {
        return rows.getSegment(extent.segmentId())
                .filter(segment -> !segment.isPurged() && segment.getStoredStartOffset() < extent.getEndOffset())
                .isPresent();
    }

    /** An operator's request tries a damaged extent again, and reports it. */
    private boolean isExcluded(ExtentRow extent, Mode mode) {
        return mode == Mode.DUE
                && damage.overlapsDamage(
                        extent.chunk(), extent.segmentId(), extent.startOffset(), extent.getEndOffset());
    }

    /** Returns an offset before the small chunks that a job can absorb. Their size and age are bounded, unlike the history. */
    private long findScanOffset(PackedSegment packed, long minOffset) {
        if (packed.getStartOffset() <= minOffset) {
            return minOffset;
        }
        long minTimeMillis =
                timeMillis - packed.getAgeMillis() - settings.maxChunkTimeSpan().toMillis();
        long offset = Math.max(minOffset, packed.getStartOffset() - 2L * settings.smallChunkBytes());
        return Math.min(
                packed.getStartOffset(),
                rows.findOffsetByTime(packed.getSegmentId(), offset, Math.max(0, minTimeMillis))
                        .orElse(Long.MAX_VALUE));
    }

    /** Returns the segment's expected start offset at the end of the retention horizon. */
    private long predictStartOffset(SegmentRow segment, PackedSegment packed) {
        RetentionPolicy retention = segment.retention();
        long offset = segment.startOffset();
        if (retention.maxSizeBytes() > 0) {
            long length =
                    LongMath.saturatedAdd(segment.length(), packed.estimateGrowthBytes(settings.retentionHorizon()));
            offset = Math.clamp(length - retention.maxSizeBytes(), offset, segment.length());
        }
        long cutoffMillis = timeMillis + settings.retentionHorizon().toMillis() - retention.maxAgeMillis();
        if (retention.maxAgeMillis() > 0 && cutoffMillis > 0) {
            offset = rows.findOffsetByTime(segment.segmentId(), offset, cutoffMillis)
                    .orElse(segment.length());
        }
        return offset;
    }
}
