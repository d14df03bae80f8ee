package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.PackRow;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The result of one scan of the packs. Packs have a maximum age, so the scan's cost does not depend on the history.
 *
 * @param segments the segments that have packed extents, by id
 */
record PackSummary(CompactionBacklog backlog, List<PackedSegment> segments) {
    private static final double SPARSE_LIVE_FRACTION = 0.25;

    /**
     * An extent that {@code isExcluded} counts only in the backlog. Its age would otherwise keep its segment due, and ahead of
     * all others, in every round.
     */
    static PackSummary summarizePacks(
            Stream<PackRow> packs,
            BiPredicate<PackKey, PackRow.LiveExtent> isExcluded,
            CompactionSettings settings,
            long timeMillis) {
        SortedMap<Long, PackedSegment> segments = new TreeMap<>();
        long packCount = 0;
        long packedBytes = 0;
        long oldestCreateTimeMillis = Long.MAX_VALUE;
        for (Iterator<PackRow> iterator = packs.iterator(); iterator.hasNext(); packCount++) {
            PackRow pack = iterator.next();
            packedBytes += pack.getLiveBytes();
            oldestCreateTimeMillis = Math.min(oldestCreateTimeMillis, pack.createTimeMillis());
            // A time in the future came from a wrong clock, and must not keep the pack until then.
            long ageMillis = Math.abs(timeMillis - pack.createTimeMillis());
            boolean sparse = ageMillis >= settings.minSparsePackAge().toMillis()
                    && pack.getLiveBytes() < SPARSE_LIVE_FRACTION * pack.sizeBytes();
            for (PackRow.LiveExtent extent : pack.liveExtents()) {
                if (isExcluded.test(pack.key(), extent)) {
                    continue;
                }
                long endOffset = extent.startOffset() + extent.length();
                var segment = new PackedSegment(
                        extent.segmentId(), extent.startOffset(), endOffset, extent.length(), 1, ageMillis, sparse);
                segments.merge(extent.segmentId(), segment, PackedSegment::mergeWith);
            }
        }
        return new PackSummary(
                new CompactionBacklog(packCount, packedBytes, oldestCreateTimeMillis), List.copyOf(segments.values()));
    }
}
