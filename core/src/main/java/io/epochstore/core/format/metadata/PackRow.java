package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.layout.PackKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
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
 * @param storedExtents the live extents that have a row in {@link Table#EXTENTS}
 * @param inlineExtents the other live extents, in ascending order of segment id and of position; see {@link InlineExtents}
 * @param lastSegmentId the inclusive end of the range
 */
public record PackRow(
        PackKey key,
        int sizeBytes,
        long createTimeMillis,
        List<LiveExtent> storedExtents,
        List<ExtentRow> inlineExtents,
        long firstSegmentId,
        long lastSegmentId) {
    /** A pack with more extents than this has pages. */
    public static final int PAGE_EXTENTS = 16;

    /** A page of inline extents has at least this many when it is written, unless it is the last. */
    public static final int INLINE_PAGE_EXTENTS = 64;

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
        storedExtents = List.copyOf(storedExtents);
        inlineExtents = List.copyOf(inlineExtents);
    }

    /** Creates a row that covers all segments. */
    public PackRow(PackKey key, int sizeBytes, long createTimeMillis, List<LiveExtent> storedExtents) {
        this(key, sizeBytes, createTimeMillis, storedExtents, List.of(), 0, Long.MAX_VALUE);
    }

    /** Returns the page of the non-empty {@code extents}, which are all that the pack has in their range of segments. */
    public static PackRow ofInlinePage(PackKey key, int sizeBytes, long createTimeMillis, List<ExtentRow> extents) {
        return new PackRow(
                key,
                sizeBytes,
                createTimeMillis,
                List.of(),
                extents,
                extents.getFirst().segmentId(),
                extents.getLast().segmentId());
    }

    /** Returns the row that covers all segments, given all remaining {@code pages} of one pack. */
    static PackRow joinPages(List<PackRow> pages) {
        List<LiveExtent> stored = new ArrayList<>();
        List<ExtentRow> inline = new ArrayList<>();
        for (PackRow page : pages) {
            stored.addAll(page.storedExtents);
            inline.addAll(page.inlineExtents);
        }
        PackRow first = pages.getFirst();
        return new PackRow(first.key, first.sizeBytes, first.createTimeMillis, stored, inline, 0, Long.MAX_VALUE);
    }

    /** Returns the stored and the inline extents. */
    public List<LiveExtent> liveExtents() {
        if (inlineExtents.isEmpty()) {
            return storedExtents;
        }
        List<LiveExtent> extents = new ArrayList<>(storedExtents);
        inlineExtents.forEach(extent -> extents.add(LiveExtent.of(extent)));
        return extents;
    }

    int getLiveExtentCount() {
        return storedExtents.size() + inlineExtents.size();
    }

    /** Returns the bytes of the extents that were truncated, deleted or compacted. The row must cover all segments. */
    public int computeUnreferencedBytes() {
        var usage = new PackUsage(key, sizeBytes);
        liveExtents().forEach(usage::addExtent);
        return usage.computeUnreferencedBytes();
    }

    public boolean coversSegment(long segmentId) {
        return firstSegmentId <= segmentId && segmentId <= lastSegmentId;
    }

    boolean coversAllSegments() {
        return firstSegmentId == 0 && lastSegmentId == Long.MAX_VALUE;
    }

    /** Returns the rows that store a new pack without inline extents. The extents of one segment share a page. */
    List<PackRow> splitIntoPages() {
        checkState(inlineExtents.isEmpty(), "pack %s has inline extents", key);
        if (storedExtents.size() <= PAGE_EXTENTS) {
            return List.of(this);
        }
        List<LiveExtent> sorted = new ArrayList<>(storedExtents);
        sorted.sort(Comparator.comparingLong(LiveExtent::segmentId));
        List<PackRow> pages = new ArrayList<>();
        int firstIndex = 0;
        for (int endIndex = 1; endIndex <= sorted.size(); endIndex++) {
            long lastId = sorted.get(endIndex - 1).segmentId;
            if (endIndex == sorted.size()
                    || (endIndex - firstIndex >= PAGE_EXTENTS && sorted.get(endIndex).segmentId != lastId)) {
                List<LiveExtent> extents = sorted.subList(firstIndex, endIndex);
                pages.add(new PackRow(
                        key, sizeBytes, createTimeMillis, extents, List.of(), extents.getFirst().segmentId, lastId));
                firstIndex = endIndex;
            }
        }
        return pages;
    }

    /** Returns this row without {@code extents}. */
    PackRow withoutExtents(Collection<ExtentRow> extents) {
        Set<LiveExtent> removed = new HashSet<>();
        extents.forEach(extent -> removed.add(LiveExtent.of(extent)));
        List<LiveExtent> stored = new ArrayList<>(storedExtents);
        stored.removeIf(removed::contains);
        List<ExtentRow> inline = new ArrayList<>(inlineExtents);
        inline.removeIf(extent -> removed.contains(LiveExtent.of(extent)));
        return new PackRow(key, sizeBytes, createTimeMillis, stored, inline, firstSegmentId, lastSegmentId);
    }

    /** Returns this row with {@code extents} among the stored ones. */
    PackRow withStoredExtents(Collection<ExtentRow> extents) {
        PackRow others = withoutExtents(extents);
        List<LiveExtent> stored = new ArrayList<>(others.storedExtents);
        extents.forEach(extent -> stored.add(LiveExtent.of(extent)));
        return new PackRow(
                key, sizeBytes, createTimeMillis, stored, others.inlineExtents, firstSegmentId, lastSegmentId);
    }
}
