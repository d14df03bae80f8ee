package io.epochstore.core.format.metadata;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ComparisonChain;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.format.layout.AttributeCodec;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.table.KeyBound;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableView;
import io.epochstore.core.format.table.WriteBatch;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the attribute rows of one version of the tables. Methods block, as those of {@link MetadataView} do.
 *
 * <p>Indexes are stored in descending order, so that a floor lookup is a forward seek.
 */
public sealed class AttributeTables {
    final RowCodec codec;
    final TableView rows;
    private final PendingDeletions pendingDeletions;

    AttributeTables(RowCodec codec, TableView rows) {
        this.codec = codec;
        this.rows = rows;
        pendingDeletions = new PendingDeletions(codec, rows);
    }

    /** An attribute key within its container. Keys have the order of their rows, in which indexes descend. */
    public record Key(long segmentId, AttributeKey attributeKey) implements Comparable<Key> {
        /** Returns the keys of {@code range}. */
        public static Range<Key> toRange(long segmentId, AttributeRange range) {
            return Range.closed(
                    new Key(segmentId, new AttributeKey(range.namespace(), range.lastIndex())),
                    new Key(segmentId, new AttributeKey(range.namespace(), range.firstIndex())));
        }

        @Override
        public int compareTo(Key other) {
            return ComparisonChain.start()
                    .compare(segmentId, other.segmentId)
                    .compare(Long.compareUnsigned(attributeKey.namespace(), other.attributeKey.namespace()), 0)
                    .compare(other.attributeKey.index(), attributeKey.index())
                    .result();
        }
    }

    /** A range of attribute keys within its container. */
    public record KeyRange(long segmentId, AttributeRange range) {
        boolean hasOneKey() {
            return range.firstIndex() == range.lastIndex();
        }
    }

    /** Looks up {@code keys} in parallel, and passes each attribute that exists, expired or not, to {@code action}. */
    public void forEachAttribute(SortedSet<Key> keys, BiConsumer<Key, Attribute> action) {
        List<Key> sortedKeys = List.copyOf(keys);
        Map<Long, PendingDeletions.Cursor> deletions = Maps.toMap(
                pendingDeletions.selectSegmentIds(
                        sortedKeys.stream().map(Key::segmentId).distinct().toList()),
                pendingDeletions::openCursor);
        Iterator<Key> nextKeys = sortedKeys.iterator();
        rows.forEach(Lists.transform(sortedKeys, AttributeTables::encodeKey), found -> {
            Key key = nextKeys.next();
            PendingDeletions.Cursor cursor = deletions.get(key.segmentId());
            found.filter(_ -> cursor == null || cursor.findContaining(key.attributeKey()) == null)
                    .ifPresent(row -> action.accept(key, decodeAttribute(codec, row)));
        });
    }

    /** Scans {@code range} by descending index, expired attributes included. */
    public Stream<Attribute> scanDescending(long segmentId, AttributeRange range) {
        TableView.ScanRange scanRange = toScanRange(segmentId, range);
        return scanAttributes(segmentId, scanRange.firstKey(), scanRange.end());
    }

    /**
     * Scans the attributes of {@code range} that have not expired at {@code startOffset}, by descending index. {@code onLongGap}
     * receives each part of it that has none, but many expired or deleted rows.
     */
    public Stream<Attribute> scanUnexpired(
            long segmentId, AttributeRange range, long startOffset, Consumer<AttributeRange> onLongGap) {
        TableView.ScanRange scanRange = toScanRange(segmentId, range);
        Iterator<Row> remaining = iterateRows(segmentId, scanRange.firstKey(), scanRange.end());
        return Streams.stream(new AbstractIterator<Attribute>() {
            private long gapLastIndex = range.lastIndex();

            @Override
            protected @Nullable Attribute computeNext() {
                long gapBytes = 0;
                while (remaining.hasNext()) {
                    Row row = remaining.next();
                    Attribute attribute = row.isTombstone() ? null : decodeAttribute(codec, row);
                    if (attribute != null && !attribute.isExpired(startOffset)) {
                        reportGap(gapBytes, attribute.key().index() + 1);
                        gapLastIndex = attribute.key().index() - 1;
                        return attribute;
                    }
                    gapBytes += row.getSizeBytes();
                }
                reportGap(gapBytes, range.firstIndex());
                return endOfData();
            }

            // An index can only have overflowed if the gap has no row.
            private void reportGap(long gapBytes, long gapFirstIndex) {
                if (gapBytes >= TableView.UNCHARGED_SCAN_BYTES) {
                    onLongGap.accept(new AttributeRange(range.namespace(), gapFirstIndex, gapLastIndex));
                }
            }
        });
    }

