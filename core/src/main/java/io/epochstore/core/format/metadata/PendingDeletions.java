package io.epochstore.core.format.metadata;

import static io.epochstore.core.format.metadata.AttributeTables.invertOrder;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.log.AttributeChanges;
import io.epochstore.core.format.metadata.AttributeTables.KeyRange;
import io.epochstore.core.format.table.KeyBound;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableView;
import io.epochstore.core.format.table.WriteBatch;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The range deletions of attributes that have no tombstones yet, because they were too large for their checkpoint. Methods block.
 *
 * <p>Every stored attribute within a pending deletion is deleted, so a checkpoint removes the keys of later puts from them. The
 * deletions of a segment are disjoint and keyed by their last row, so one seek finds that of a key.
 */
public final class PendingDeletions {
    /** A scan steps over this many deleted rows before it seeks to the end of their deletion. */
    private static final int MAX_SKIPPED_ROWS = 4;

    private final RowCodec codec;
    private final TableView rows;

    /**
     * The result of one step of {@link #expandDeletions}.
     *
     * @param rowCount the rows and tombstones crossed, which is below the step's limit only if no deletion follows {@code nextKey}
     * @param isComplete whether the segment has no deletion left
     */
    public record Expansion(int rowCount, @Nullable AttributeKey nextKey, boolean isComplete) {}

    PendingDeletions(RowCodec codec, TableView rows) {
        this.codec = codec;
        this.rows = rows;
    }

    /** Returns the segments that may have a pending deletion. */
    public Set<Long> listSegmentIds() {
        return rows.scan(Table.PENDING_DELETION_SEGMENTS.encodeKey(), Table.PENDING_DELETION_SEGMENTS.getEnd())
                .map(row -> codec.decodeKeyField(row.getKey(), 0))
                .collect(Collectors.toSet());
    }

    /** Returns those of {@code segmentIds} that may have a pending deletion. */
    Set<Long> selectSegmentIds(List<Long> segmentIds) {
        Set<Long> selectedIds = new HashSet<>();
        rows.forEach(
                Lists.transform(segmentIds, PendingDeletions::encodeSegmentKey),
                found -> found.ifPresent(row -> selectedIds.add(codec.decodeKeyField(row.getKey(), 0))));
        return selectedIds;
    }

    boolean containsSegment(long segmentId) {
        return rows.get(encodeSegmentKey(segmentId)).isPresent();
    }

    /**
     * Passes the rows that add {@code newRanges} and then remove {@code putKeys} to {@code output}, for which the last row of a key
     * counts. Both lists are in row order.
     */
    public void writeChanges(
            long segmentId, List<AttributeRange> newRanges, List<AttributeKey> putKeys, Consumer<Row> output) {
        Map<Long, RangeSet<Long>> indexesByNamespace = new HashMap<>();
        Consumer<AttributeRange> addRange = range -> indexesByNamespace
                .computeIfAbsent(range.namespace(), _ -> TreeRangeSet.create())
                .add(Range.closed(range.firstIndex(), range.lastIndex()));
        Consumer<AttributeRange> replaceStored = stored -> {
            output.accept(new Row(encodeKey(segmentId, getLastRowKey(stored)), null));
            addRange.accept(stored);
        };
        var overlaps = new Cursor(segmentId);
        for (AttributeRange range : newRanges) {
            addRange.accept(range);
            overlaps.visitOverlapping(range, replaceStored);
        }
        var splits = new Cursor(segmentId);
        putKeys.forEach(key -> splits.visitOverlapping(key.toRange(), replaceStored));
        for (AttributeKey key : putKeys) {
            RangeSet<Long> indexes = indexesByNamespace.get(key.namespace());
            if (indexes != null) {
                indexes.remove(Range.singleton(key.index()));
            }
        }
        indexesByNamespace.forEach((namespace, indexes) -> indexes.asRanges().stream()
                .map(part -> ContiguousSet.create(part, DiscreteDomain.longs()))
                .filter(part -> !part.isEmpty())
                .forEach(part -> output.accept(
                        encodeDeletion(segmentId, new AttributeRange(namespace, part.first(), part.last())))));
        if (!newRanges.isEmpty()) {
            output.accept(new Row(encodeSegmentKey(segmentId), new byte[0]));
            output.accept(new Row(Table.PENDING_MARKS.encodeKey(segmentId), new byte[0]));
        }
    }

    /**
     * Replaces the deletions of a segment with tombstones in {@code changes}, which the reads of this object must see.
     *
     * @param startKey the {@code nextKey} of the previous step, or null. A checkpoint may defer the rows before it again at any
     *     time, so an expansion that returned to them might never end
     */
    Expansion expandDeletions(long segmentId, @Nullable AttributeKey startKey, int maxCount, WriteBatch changes) {
        if (!containsSegment(segmentId)) {
            return new Expansion(0, startKey, /* isComplete= */ true);
        }
        int rowCount = 0;
        AttributeKey nextKey = startKey;
        byte[] firstKey = Table.PENDING_DELETIONS.encodeKey(segmentId);
        Iterator<AttributeRange> ranges =
                iterateFrom(segmentId, startKey == null ? firstKey : encodeKey(segmentId, startKey));
        while (rowCount < maxCount && ranges.hasNext()) {
            AttributeRange range = ranges.next();
            if (startKey != null && range.contains(startKey) && startKey.index() < range.lastIndex()) {
                changes.put(encodeDeletion(
                        segmentId, new AttributeRange(range.namespace(), startKey.index() + 1, range.lastIndex())));
                range = new AttributeRange(range.namespace(), range.firstIndex(), startKey.index());
            }
            TableView.ScanRange keys = AttributeTables.toScanRange(segmentId, range);
            for (var remaining =
                            rows.scanWithTombstones(keys.firstKey(), keys.end()).iterator();
                    remaining.hasNext();
                    rowCount++) {
                Row row = remaining.next();
                if (rowCount == maxCount) {
                    changes.put(encodeDeletion(segmentId, AttributeTables.getRemainder(codec, range, row)));
                    return new Expansion(maxCount, AttributeTables.decodeKey(codec, row, 1), /* isComplete= */ false);
                }
                if (!row.isTombstone()) {
                    changes.delete(row.getKey());
                }
            }
            nextKey = getLastRowKey(range);
            changes.delete(encodeKey(segmentId, nextKey));
            rowCount = Math.min(rowCount + 1, maxCount);
        }
        boolean isComplete = rowCount < maxCount
                && (startKey == null || !iterateFrom(segmentId, firstKey).hasNext());
        if (isComplete) {
            changes.delete(encodeSegmentKey(segmentId));
        }
        return new Expansion(rowCount, nextKey, isComplete);
    }

