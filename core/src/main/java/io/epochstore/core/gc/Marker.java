package io.epochstore.core.gc;

import io.epochstore.core.checkpoint.MaintenanceContext;
import io.epochstore.core.checkpoint.MaintenanceLoop;
import io.epochstore.core.checkpoint.Urgency;
import io.epochstore.core.layout.Parallel;
import io.epochstore.core.metadata.MetadataBatch;
import io.epochstore.core.metadata.MetadataView;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Cycles through the truncated and deleted segments, and commits one {@link MarkingBatch} at a time. Thread-safe. */
final class Marker {
    /** Each segment can cost serial table reads, and a batch must fit in a brief epoch. */
    private static final int MAX_BATCH_SEGMENTS = 256;

    private final MaintenanceContext context;
    private final GcSettings settings;
    private final MaintenanceLoop loop;
    private volatile boolean pendingMarks = true;

    /** Confined to the loop. */
    private long nextSegmentId;

    Marker(MaintenanceContext context, GcSettings settings) {
        this.context = context;
        this.settings = settings;
        this.loop = new MaintenanceLoop("marking", context);
    }

    void start() {
        loop.start(() -> markBatch() ? Duration.ZERO : settings.interval());
    }

    /** Blocks until every truncation and deletion that is in the tables now is marked. */
    void markAll() {
        loop.runExclusively(() -> {
            nextSegmentId = 0;
            boolean hasMore;
            do {
                hasMore = markBatch();
            } while (hasMore);
        });
    }

    boolean hasPendingMarks() {
        return pendingMarks;
    }

    /** Returns whether the sweep has more segments. */
    private boolean markBatch() {
        List<Long> segmentIds = context.host()
                .readDurable(version -> version.metadata()
                        .scanPendingMarks(nextSegmentId)
                        .limit(MAX_BATCH_SEGMENTS)
                        .toList());
        nextSegmentId = 0;
        pendingMarks = !segmentIds.isEmpty();
        if (segmentIds.isEmpty()) {
            return false;
        }
        int expectedCount = context.host().readDurable(version -> runDryRun(version.metadata(), segmentIds));
        boolean fullPage = segmentIds.size() == MAX_BATCH_SEGMENTS;
        Urgency urgency = fullPage || expectedCount < segmentIds.size() ? Urgency.IMMEDIATE : Urgency.NEXT_CHECKPOINT;
        var finishedCount = new AtomicInteger();
        loop.commitTransaction(urgency, transaction -> finishedCount.set(markSegments(transaction.rows(), segmentIds)));

        if (finishedCount.get() < segmentIds.size()) {
            nextSegmentId = segmentIds.get(finishedCount.get());
        } else if (fullPage) {
            nextSegmentId = segmentIds.getLast() + 1;
        } else {
            pendingMarks = false;
        }
        return pendingMarks;
    }

    /** Marks in a batch that is discarded. That fills the block cache: a table read in the transaction delays checkpoints. */
    private int runDryRun(MetadataView rows, List<Long> segmentIds) {
        Parallel.map(
                context.getScheduler(),
                "marking-prefetch",
                Sweeps.MAX_CONCURRENT_LOOKUPS,
                segmentIds,
                segmentId -> rows.getSegment(segmentId)
                        .flatMap(_ -> rows.findExtent(
                                segmentId, rows.getProgress(segmentId).markedOffset())));
        return markSegments(rows.newBatch(), segmentIds);
    }

    private int markSegments(MetadataBatch rows, List<Long> segmentIds) {
        return MarkingBatch.markSegments(rows, segmentIds, settings.batchSize(), context.getTimeMillis());
    }
}
