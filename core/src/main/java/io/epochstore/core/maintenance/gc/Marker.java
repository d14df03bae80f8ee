package io.epochstore.core.maintenance.gc;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.maintenance.gc.MarkingBatch.Cursor;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.write.checkpoint.Urgency;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Cycles through the truncated and deleted segments, and commits one {@link MarkingBatch} at a time. Thread-safe. */
public final class Marker {
    /** Each segment can cost serial table reads, and a batch must fit in a brief epoch. */
    private static final int MAX_BATCH_SEGMENTS = 256;

    private final MaintenanceContext context;
    private final GcSettings settings;
    private final BatchBudget.Job batches;
    private final MaintenanceLoop loop;
    private final Runnable onMarked;
    private final Runnable onSweepEnded;
    private volatile boolean pendingMarks = true;

    /** The latest log chunk that truncates or deletes a segment. */
    private volatile @Nullable LogKey lastRemovalChunk;

    /** The version at the start of the latest sweep, which covers the operations that precede its live log. */
    private volatile JournalState sweepVersion;

    /** Confined to the loop. */
    private Cursor cursor = Cursor.FIRST;

    /** Creates a marker that calls {@code onMarked} when a batch is durable, and {@code onSweepEnded} after the last one. Both may block. */
    public Marker(
            MaintenanceContext context,
            GcSettings settings,
            BatchBudget budget,
            Runnable onMarked,
            Runnable onSweepEnded) {
        this.onSweepEnded = onSweepEnded;
        this.onMarked = onMarked;
        this.context = context;
        this.settings = settings;
        this.batches = budget.new Job();
        this.loop = new MaintenanceLoop("marking", context);
        this.sweepVersion = context.host().getDurableVersion().journal();
    }

    public void start() {
        loop.start(() -> markBatch() ? Duration.ZERO : settings.interval());
    }

    /** Blocks until every truncation and deletion that is in the tables now is marked. */
    public void markAll() {
        loop.runExclusively(() -> {
            cursor = Cursor.FIRST;
            boolean hasMore;
            do {
                hasMore = markBatch();
            } while (hasMore);
        });
    }

    public void onCommitted(LogHeader header) {
        for (LogOperation operation : header.getControlOperations()) {
            if (operation instanceof LogOperation.TruncateSegment
                    || operation instanceof LogOperation.DeleteSegment
                    || operation instanceof LogOperation.EndGrace) {
                lastRemovalChunk = header.key();
            }
        }
    }

    public boolean hasPendingMarks() {
        LogKey removalChunk = lastRemovalChunk;
        return (removalChunk != null && sweepVersion.isLiveLog(removalChunk)) || pendingMarks;
    }

    /** Returns whether the sweep has more segments. */
    private boolean markBatch() {
        return batches.runBatch(this::markRows, true);
    }

    private boolean markRows(int maxRows) {
        JournalState journal = context.host().getDurableVersion().journal();
        Cursor start = cursor;
        List<Long> segmentIds = context.host()
                .readDurable(version -> version.metadata()
                        .scanPendingMarks(start.segmentId())
                        .limit(MAX_BATCH_SEGMENTS)
                        .toList());
        pendingMarks = !segmentIds.isEmpty();
        if (start.segmentId() == 0) {
            sweepVersion = journal;
        }
        cursor = Cursor.FIRST;
        if (segmentIds.isEmpty()) {
            return false;
        }
        boolean expectsRemainder = context.host()
                .readDurable(version -> prefetchByDryRun(version.metadata(), segmentIds, start, maxRows))
                .isPresent();
        boolean fullPage = segmentIds.size() == MAX_BATCH_SEGMENTS;
        Urgency urgency = fullPage || expectsRemainder ? Urgency.BACKLOG : Urgency.NEXT_CHECKPOINT;
        var remainder = new AtomicReference<Optional<Cursor>>();
        loop.commitTransaction(
                urgency, transaction -> remainder.set(markSegments(transaction.rows(), segmentIds, start, maxRows)));
        onMarked.run();
        Optional<Cursor> next = requireNonNull(remainder.get());
        if (next.isPresent()) {
            cursor = next.get();
        } else if (fullPage) {
            cursor = new Cursor(segmentIds.getLast() + 1, 0, null);
        } else {
            onSweepEnded.run();
            pendingMarks = false;
        }
        return pendingMarks;
    }

    /** Marks in a batch that is discarded. That fills the block cache: a table read in the transaction delays checkpoints. */
    private Optional<Cursor> prefetchByDryRun(MetadataView rows, List<Long> segmentIds, Cursor start, int maxRows) {
        if (segmentIds.size() > 1) {
            int segmentRows = Math.ceilDiv(maxRows, segmentIds.size());
            context.lookUpInParallel(
                    "marking-prefetch",
                    segmentIds,
                    segmentId -> markSegments(rows.newBatch(), List.of(segmentId), start, segmentRows));
        }
        return markSegments(rows.newBatch(), segmentIds, start, maxRows);
    }

    private Optional<Cursor> markSegments(MetadataBatch rows, List<Long> segmentIds, Cursor start, int maxRows) {
        return MarkingBatch.markSegments(
                rows, context.store().buckets().getRecord(), segmentIds, start, maxRows, context.getTimeMillis());
    }
}
