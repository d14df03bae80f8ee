package io.epochstore.core.format.metadata;

import com.google.common.collect.Lists;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.PackFormat;
import io.epochstore.core.format.layout.PackKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A pack chunk, and the extents in a range of segments that still reference it. A set, unlike a counter, makes removal
 * idempotent and can be checked against the extents.
 *
 * <p>A pack with many extents is stored as several rows, its <em>pages</em>, so that the cost of releasing an extent does not
 * depend on the number of segments. The range of a page never changes.
 *
 * @param sizeBytes the size of the whole chunk
 * @param lastSegmentId the inclusive end of the range
 */
public record PackRow(
        PackKey key,
        int sizeBytes,
        long createTimeMillis,
        List<LiveExtent> liveExtents,
        long firstSegmentId,
        long lastSegmentId) {
    /** A pack with more extents than this has pages. */
    public static final int PAGE_EXTENTS = 16;

    /** Identifies an extent in a pack. */
    public record LiveExtent(long segmentId, long startOffset, int length) {
        public static LiveExtent of(ExtentRow extent) {
            return new LiveExtent(extent.segmentId(), extent.startOffset(), extent.length());
        }

        public long getEndOffset() {
            return startOffset + length;
        }
    }

    public PackRow {
        liveExtents = List.copyOf(liveExtents);
    }

    /** Creates a row that covers all segments. */
    public PackRow(PackKey key, int sizeBytes, long createTimeMillis, List<LiveExtent> liveExtents) {
        this(key, sizeBytes, createTimeMillis, liveExtents, 0, Long.MAX_VALUE);
    }

    /** Returns the row that covers all segments, given all remaining {@code pages} of one pack. */
    static PackRow joinPages(List<PackRow> pages) {
        List<LiveExtent> extents = new ArrayList<>();
        pages.forEach(page -> extents.addAll(page.liveExtents));
        PackRow first = pages.getFirst();
        return new PackRow(first.key, first.sizeBytes, first.createTimeMillis, extents);
    }

    public long getLiveBytes() {
        long liveBytes = 0;
        for (LiveExtent extent : liveExtents) {
            liveBytes += extent.length;
        }
        return liveBytes;
    }

    /** Returns the bytes of the extents that were truncated, deleted or compacted. The row must cover all segments. */
    public int computeUnreferencedBytes() {
        List<ChunkExtent> extents = Lists.transform(
                liveExtents,
                live -> new ChunkExtent(live.segmentId, live.startOffset, live.length, key, /* position= */ 0));
        return extents.isEmpty() ? sizeBytes : Math.max(0, sizeBytes - PackFormat.computeObjectSize(extents));
    }

    public boolean coversSegment(long segmentId) {
        return firstSegmentId <= segmentId && segmentId <= lastSegmentId;
    }

    boolean coversAllSegments() {
        return firstSegmentId == 0 && lastSegmentId == Long.MAX_VALUE;
    }

    /** Returns the rows that store a new pack. The extents of one segment share a page. */
    List<PackRow> splitIntoPages() {
        if (liveExtents.size() <= PAGE_EXTENTS) {
            return List.of(this);
        }
        List<LiveExtent> sorted = new ArrayList<>(liveExtents);
        sorted.sort(Comparator.comparingLong(LiveExtent::segmentId));
        List<PackRow> pages = new ArrayList<>();
        int firstIndex = 0;
        for (int endIndex = 1; endIndex <= sorted.size(); endIndex++) {
            long lastId = sorted.get(endIndex - 1).segmentId;
            if (endIndex == sorted.size()
                    || (endIndex - firstIndex >= PAGE_EXTENTS && sorted.get(endIndex).segmentId != lastId)) {
                List<LiveExtent> extents = sorted.subList(firstIndex, endIndex);
                pages.add(new PackRow(key, sizeBytes, createTimeMillis, extents, extents.getFirst().segmentId, lastId));
                firstIndex = endIndex;
            }
        }
        return pages;
    }

    /** Returns this row without {@code extents}. */
    PackRow withoutExtents(Collection<ExtentRow> extents) {
        Set<LiveExtent> remaining = new LinkedHashSet<>(liveExtents);
        extents.forEach(extent -> remaining.remove(LiveExtent.of(extent)));
        return new PackRow(key, sizeBytes, createTimeMillis, List.copyOf(remaining), firstSegmentId, lastSegmentId);
    }
}
