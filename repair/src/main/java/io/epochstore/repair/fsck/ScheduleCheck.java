package io.epochstore.repair.fsck;

import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.maintenance.retention.RetentionLimits;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks that marking and retention will visit each segment that needs them. The extents of an omitted segment still
 * reference their chunks, so a listing does not show such a leak, and the audit does not remove it.
 */
record ScheduleCheck(CheckContext context) {
    private record Page(List<SegmentRow> segments, List<Problem> problems) {}

    void verifySegments() {
        long firstSegmentId = 0;
        while (true) {
            Page page = checkPage(firstSegmentId);
            page.problems().forEach(context.findings()::addProblem);
            if (page.segments().size() < CheckContext.PAGE_SIZE) {
                return;
            }
            firstSegmentId = page.segments().getLast().segmentId() + 1;
        }
    }

    private Page checkPage(long firstSegmentId) {
        return context.inspector().runQuery(version -> {
            MetadataView rows = version.metadata();
            List<SegmentRow> segments = rows.scanSegments(firstSegmentId)
                    .limit(CheckContext.PAGE_SIZE)
                    .toList();
            long backfillEndId = rows.getCounter(Counter.RETENTION_BACKFILL);
            List<Problem> problems = new ArrayList<>();
            for (SegmentRow segment : segments) {
                long segmentId = segment.segmentId();
                if ((segment.isPurged() || hasTruncatedExtent(rows, segment)) && !rows.hasPendingMark(segmentId)) {
                    problems.add(
                            createProblem(segmentId, "it is deleted or has truncated extents, but no pending mark"));
                }
                if (!segment.grace().isEmpty()
                        && rows.scanGracePeriods(segmentId).limit(1).noneMatch(entry -> entry.getKey() == segmentId)) {
                    problems.add(createProblem(segmentId, "its grace period is not indexed, and would never end"));
                }
                if (segmentId < backfillEndId
                        && rows.findRetentionDueTimeMillis(segmentId)
                                > new RetentionLimits(rows, segment).findDueTimeMillis()) {
                    problems.add(createProblem(
                            segmentId, "the retention queue has no entry that is due by its next truncation"));
                }
            }
            return new Page(segments, problems);
        });
    }

    private static Problem createProblem(long segmentId, String detail) {
        return new Problem(Problem.Type.CORRUPT, "segment " + segmentId, detail);
    }

    private static boolean hasTruncatedExtent(MetadataView rows, SegmentRow segment) {
        long segmentId = segment.segmentId();
        return segment.getStoredStartOffset() > 0
                && rows.scanExtents(segmentId, rows.getProgress(segmentId).markedOffset())
                        .limit(1)
                        .anyMatch(extent -> extent.getEndOffset() <= segment.getStoredStartOffset());
    }
}
