package io.epochstore.core.maintenance.retention;

import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.write.checkpoint.Urgency;
import java.time.Duration;
import java.util.List;

/**
 * Deletes the suspect intervals that end before every commit time that is still stored. Thread-safe.
 *
 * <p>Commit times never decrease, and neither does the oldest one of a segment, so pages of different versions give a lower bound.
 */
public final class SuspectIntervalPruner {
    private static final Duration PASS_INTERVAL = Duration.ofHours(1);
    private static final int PAGE_SIZE = 4096;

    /** A pass reads every segment only if it then deletes this many rows. */
    private static final int MIN_BACKGROUND_ROW_COUNT = 256;

    private final MaintenanceContext context;
    private final MaintenanceLoop loop;

    /** Where the next scan starts: the page whose old bytes have ended the last one. Confined to the loop's task. */
    private long firstSegmentId;

    private record Page(long minTimeMillis, long nextSegmentId) {}

    public SuspectIntervalPruner(MaintenanceContext context) {
        this.context = context;
        loop = new MaintenanceLoop("prune-suspect-intervals", context);
    }

    public void start() {
        loop.start(() -> {
            deleteIntervals(MIN_BACKGROUND_ROW_COUNT);
            return PASS_INTERVAL;
        });
    }

    /** Blocks. */
    public void pruneNow() {
        loop.runExclusively(() -> deleteIntervals(/* minRowCount= */ 1));
    }

    private void deleteIntervals(int minRowCount) {
        List<Long> endsMillis = context.host()
                .readDurable(version ->
                        version.metadata().scanSuspectEnds(0).limit(PAGE_SIZE).toList());
        if (endsMillis.size() < minRowCount) {
            return;
        }
        long requiredMillis = endsMillis.get(minRowCount - 1);
        long minTimeMillis = findMinStoredTimeMillis(requiredMillis);
        if (minTimeMillis > requiredMillis) {
            loop.commitTransaction(
                    Urgency.IMMEDIATE,
                    transaction -> endsMillis.stream()
                            .filter(endMillis -> endMillis < minTimeMillis)
                            .forEach(transaction.rows()::deleteSuspectInterval));
        }
    }

    /** Stops at the first result that does not exceed {@code requiredMillis}. */
    private long findMinStoredTimeMillis(long requiredMillis) {
        // This bounds the live log and all later commits.
        long minTimeMillis =
                context.host().readDurable(version -> version.metadata().getCounter(Counter.LAST_COMMIT_TIME));
        long startId = firstSegmentId;
        boolean hasWrapped = false;
        while (minTimeMillis > requiredMillis && !(hasWrapped && firstSegmentId >= startId)) {
            Page page = context.host().readDurable(version -> readPage(version.metadata(), firstSegmentId));
            minTimeMillis = Math.min(minTimeMillis, page.minTimeMillis());
            if (minTimeMillis > requiredMillis) {
                firstSegmentId = page.nextSegmentId();
                if (firstSegmentId == 0 && hasWrapped) {
                    break;
                }
                hasWrapped |= firstSegmentId == 0;
            }
        }
        return minTimeMillis;
    }

    /** The page after the last one is 0. */
    private Page readPage(MetadataView rows, long segmentId) {
        List<SegmentRow> segments =
                rows.scanSegments(segmentId).limit(PAGE_SIZE).toList();
        return new Page(
                context
                        .lookUpInParallel("oldest-time-lookup", segments, segment -> findMinTimeMillis(rows, segment))
                        .stream()
                        .reduce(Long.MAX_VALUE, Math::min),
                segments.size() < PAGE_SIZE ? 0 : segments.getLast().segmentId() + 1);
    }

    /** A removal's grace period ages from its commit time too. */
    private static long findMinTimeMillis(MetadataView rows, SegmentRow segment) {
        long removalMillis = segment.grace().isEmpty()
                ? Long.MAX_VALUE
                : segment.grace().removals().getFirst().timeMillis();
        if (segment.isPurged() || segment.getStoredStartOffset() == segment.length()) {
            return removalMillis;
        }
        return rows.findExtent(segment.segmentId(), segment.getStoredStartOffset())
                .map(extent -> Math.min(
                        removalMillis, extent.timeIndex().samples().getFirst().timeMillis()))
                .orElse(0L);
    }
}
