package io.epochstore.core.tools.fsck;

import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.RetentionRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.maintenance.retention.RetentionLimits;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks that retention will visit each segment in time. It reads only its queue, so an omitted segment would never expire. */
record RetentionCheck(CheckContext context) {
    void verifyQueue() {
        for (SegmentRow segment : context.inspector().runQuery(version -> findLateSegments(version.metadata()))) {
            context.findings()
                    .addProblem(
                            Problem.Type.CORRUPT,
                            "segment " + segment.segmentId(),
                            "the retention queue has no entry that is due by its next truncation");
        }
    }

    private static List<SegmentRow> findLateSegments(MetadataView rows) {
        long endSegmentId = rows.getCounter(Counter.RETENTION_BACKFILL);
        Map<Long, Long> dueTimes = rows.scanRetentionQueue(
                        new RetentionRow(RetentionRow.IMMEDIATELY, 0), RetentionRow.NEVER)
                .collect(Collectors.toMap(RetentionRow::segmentId, RetentionRow::dueTimeMillis, Math::min));
        return rows.scanSegments(0)
                .takeWhile(segment -> segment.segmentId() < endSegmentId)
                .filter(segment -> dueTimes.getOrDefault(segment.segmentId(), RetentionRow.NEVER)
                        > new RetentionLimits(rows, segment).findDueTimeMillis())
                .toList();
    }
}
