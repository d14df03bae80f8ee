package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Streams;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the <em>inline</em> extents of one version, which have no row in {@link Table#EXTENTS}: the pages of their pack hold their
 * positions and commit times. Methods block.
 *
 * <p>A checkpoint then writes and a merge deletes one row for many extents. In return, a lookup reads a page of each pack that has
 * inline extents, so one row lists these packs, and merges keep them few.
 */
public final class InlineExtents {
    private static final Comparator<ExtentRow> SEGMENT_ORDER =
            Comparator.comparingLong(ExtentRow::segmentId).thenComparingLong(ExtentRow::startOffset);

    /** A merge of packs reads less than one block of each, which mostly spans two. */
    private static final int PREFETCHED_BLOCKS_PER_PACK = 3;

    private final RowCodec codec;
    private final TableView rows;

    private final QueryMemo<List<PackKey>> listedPacks;
    private final QueryMemo<SegmentPages> latestPages;

    /** The pages that hold all inline extents which {@code packs} have in an inclusive range of segments. */
    private record SegmentPages(List<PackKey> packs, long firstSegmentId, long lastSegmentId, List<Row> pages) {
        boolean covers(List<PackKey> otherPacks, long segmentId) {
            return firstSegmentId <= segmentId && segmentId <= lastSegmentId && packs.equals(otherPacks);
        }
    }

    InlineExtents(RowCodec codec, TableView rows) {
        this.codec = codec;
        this.rows = rows;
        listedPacks = new QueryMemo<>(rows, Table.INLINE_PACKS);
        latestPages = new QueryMemo<>(rows, Table.PACKS);
    }

    /** Returns the packs that may have inline extents, in the order of their publication. */
    public List<PackKey> listPacks() {
        return listedPacks.getOrCompute(
                _ -> true,
                () -> rows.get(Table.INLINE_PACKS.encodeKey())
                        .map(row -> decodePackList(codec, row))
                        .orElse(List.of()));
    }

    /** Scans the inline extents of {@code packs} in an inclusive range of segments, by segment id and offset. */
    public Stream<ExtentRow> scanExtents(List<PackKey> packs, long firstSegmentId, long lastSegmentId) {
        rows.prefetchFirstScans(
                packs.stream()
                        .map(pack -> MetadataView.getPackPageRange(pack, firstSegmentId))
                        .iterator(),
                PREFETCHED_BLOCKS_PER_PACK);
        List<Iterator<ExtentRow>> sources = packs.stream()
                .map(pack -> iteratePack(pack, firstSegmentId, lastSegmentId))
                .toList();
        return Streams.stream(Iterators.mergeSorted(sources, SEGMENT_ORDER));
    }

    /** Returns the inline extents of a segment that end after {@code offset}. Neighboring segments share the lookup of their pages. */
    List<ExtentRow> listSegmentExtents(long segmentId, long offset) {
        List<PackKey> packs = listPacks();
        if (packs.isEmpty()) {
            return List.of();
        }
        SegmentPages found =
                latestPages.getOrCompute(known -> known.covers(packs, segmentId), () -> findPages(packs, segmentId));
        List<ExtentRow> extents = new ArrayList<>(packs.size());
        for (Row page : found.pages) {
            extents.addAll(codec.decodeInlineExtents(page, segmentId, segmentId));
        }
        extents.removeIf(extent -> extent.getEndOffset() <= offset);
        extents.sort(SEGMENT_ORDER);
        return extents;
    }

    private SegmentPages findPages(List<PackKey> packs, long segmentId) {
        // Each scan starts its first load at once, so the packs are read in parallel.
        List<Iterator<Row>> scans =
                packs.stream().map(pack -> scanPages(pack, segmentId)).toList();
        List<Row> pages = new ArrayList<>(packs.size());
        long lastSegmentId = Long.MAX_VALUE;
        for (Iterator<Row> scan : scans) {
            if (scan.hasNext()) {
                pages.add(scan.next());
                lastSegmentId = Math.min(
                        lastSegmentId, codec.decodeKeyField(pages.getLast().getKey(), 2));
            }
        }
        return new SegmentPages(packs, segmentId, lastSegmentId, pages);
    }

    /**
     * Adds the inline extents to {@code storedExtents}, the rows of a segment that end after {@code offset}. It looks for them only at
     * the first gap or at the end, so a read of older bytes costs nothing more.
     */
    Stream<ExtentRow> completeScan(Stream<ExtentRow> storedExtents, long segmentId, long offset) {
        PeekingIterator<ExtentRow> stored = Iterators.peekingIterator(storedExtents.iterator());
        return Streams.stream(new AbstractIterator<ExtentRow>() {
            private long coveredOffset = offset;
            private @Nullable Iterator<ExtentRow> merged;

            @Override
            protected @Nullable ExtentRow computeNext() {
                if (merged == null) {
                    if (stored.hasNext() && requireNonNull(stored.peek()).startOffset() <= coveredOffset) {
                        coveredOffset = requireNonNull(stored.peek()).getEndOffset();
                        return stored.next();
                    }
                    merged = Iterators.mergeSorted(
                            List.of(
                                    stored,
                                    listSegmentExtents(segmentId, coveredOffset).iterator()),
                            SEGMENT_ORDER);
                }
                return merged.hasNext() ? merged.next() : endOfData();
            }
        });
    }

    static Row encodePackList(List<PackKey> packs) {
        return new Row(
                Table.INLINE_PACKS.encodeKey(),
                new BinaryWriter().writeList(packs, PackKey::writeTo).toByteArray());
    }

    static List<PackKey> decodePackList(RowCodec codec, Row row) {
        return codec.decodeValue(
                row,
                value -> value.readList(element -> {
                    ChunkKey key = ChunkKey.readFrom(element, codec.getContainerId());
                    checkArgument(key instanceof PackKey, "%s is not a pack", key);
                    return (PackKey) key;
                }));
    }

    private Iterator<Row> scanPages(PackKey pack, long firstSegmentId) {
        TableView.ScanRange range = MetadataView.getPackPageRange(pack, firstSegmentId);
        return rows.scan(range.firstKey(), range.end()).iterator();
    }

    private Iterator<ExtentRow> iteratePack(PackKey pack, long firstSegmentId, long lastSegmentId) {
        Iterator<Row> pages = scanPages(pack, firstSegmentId);
        return Iterators.concat(new AbstractIterator<Iterator<ExtentRow>>() {
            private long coveredSegmentId = -1;

            @Override
            protected @Nullable Iterator<ExtentRow> computeNext() {
                if (coveredSegmentId >= lastSegmentId || !pages.hasNext()) {
                    return endOfData();
                }
                Row page = pages.next();
                coveredSegmentId = codec.decodeKeyField(page.getKey(), 2);
                return codec.decodeInlineExtents(page, firstSegmentId, lastSegmentId)
                        .iterator();
            }
        });
    }
}
