package io.epochstore.core.maintenance.gc;

import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.metadata.ChunkReferences;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.PendingDeletions;
import io.epochstore.core.format.metadata.SegmentProgressRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.WriterRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One bounded step of marking: removes dead extents of truncated and deleted segments, and marks their chunks. Its
 * progress is in the rows that it writes, so any later owner can continue. Not thread-safe; single use.
 */
final class MarkingBatch {
    private final MetadataBatch rows;
    private final List<ExtentRow> removedExtents = new ArrayList<>();
    private int remainingRows;

    /** The progress in the attributes of the current segment, which keeps a batch off the tombstones of the previous ones. */
    private long expiryOffset;

    /** The progress in the pending deletions of the current segment. */
    private @Nullable AttributeKey deletionKey;

    /**
     * Where a batch starts. The segment's attributes that expire below {@code expiryOffset} are already removed, and its pending
     * deletions before {@code deletionKey} wait for the next sweep.
     */
    record Cursor(
            long segmentId, long expiryOffset, @Nullable AttributeKey deletionKey) {
        static final Cursor FIRST = new Cursor(0, 0, null);
    }

    private MarkingBatch(MetadataBatch rows, int maxRows) {
        this.rows = rows;
        this.remainingRows = maxRows;
    }

    /**
     * Removes at most {@code maxRows} attributes, extents and writers of {@code segmentIds}. Returns where the next batch continues,
     * or empty if this one has finished them all. Blocks.
     */
    static Optional<Cursor> markSegments(
            MetadataBatch rows,
            BucketRecord buckets,
            List<Long> segmentIds,
            Cursor start,
            int maxRows,
            long timeMillis) {
        var batch = new MarkingBatch(rows, maxRows);
        Optional<Cursor> next = batch.markUntilFull(segmentIds, start);
        ChunkReferences.releaseExtents(rows, buckets, batch.removedExtents, timeMillis);
        return next;
    }

    private Optional<Cursor> markUntilFull(List<Long> segmentIds, Cursor start) {
        for (long segmentId : segmentIds) {
            expiryOffset = segmentId == start.segmentId() ? start.expiryOffset() : 0;
            deletionKey = segmentId == start.segmentId() ? start.deletionKey() : null;
            if (!markSegment(segmentId)) {
                return Optional.of(new Cursor(segmentId, expiryOffset, deletionKey));
            }
        }
        return Optional.empty();
    }

    /** Returns false if the row limit was reached, so that the segment may have more dead rows. */
    private boolean markSegment(long segmentId) {
        SegmentRow segment = rows.getSegment(segmentId)
                .orElseThrow(
                        () -> new IllegalStateException("segment " + segmentId + " awaits marking but has no row"));
        boolean hasDeletions = false;
        // Attributes come first, so that none that expires below the progress of the extents remains.
        if (segment.isPurged()) {
            remainingRows -= rows.getAttributes().purgeSegment(segmentId, remainingRows);
        } else {
            PendingDeletions.Expansion expansion =
                    rows.getAttributes().expandPendingDeletions(segmentId, deletionKey, remainingRows);
            remainingRows -= expansion.rowCount();
            deletionKey = expansion.nextKey();
            hasDeletions = !expansion.isComplete();
            removeExpiredAttributes(segment);
        }
        removeExtents(segmentId, segment.isPurged() ? Long.MAX_VALUE : segment.getStoredStartOffset());
        if (segment.isPurged()) {
            List<WriterKey> writers = rows.scanWriters(segmentId)
                    .limit(remainingRows)
                    .map(WriterRow::getKey)
                    .toList();
            writers.forEach(rows::deleteWriter);
            remainingRows -= writers.size();
        }
        if (remainingRows == 0) {
            return false;
        }
        if (segment.isPurged()) {
            rows.deleteSegment(segmentId);
        } else if (!hasDeletions) {
            rows.deletePendingMark(segmentId);
        }
        return true;
    }

    private void removeExpiredAttributes(SegmentRow segment) {
        List<Long> offsets = rows.getAttributes()
                .deleteExpired(
                        segment.segmentId(),
                        Math.max(
                                expiryOffset,
                                rows.getProgress(segment.segmentId()).markedOffset()),
                        segment.getStoredStartOffset(),
                        remainingRows);
        remainingRows -= offsets.size();
        expiryOffset = offsets.isEmpty() ? expiryOffset : offsets.getLast();
    }

    private void removeExtents(long segmentId, long maxEndOffset) {
        List<ExtentRow> extents = rows.scanExtents(
                        segmentId, rows.getProgress(segmentId).markedOffset())
                .limit(remainingRows)
                .takeWhile(extent -> extent.getEndOffset() <= maxEndOffset)
                .toList();
        if (!extents.isEmpty()) {
            extents.forEach(rows::deleteExtent);
            rows.putProgress(new SegmentProgressRow(segmentId, extents.getLast().getEndOffset()));
            removedExtents.addAll(extents);
            remainingRows -= extents.size();
        }
    }
}