    /** Scans all namespaces of a segment, expired attributes included. */
    public Stream<Attribute> scanSegment(long segmentId) {
        return scanAttributes(segmentId, Table.ATTRIBUTES.encodeKey(segmentId), Table.ATTRIBUTES.getEnd(segmentId));
    }

    /** Like {@link #scanSegment(long)}, from the attribute that follows {@code afterKey}. */
    public Stream<Attribute> scanSegment(long segmentId, AttributeKey afterKey) {
        return scanAttributes(segmentId, encodeKey(new Key(segmentId, afterKey)), Table.ATTRIBUTES.getEnd(segmentId))
                .filter(attribute -> !attribute.key().equals(afterKey));
    }

    /**
     * Returns the tombstones that delete the disjoint {@code ranges}. Both are in key order. A range of one key needs no read. The
     * others share {@code budgetBytes}, and {@code onDeferred} receives the parts that must become {@link PendingDeletions}.
     */
    public Iterator<Row> iterateTombstones(Iterator<KeyRange> ranges, long budgetBytes, Consumer<KeyRange> onDeferred) {
        return new DeletionExpander(codec, rows, budgetBytes, onDeferred).iterateTombstones(ranges);
    }

    public PendingDeletions getPendingDeletions() {
        return pendingDeletions;
    }

    public static Row encodeAttribute(long segmentId, Attribute attribute) {
        return new Row(
                encodeKey(new Key(segmentId, attribute.key())),
                AttributeCodec.writeValue(attribute, new BinaryWriter()).toByteArray());
    }

    /** Returns the row of {@code attribute} in the index of those that expire. */
    public static Row encodeExpiry(long segmentId, Attribute attribute) {
        AttributeKey key = attribute.key();
        return new Row(
                Table.ATTRIBUTE_EXPIRIES.encodeKey(
                        segmentId, attribute.expiryOffset(), key.namespace(), invertOrder(key.index())),
                new byte[0]);
    }

    /** Every scan of a reader uses this. It includes tombstones, and omits what a pending deletion contains. */
    private Iterator<Row> iterateRows(long segmentId, byte[] firstKey, KeyBound end) {
        return pendingDeletions.containsSegment(segmentId)
                ? pendingDeletions.iterateUndeletedRows(segmentId, firstKey, end)
                : rows.scanWithTombstones(firstKey, end).iterator();
    }

    private Stream<Attribute> scanAttributes(long segmentId, byte[] firstKey, KeyBound end) {
        return Streams.stream(iterateRows(segmentId, firstKey, end))
                .filter(row -> !row.isTombstone())
                .map(row -> decodeAttribute(codec, row));
    }

    /** Returns the part of {@code range} from its row {@code firstRow} on. */
    static AttributeRange getRemainder(RowCodec codec, AttributeRange range, Row firstRow) {
        return new AttributeRange(
                range.namespace(),
                range.firstIndex(),
                decodeKey(codec, firstRow, 1).index());
    }

    static TableView.ScanRange toScanRange(long segmentId, AttributeRange range) {
        return new TableView.ScanRange(
                Table.ATTRIBUTES.encodeKey(segmentId, range.namespace(), invertOrder(range.lastIndex())),
                Table.ATTRIBUTES.getEnd(segmentId, range.namespace(), invertOrder(range.firstIndex())));
    }

    static Attribute decodeAttribute(RowCodec codec, Row row) {
        return codec.decodeValue(row, value -> AttributeCodec.readValue(decodeKey(codec, row, 1), value));
    }

