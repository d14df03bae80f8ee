package io.epochstore.core.tools.fsck;

import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentRow;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks that marking will visit each segment that has dead extents. Those extents reference their chunks, so a listing does
 * not show such a leak, and the audit does not remove it.
 */
final class MarkingCheck {
    private final CheckContext context;

    MarkingCheck(CheckContext context) {
        this.context = context;
    }

    void verifyPendingMarks() {
        for (SegmentRow segment :
                context.inspector().runQuery(version -> findUnscheduledSegments(version.metadata()))) {
            context.findings()
                    .addProblem(
                            Problem.Type.CORRUPT,
                            "segment " + segment.segmentId(),
                            "it is deleted or has truncated extents, but no pending mark");
        }
    }

    private static List<SegmentRow> findUnscheduledSegments(MetadataView rows) {
        Set<Long> pendingIds = rows.scanPendingMarks(0).collect(Collectors.toSet());
        return rows.scanSegments(0)
                .filter(segment -> !pendingIds.contains(segment.segmentId()))
                .filter(segment -> segment.isDeleted() || hasTruncatedExtent(rows, segment))
                .toList();
    }

    private static boolean hasTruncatedExtent(MetadataView rows, SegmentRow segment) {
        long segmentId = segment.segmentId();
        return segment.startOffset() > 0
                && rows.scanExtents(segmentId, rows.getProgress(segmentId).markedOffset())
                        .limit(1)
                        .anyMatch(extent -> extent.getEndOffset() <= segment.startOffset());
    }
}