    /** Returns the attribute rows and tombstones of one segment from {@code firstKey} to {@code end} that no deletion contains. */
    Iterator<Row> iterateUndeletedRows(long segmentId, byte[] firstKey, KeyBound end) {
        return new AbstractIterator<>() {
            private final Cursor deletions = new Cursor(segmentId);
            private Iterator<Row> remaining =
                    rows.scanWithTombstones(firstKey, end).iterator();

            @Override
            protected @Nullable Row computeNext() {
                for (int skippedCount = 1; remaining.hasNext(); skippedCount++) {
                    Row row = remaining.next();
                    AttributeRange deletion = deletions.findContaining(AttributeTables.decodeKey(codec, row, 1));
                    if (deletion == null) {
                        return row;
                    }
                    if (skippedCount % MAX_SKIPPED_ROWS == 0) {
                        byte[] lastDeletedKey =
                                AttributeTables.encodeKey(new AttributeTables.Key(segmentId, getLastRowKey(deletion)));
                        remaining = end.isAfter(lastDeletedKey)
                                ? rows.scanWithTombstones(lastDeletedKey, end).iterator()
                                : Collections.emptyIterator();
                    }
                }
                return endOfData();
            }
        };
    }

    Cursor openCursor(long segmentId) {
        return new Cursor(segmentId);
    }

    /** Decodes a row of {@link Table#PENDING_DELETIONS}. */
    public static KeyRange decodeDeletion(RowCodec codec, Row row) {
        AttributeKey key = AttributeTables.decodeKey(codec, row, 1);
        long lastIndex = codec.decodeValue(row, (BinaryReader value) -> {
            long index = value.readLong();
            value.check(index >= key.index(), "lastIndex %s is below firstIndex %s", index, key.index());
            return index;
        });
        return new KeyRange(
                codec.decodeKeyField(row.getKey(), 0), new AttributeRange(key.namespace(), key.index(), lastIndex));
    }

    private Iterator<AttributeRange> iterateFrom(long segmentId, byte[] firstKey) {
        return Iterators.transform(
                rows.scan(firstKey, Table.PENDING_DELETIONS.getEnd(segmentId)).iterator(),
                row -> decodeDeletion(codec, row).range());
    }

    private static Row encodeDeletion(long segmentId, AttributeRange range) {
        return new Row(
                encodeKey(segmentId, getLastRowKey(range)),
                new BinaryWriter().writeLong(range.lastIndex()).toByteArray());
    }

    private static byte[] encodeKey(long segmentId, AttributeKey key) {
        return Table.PENDING_DELETIONS.encodeKey(segmentId, key.namespace(), invertOrder(key.index()));
    }

    private static byte[] encodeSegmentKey(long segmentId) {
        return Table.PENDING_DELETION_SEGMENTS.encodeKey(segmentId);
    }

    private static AttributeKey getLastRowKey(AttributeRange range) {
        return new AttributeKey(range.namespace(), range.firstIndex());
    }

    private static boolean endsBefore(AttributeRange range, AttributeKey key) {
        return AttributeChanges.ROW_ORDER.compare(getLastRowKey(range), key) < 0;
    }

    /** Searches the deletions of one segment for keys that are in row order. It crosses no row twice. Not thread-safe. */
    final class Cursor {
        private final long segmentId;

        /** The deletions after {@link #current}. Null before the first search. */
        private @Nullable Iterator<AttributeRange> remaining;

        private @Nullable AttributeRange current;

        private Cursor(long segmentId) {
            this.segmentId = segmentId;
        }

        @Nullable
        AttributeRange findContaining(AttributeKey key) {
            seek(key);
            return current != null && current.contains(key) ? current : null;
        }

        /** Passes each deletion that overlaps {@code range} to {@code action}, unless an earlier call has. */
        private void visitOverlapping(AttributeRange range, Consumer<AttributeRange> action) {
            seek(new AttributeKey(range.namespace(), range.lastIndex()));
            while (current != null
                    && current.namespace() == range.namespace()
                    && current.lastIndex() >= range.firstIndex()) {
                action.accept(current);
                advance();
            }
        }

        /** Advances to the first deletion that does not end before {@code key}. */
        private void seek(AttributeKey key) {
            if (current != null && endsBefore(current, key)) {
                advance();
            }
            if (remaining == null || (current != null && endsBefore(current, key))) {
                remaining = iterateFrom(segmentId, encodeKey(segmentId, key));
                advance();
            }
        }

        private void advance() {
            current = remaining != null && remaining.hasNext() ? remaining.next() : null;
        }
    }
}