    static AttributeKey decodeKey(RowCodec codec, Row row, int namespaceFieldIndex) {
        return new AttributeKey(
                codec.decodeKeyField(row.getKey(), namespaceFieldIndex),
                invertOrder(codec.decodeKeyField(row.getKey(), namespaceFieldIndex + 1)));
    }

    static byte[] encodeKey(Key key) {
        return Table.ATTRIBUTES.encodeKey(
                key.segmentId(),
                key.attributeKey().namespace(),
                invertOrder(key.attributeKey().index()));
    }

    /** Maps descending signed order to ascending unsigned order, and back. */
    static long invertOrder(long index) {
        return index ^ Long.MAX_VALUE;
    }

    /** Changes the attribute rows of a {@link MetadataBatch}. Its reads see its own writes. Not thread-safe. */
    public static final class Batch extends AttributeTables {
        private final WriteBatch changes;

        Batch(RowCodec codec, TableView rowsWithChanges, WriteBatch changes) {
            super(codec, rowsWithChanges);
            this.changes = changes;
        }

        /** The segment must have no pending deletion. */
        public void putAttribute(long segmentId, Attribute attribute) {
            changes.put(encodeAttribute(segmentId, attribute));
            if (attribute.expiryOffset() != Attribute.NEVER_EXPIRES) {
                changes.put(encodeExpiry(segmentId, attribute));
            }
        }

        /** Writes a tombstone for each attribute of {@code keys}, however many they are. */
        public void deleteRange(KeyRange keys) {
            TableView.ScanRange scanRange = toScanRange(keys.segmentId(), keys.range());
            rows.scan(scanRange.firstKey(), scanRange.end()).forEach(row -> changes.delete(row.getKey()));
        }

        /** See {@link PendingDeletions#expandDeletions}. */
        public PendingDeletions.Expansion expandPendingDeletions(
                long segmentId, @Nullable AttributeKey startKey, int maxCount) {
            return getPendingDeletions().expandDeletions(segmentId, startKey, maxCount, changes);
        }

        /**
         * Processes up to {@code maxCount} expiries from {@code minOffset} to {@code startOffset}, and returns their offsets.
         * An attribute that has been replaced stays.
         */
        public List<Long> deleteExpired(long segmentId, long minOffset, long startOffset, int maxCount) {
            List<Row> expiries = rows.scan(
                            Table.ATTRIBUTE_EXPIRIES.encodeKey(segmentId, minOffset),
                            Table.ATTRIBUTE_EXPIRIES.getEnd(segmentId, startOffset))
                    .limit(maxCount)
                    .toList();
            rows.forEach(
                    Lists.transform(expiries, expiry -> encodeKey(new Key(segmentId, decodeKey(codec, expiry, 2)))),
                    found -> found.filter(row -> decodeAttribute(codec, row).isExpired(startOffset))
                            .ifPresent(row -> changes.delete(row.getKey())));
            expiries.forEach(expiry -> changes.delete(expiry.getKey()));
            return Lists.transform(expiries, expiry -> codec.decodeKeyField(expiry.getKey(), 1));
        }

        /**
         * Deletes up to {@code maxCount} rows of a deleted segment, and returns their number. The segment's pending mark keeps
         * the last deleted key, so that the next call does not cross the tombstones.
         */
        public int purgeSegment(long segmentId, int maxCount) {
            byte[] markKey = Table.PENDING_MARKS.encodeKey(segmentId);
            KeyBound cursor =
                    KeyBound.before(rows.get(markKey).map(Row::getValue).orElse(new byte[0]));
            int deletedCount = 0;
            for (Table table : List.of(
                    Table.ATTRIBUTES,
                    Table.ATTRIBUTE_EXPIRIES,
                    Table.PENDING_DELETIONS,
                    Table.PENDING_DELETION_SEGMENTS)) {
                Iterator<Row> remaining = rows.scan(table.encodeKey(segmentId), cursor, table.getEnd(segmentId))
                        .iterator();
                for (; deletedCount < maxCount && remaining.hasNext(); deletedCount++) {
                    byte[] key = remaining.next().getKey();
                    changes.delete(key);
                    changes.put(new Row(markKey, key));
                }
            }
            return deletedCount;
        }
    }
}
