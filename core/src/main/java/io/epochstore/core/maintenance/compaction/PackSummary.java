package io.epochstore.core.maintenance.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.metadata.PackPage;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.PackUsage;
import io.epochstore.core.state.segment.KeyPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The result of one scan of the packs. Packs have a maximum age, so the scan's cost does not depend on the history.
 *
 * @param extentCount the live extents of all packs, to which the cost of the scan is proportional
 * @param segments the segments that have packed extents, in cyclic order of id from the scan's first segment
 * @param isComplete false if they exceed the scan's memory, so that {@code segments} has only the first ones
 */
record PackSummary(CompactionBacklog backlog, long extentCount, List<PackedSegment> segments, boolean isComplete) {
    private static final double SPARSE_LIVE_FRACTION = 0.25;

    /**
     * An extent that {@code isExcluded} belongs to no segment's summary. Its age would otherwise keep its segment due in every
     * round.
     *
     * @param firstSegmentId if empty, the first segment of the oldest pack
     */
    static PackSummary summarizePacks(
            Stream<PackPage> pages,
            BiPredicate<PackKey, PackRow.LiveExtent> isExcluded,
            OptionalLong firstSegmentId,
            ScanPermit permit,
            CompactionSettings settings,
            long timeMillis) {
        PeekingIterator<PackPage> iterator = Iterators.peekingIterator(pages.iterator());
        long firstId = firstSegmentId.orElseGet(() -> iterator.hasNext()
                ? requireNonNull(iterator.peek())
                        .streamExtents()
                        .mapToLong(PackRow.LiveExtent::segmentId)
                        .findFirst()
                        .orElse(0)
                : 0);
        // The key of a segment is its cyclic distance from the first one. Ids are not negative.
        var page = new KeyPage<Long, PackedSegment>(
                permit.getMaxSegments(),
                distance -> new PackedSegment((firstId + distance) & Long.MAX_VALUE, settings),
                permit::reserveSegments);
        List<List<PackedSegment>> sparsePacks = new ArrayList<>();
        long packCount = 0;
        long extentCount = 0;
        long packedBytes = 0;
        long unreferencedBytes = 0;
        long oldestCreateTimeMillis = Long.MAX_VALUE;
        for (; iterator.hasNext(); packCount++) {
            PackPage firstPage = requireNonNull(iterator.peek());
            var usage = new PackUsage(firstPage.key(), firstPage.sizeBytes());
            // A time in the future came from a wrong clock, and must not keep the pack until then.
            long ageMillis = Math.abs(timeMillis - firstPage.createTimeMillis());
            List<PackedSegment> members = new ArrayList<>();
            Consumer<PackRow.LiveExtent> addExtent = extent -> {
                usage.addExtent(extent);
                PackedSegment segment = isExcluded.test(firstPage.key(), extent)
                        ? null
                        : page.visitKey((extent.segmentId() - firstId) & Long.MAX_VALUE);
                if (segment != null) {
                    segment.addExtent(extent, ageMillis);
                    members.add(segment);
                }
            };
            boolean hasInlineExtents = false;
            while (iterator.hasNext() && requireNonNull(iterator.peek()).key().equals(firstPage.key())) {
                PackPage packPage = requireNonNull(iterator.next());
                packPage.storedExtents().forEach(addExtent);
                packPage.inlineExtents().forEach(addExtent);
                hasInlineExtents |= !packPage.inlineExtents().isEmpty();
            }
            extentCount += usage.getExtentCount();
            packedBytes += usage.getLiveBytes();
            unreferencedBytes += usage.computeUnreferencedBytes();
            oldestCreateTimeMillis = Math.min(oldestCreateTimeMillis, firstPage.createTimeMillis());
            // A pack with inline extents is sparse during its merge, which frees it.
            if (!hasInlineExtents
                    && ageMillis >= settings.minSparsePackAge().toMillis()
                    && usage.getLiveBytes() < SPARSE_LIVE_FRACTION * firstPage.sizeBytes()) {
                sparsePacks.add(members);
            }
        }
        // Under steady load every pack becomes sparse. Evicting a segment that will fill a chunk in time would make
        // younger packs sparse in turn, and evicting only the others would shrink their chunks without freeing the
        // pack.
        for (List<PackedSegment> members : sparsePacks) {
            if (members.stream().noneMatch(PackedSegment::fillsChunkInTime)) {
                members.forEach(PackedSegment::requireEviction);
            }
        }
        List<PackedSegment> segments = page.getValues().entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
        return new PackSummary(
                new CompactionBacklog(packCount, packedBytes, unreferencedBytes, oldestCreateTimeMillis),
                extentCount,
                segments,
                /* isComplete= */ !page.advance());
    }

    /** Returns the id up to which a summary that starts at {@code firstId} has every segment. */
    long findLastCoveredId(long firstId) {
        return isComplete || segments.getLast().getSegmentId() < firstId
                ? Long.MAX_VALUE
                : segments.getLast().getSegmentId();
    }

    /**
     * Returns the overdue bytes of all segments but {@code skippedIds}. If the summary is incomplete, the other segments are
     * assumed to have the same proportion.
     */
    long estimateOverdueBytes(Set<Long> skippedIds) {
        long overdueBytes = 0;
        long summarizedBytes = 0;
        for (PackedSegment segment : segments) {
            overdueBytes += skippedIds.contains(segment.getSegmentId()) ? 0 : segment.getOverdueBytes();
            summarizedBytes += segment.getPackedBytes();
        }
        return isComplete ? overdueBytes : (long) ((double) overdueBytes / summarizedBytes * backlog.packedBytes());
    }
}
