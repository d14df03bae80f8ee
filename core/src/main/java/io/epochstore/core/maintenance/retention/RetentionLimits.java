package io.epochstore.core.maintenance.retention;

import com.google.common.math.LongMath;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.RetentionRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import io.epochstore.core.state.segment.CommitTimeBound;

/**
 * Evaluates the retention policy of {@code segment} against one version of the tables. Its methods block.
 *
 * <p>It truncates only at samples of the extents' time indexes, rounding toward keeping more. These are append
 * boundaries with exact commit times, so no append is split and no byte is removed early.
 */
public record RetentionLimits(MetadataView rows, SegmentRow segment) {
    /** Returns the offset below which the policy retains nothing at {@code timeMillis}; at least the start offset. */
    long findTruncationOffset(ExpiryClock clock, long timeMillis) {
        return segment.isEmpty() || segment.isSuspended()
                ? segment.startOffset()
                : Math.max(findSizeLimitOffset(), roundDownToAppend(findAgeLimitOffset(clock, timeMillis)));
    }

    /** Returns a lower bound on the time of the next truncation. It holds until {@link SegmentRow#affectsRetention}. */
    public long findDueTimeMillis() {
        if (segment.isEmpty() || segment.isSuspended()) {
            return RetentionRow.NEVER;
        }
        if (findSizeLimitOffset() > segment.startOffset()) {
            return RetentionRow.IMMEDIATELY;
        }
        long maxAgeMillis = segment.retention().maxAgeMillis();
        return maxAgeMillis == 0 ? RetentionRow.NEVER : LongMath.saturatedAdd(findOldestSampleMillis(), maxAgeMillis);
    }

    private long findSizeLimitOffset() {
        if (!segment.exceedsSizeLimit()) {
            return segment.startOffset();
        }
        long offset = findSampleOffset(segment.length() - segment.retention().maxSizeBytes());
        // A lost range starts and ends at a checksum block, which may lie within an append.
        while (offset > segment.startOffset() && (isLost(offset - 1) || isLost(offset) || isWithinAppend(offset))) {
            offset = findSampleOffset(offset - 1);
        }
        return Math.max(segment.startOffset(), offset);
    }

    private long roundDownToAppend(long limitOffset) {
        long offset = limitOffset;
        while (offset > segment.startOffset() && isWithinAppend(offset)) {
            offset = findSampleOffset(offset - 1);
        }
        return offset;
    }

    /** Returns whether an extent of a copy ends at {@code offset}, where no append of its original is known to end. */
    private boolean isWithinAppend(long offset) {
        return offset < segment.length()
                && rows.findExtent(segment.segmentId(), offset - 1)
                        .filter(extent -> extent.getEndOffset() == offset
                                && extent.timeIndex().endsWithinAppend())
                        .isPresent();
    }

    /** Returns the highest sampled offset up to {@code limitOffset}. */
    private long findSampleOffset(long limitOffset) {
        return rows.findExtent(segment.segmentId(), limitOffset)
                .map(extent -> extent.timeIndex().samples().stream()
                        .mapToLong(TimeIndex.Sample::endOffset)
                        .filter(offset -> offset <= limitOffset)
                        .max()
                        .orElse(extent.startOffset()))
                .orElse(0L);
    }

    private boolean isLost(long offset) {
        return rows.findExtent(segment.segmentId(), offset)
                .filter(ExtentRow::isLost)
                .isPresent();
    }

    private long findAgeLimitOffset(ExpiryClock clock, long timeMillis) {
        long maxAgeMillis = segment.retention().maxAgeMillis();
        if (maxAgeMillis == 0 || timeMillis <= maxAgeMillis) {
            return 0;
        }
        long cutoffMillis =
                CommitTimeBound.findMinRecordedTimeMillis(rows, clock.findCutoffMillis(timeMillis, maxAgeMillis));
        return segment.lastCommitTimeMillis() < cutoffMillis
                ? segment.length()
                : rows.findOffsetByTime(segment.segmentId(), segment.startOffset(), cutoffMillis)
                        // The row of a copy has the time of its import, and its extents have those of the original.
                        .orElseGet(() -> rows.findExtent(segment.segmentId(), segment.length() - 1)
                                .map(ExtentRow::getEndOffset)
                                .orElse(0L));
    }

    /** Appends, truncation and compaction never lower this time. */
    private long findOldestSampleMillis() {
        return rows.findExtent(segment.segmentId(), segment.startOffset()).stream()
                .flatMap(extent -> extent.timeIndex().samples().stream())
                .filter(sample -> sample.endOffset() > segment.startOffset())
                .mapToLong(TimeIndex.Sample::timeMillis)
                .findFirst()
                .orElse(0);
    }
}
