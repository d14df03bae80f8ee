package io.epochstore.core.maintenance.retention;

import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Cycles through the segments of a container whose rules let empty sealed ones expire. Confined to retention's task. */
final class EmptySegmentSweep {
    private final MaintenanceContext context;
    private final int pageSize;
    private long nextSegmentId;

    EmptySegmentSweep(MaintenanceContext context, int pageSize) {
        this.context = context;
        this.pageSize = pageSize;
    }

    /** Reads the next page of segments, and returns the deletions of the expired ones. Blocks. */
    List<Supplier<CompletableFuture<Void>>> planDeletions(RetentionRules rules) {
        if (!rules.deletesEmptySegments()) {
            return List.of();
        }
        List<SegmentRow> page = context.host()
                .readDurable(version -> version.metadata()
                        .scanSegments(nextSegmentId)
                        .limit(pageSize)
                        .toList());
        nextSegmentId = page.size() < pageSize ? 0 : page.getLast().segmentId() + 1;
        return rules.selectCandidates(page.stream().filter(SegmentRow::isEmpty).toList(), RuleSet::isExpired).stream()
                .<Supplier<CompletableFuture<Void>>>map(
                        segment -> () -> context.host().deleteExpiredSegment(segment.segmentId()))
                .toList();
    }
}
