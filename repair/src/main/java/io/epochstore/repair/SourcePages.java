package io.epochstore.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.PeekingIterator;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Joins the extent rows, the inventory and the log by segment and offset, in pages of bounded size. Blocks; not thread-safe. */
final class SourcePages extends AbstractIterator<SourcePages.Page> {
    /**
     * An extent row.
     *
     * @param exact whether no lost object can have replaced it
     * @param listed whether the inventory has its chunk
     */
    record SurvivingExtent(ExtentRow row, boolean exact, boolean listed) {}

    /**
     * The sources of one segment.
     *
     * @param endOffset this page and its predecessors have every stored source that starts below this offset
     * @param nextRowTimeMillis the commit time of the first sample at or above {@code endOffset} in the next row
     */
    record Page(
            long segmentId,
            long endOffset,
            OptionalLong nextRowTimeMillis,
            List<SurvivingExtent> rows,
            List<SegmentChunkKey> segmentChunks,
            List<ChunkExtent> packedExtents,
            List<SegmentOperations> sections) {
        boolean isLast() {
            return endOffset == Long.MAX_VALUE;
        }
    }

    private final int pageSize;
    private final Inventory inventory;
    private final PeekingIterator<SurvivingExtent> rows;
    private final NavigableSet<Long> remainingIds;
    private final ListMultimap<Long, ChunkExtent> packedExtentsBySegment;
    private final ListMultimap<Long, SegmentOperations> sectionsBySegment;

    // The rest of the current segment.
    private long segmentId;
    private boolean segmentFinished = true;
    private Deque<SegmentChunkKey> segmentChunks = new ArrayDeque<>();
    private Deque<ChunkExtent> packedExtents = new ArrayDeque<>();
    private Deque<SegmentOperations> sections = new ArrayDeque<>();

    /** Creates at least one page for each of {@code segmentIds}, and for each other segment that has a source. */
    SourcePages(
            int pageSize,
            Set<Long> segmentIds,
            Iterator<SurvivingExtent> rows,
            Inventory inventory,
            ListMultimap<Long, ChunkExtent> packedExtentsBySegment,
            ListMultimap<Long, SegmentOperations> sectionsBySegment) {
        this.pageSize = pageSize;
        this.inventory = inventory;
        this.rows = Iterators.peekingIterator(rows);
        this.packedExtentsBySegment = packedExtentsBySegment;
        this.sectionsBySegment = sectionsBySegment;
        remainingIds = new TreeSet<>(segmentIds);
        remainingIds.addAll(inventory.getSegmentIds());
        remainingIds.addAll(packedExtentsBySegment.keySet());
        remainingIds.addAll(sectionsBySegment.keySet());
    }

    @Override
    protected @Nullable Page computeNext() {
        if (segmentFinished && !startNextSegment()) {
            return endOfData();
        }
        // A page ends after pageSize listed chunks or rows, whichever comes first.
        long endOffset = segmentChunks.stream()
                .skip(pageSize)
                .mapToLong(key -> key.startOffset() + 1)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        List<SurvivingExtent> pageRows = new ArrayList<>();
        while (hasMoreRows() && requireNonNull(rows.peek()).row().startOffset() < endOffset) {
            pageRows.add(rows.next());
            if (pageRows.size() == pageSize) {
                endOffset = Math.min(endOffset, pageRows.getLast().row().getEndOffset());
            }
        }
        List<SegmentChunkKey> pageChunks = takeBelow(segmentChunks, SegmentChunkKey::startOffset, endOffset);
        Set<ChunkKey> listed = Set.copyOf(pageChunks);
        pageRows.replaceAll(extent -> new SurvivingExtent(
                extent.row(),
                extent.exact(),
                listed.contains(extent.row().chunk())
                        || inventory.isListed(extent.row().chunk())));
        var page = new Page(
                segmentId,
                endOffset,
                findNextRowTime(endOffset),
                pageRows,
                pageChunks,
                takeBelow(packedExtents, ChunkExtent::startOffset, endOffset),
                takeBelow(sections, SegmentOperations::startOffset, endOffset));
        segmentFinished = page.isLast();
        return page;
    }

    private boolean hasMoreRows() {
        return rows.hasNext() && requireNonNull(rows.peek()).row().segmentId() == segmentId;
    }

    private OptionalLong findNextRowTime(long minOffset) {
        List<TimeIndex.Sample> samples =
                hasMoreRows() ? requireNonNull(rows.peek()).row().timeIndex().samples() : List.of();
        return samples.stream()
                .filter(sample -> sample.endOffset() >= minOffset)
                .mapToLong(TimeIndex.Sample::timeMillis)
                .findFirst();
    }

    private boolean startNextSegment() {
        if (rows.hasNext()) {
            remainingIds.add(requireNonNull(rows.peek()).row().segmentId());
        }
        if (remainingIds.isEmpty()) {
            return false;
        }
        segmentId = remainingIds.removeFirst();
        segmentChunks = sortByOffset(inventory.listSegmentChunks(segmentId), SegmentChunkKey::startOffset);
        packedExtents = sortByOffset(packedExtentsBySegment.get(segmentId), ChunkExtent::startOffset);
        sections = sortByOffset(sectionsBySegment.get(segmentId), SegmentOperations::startOffset);
        return true;
    }

    private static <T> Deque<T> sortByOffset(List<T> items, ToLongFunction<T> startOffset) {
        return items.stream()
                .sorted(Comparator.comparingLong(startOffset))
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    private static <T> List<T> takeBelow(Deque<T> items, ToLongFunction<T> startOffset, long endOffset) {
        List<T> taken = new ArrayList<>();
        while (!items.isEmpty() && startOffset.applyAsLong(items.getFirst()) < endOffset) {
            taken.add(items.removeFirst());
        }
        return taken;
    }
}
