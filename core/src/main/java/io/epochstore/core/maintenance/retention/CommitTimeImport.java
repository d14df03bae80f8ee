package io.epochstore.core.maintenance.retention;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.epochstore.core.api.SegmentImports;
import io.epochstore.core.format.metadata.ChunkReferences;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.format.metadata.TimeIndex.Sample;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.write.checkpoint.Urgency;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Gives the extents of a restored segment the commit times and append boundaries that its original had. */
public final class CommitTimeImport {
    /** Bounds one transaction. An imported append is normally one sample, so a batch has fewer extents. */
    private static final int MAX_EXTENTS = 2 * SegmentImports.Metadata.MAX_COMMIT_TIME_COUNT;

    private CommitTimeImport() {}

    /** Applies the commit times of {@code metadata}, which are in order, to the stored id {@code segmentId}. Blocks. */
    public static void importTimes(MaintenanceContext context, long segmentId, SegmentImports.Metadata metadata) {
        context.host().checkpointNow();
        NavigableMap<Long, Long> timesByOffset = new TreeMap<>();
        metadata.commitTimes().forEach(time -> timesByOffset.put(time.endOffset(), time.timeMillis()));
        for (long offset = metadata.startOffset(); offset < timesByOffset.lastKey(); ) {
            long startOffset = offset;
            offset = context.getScheduler()
                    .await(context.host()
                            .submit(
                                    Urgency.IMMEDIATE,
                                    transaction ->
                                            rewriteExtents(transaction.rows(), segmentId, startOffset, timesByOffset)));
        }
    }

    /** Returns the offset up to which the extents are rewritten. */
    private static long rewriteExtents(
            MetadataBatch rows, long segmentId, long startOffset, NavigableMap<Long, Long> timesByOffset) {
        List<ExtentRow> extents = rows.scanExtents(segmentId, startOffset)
                .takeWhile(extent -> extent.startOffset() < timesByOffset.lastKey())
                .limit(MAX_EXTENTS)
                .toList();
        // A delayed copy of a request must not change a segment whose import has ended meanwhile.
        if (extents.isEmpty()
                || rows.getSegment(segmentId).filter(SegmentRow::isImportOpen).isEmpty()) {
            return timesByOffset.lastKey();
        }
        long firstOffset = extents.getFirst().startOffset();
        long minTimeMillis = firstOffset == 0
                ? 0
                : rows.findExtent(segmentId, firstOffset - 1)
                        .map(ExtentRow::getLastCommitTimeMillis)
                        .orElse(0L);
        ChunkReferences.promoteInlineExtents(rows, extents);
        for (ExtentRow extent : extents) {
            ExtentRow rewritten = extent.withTimeIndex(mergeSamples(extent, startOffset, timesByOffset, minTimeMillis));
            rows.replaceExtents(List.of(extent), rewritten);
            minTimeMillis = rewritten.getLastCommitTimeMillis();
        }
        rows.enqueueRetention(segmentId);
        return extents.getLast().getEndOffset();
    }

    /** No time rises, or falls below that of an earlier offset, so the extents stay ordered by time for any input. */
    private static TimeIndex mergeSamples(
            ExtentRow extent, long startOffset, NavigableMap<Long, Long> timesByOffset, long minTimeMillis) {
        NavigableMap<Long, Long> storedTimes = new TreeMap<>();
        extent.timeIndex().samples().forEach(sample -> storedTimes.put(sample.endOffset(), sample.timeMillis()));
        Range<Long> importedOffsets = Range.openClosed(startOffset, timesByOffset.lastKey());
        SortedSet<Long> offsets = new TreeSet<>(storedTimes.keySet());
        offsets.removeIf(importedOffsets);
        offsets.addAll(timesByOffset
                .subMap(extent.startOffset(), false, extent.getEndOffset(), false)
                .keySet());
        offsets.add(extent.getEndOffset());
        List<Sample> samples = new ArrayList<>();
        long previousMillis = minTimeMillis;
        for (long offset : offsets) {
            long timeMillis = requireNonNull(storedTimes.ceilingEntry(offset)).getValue();
            if (importedOffsets.contains(offset)) {
                timeMillis = Math.min(
                        timeMillis,
                        requireNonNull(timesByOffset.ceilingEntry(offset)).getValue());
            }
            previousMillis = Math.max(previousMillis, timeMillis);
            samples.add(new Sample(offset, previousMillis));
        }
        return new TimeIndex(
                samples,
                importedOffsets.contains(extent.getEndOffset())
                        ? !timesByOffset.containsKey(extent.getEndOffset())
                        : extent.timeIndex().endsWithinAppend());
    }
}
