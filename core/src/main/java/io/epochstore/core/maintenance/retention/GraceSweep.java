package io.epochstore.core.maintenance.retention;

import io.epochstore.core.api.Removal;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.state.segment.CommitTimeBound;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Cycles through the segments that have grace periods, and finds those that have elapsed. Confined to retention's task. */
final class GraceSweep {
    private final MaintenanceContext context;
    private final ExpiryClock clock;
    private final int pageSize;
    private long nextSegmentId;

    GraceSweep(MaintenanceContext context, ExpiryClock clock, int pageSize) {
        this.context = context;
        this.clock = clock;
        this.pageSize = pageSize;
    }

    /** Reads the next page of the index, and returns the ends of the periods that have elapsed at the safe time {@code timeMillis}. Blocks. */
    List<Supplier<CompletableFuture<Void>>> planEnds(RetentionRules rules, long timeMillis) {
        List<Map.Entry<Long, Long>> page = context.host()
                .readDurable(version -> version.metadata()
                        .scanGracePeriods(nextSegmentId)
                        .limit(pageSize)
                        .toList());
        nextSegmentId = page.size() < pageSize ? 0 : page.getLast().getKey() + 1;
        List<Long> dueIds = page.stream()
                .filter(entry -> entry.getValue() < timeMillis)
                .map(Map.Entry::getKey)
                .toList();
        return context.host().readDurable(version -> {
            List<Supplier<CompletableFuture<Void>>> ends = new ArrayList<>();
            MetadataView rows = version.metadata();
            List<SegmentRow> candidates = context.lookUpInParallel("grace-lookup", dueIds, rows::getSegment).stream()
                    .flatMap(Optional::stream)
                    .filter(segment -> !segment.isSuspended())
                    .toList();
            rules.selectCandidates(candidates, (found, segment) -> !found.isHeld(segment.name()))
                    .forEach(segment -> findElapsedOffset(rows, segment, timeMillis)
                            .ifPresent(offset -> ends.add(() -> context.host()
                                    .endGracePeriods(
                                            segment.segmentId(),
                                            offset,
                                            segment.grace().renewalCount()))));
            return ends;
        });
    }

    /** A removal ages like an append, so no wrong clock or late commit ends its grace period early. */
    private OptionalLong findElapsedOffset(MetadataView rows, SegmentRow segment, long timeMillis) {
        return segment.grace().removals().stream()
                .takeWhile(removal -> removal.timeMillis()
                        < CommitTimeBound.findMinRecordedTimeMillis(
                                rows, clock.findCutoffMillis(timeMillis, removal.graceMillis())))
                .mapToLong(Removal::endOffset)
                .max();
    }
}
