package io.epochstore.core.state.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.AttributeTables;
import io.epochstore.core.format.table.Row;
import io.epochstore.runtime.RadixSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Applies the attribute operations of the live log to the rows of the tables, for row loads and for checkpoints. Methods block. */
public final class AttributeRows {
    private static final Comparator<LogOperation.PutAttribute> ROW_ORDER = (left, right) -> AttributeTables.Key.compare(
            left.segmentId(),
            left.attribute().key(),
            right.segmentId(),
            right.attribute().key());

    private record Namespace(long segmentId, long namespace) {}

    private AttributeRows() {}

    /**
     * Returns those of the attributes that exist, expired ones included, {@linkplain Attribute#withFingerprint with fingerprints}.
     * It retains no value, so its heap depends only on the number of {@code keys}.
     */
    public static Map<AttributeTables.Key, Attribute> loadFingerprints(
            Snapshot snapshot, List<AttributeTables.Key> keys) {
        NavigableSet<AttributeTables.Key> unchangedKeys = new TreeSet<>(keys);
        Map<AttributeTables.Key, Attribute> attributes = new HashMap<>();
        for (long segmentId : keys.stream()
                .mapToLong(AttributeTables.Key::segmentId)
                .distinct()
                .toArray()) {
            for (Snapshot.Section section : snapshot.findSections(segmentId).reversed()) {
                for (LogOperation operation :
                        section.operations().getControlOperations().reversed()) {
                    if (operation instanceof LogOperation.PutAttribute(long _, Attribute attribute)) {
                        var key = new AttributeTables.Key(segmentId, attribute.key());
                        if (unchangedKeys.remove(key)) {
                            attributes.put(key, attribute.withFingerprint());
                        }
                    } else if (operation instanceof LogOperation.DeleteAttributes(long _, AttributeRange range)) {
                        Sets.subSet(unchangedKeys, AttributeTables.Key.toRange(segmentId, range))
                                .clear();
                    }
                }
            }
        }
        snapshot.tables()
                .getAttributes()
                .forEachAttribute(unchangedKeys, (key, stored) -> attributes.put(key, stored.withFingerprint()));
        return attributes;
    }

    /**
     * Passes the attribute rows and tombstones of the consecutive chunks {@code log} to {@code output}, in key order. It needs no
     * segment row, and is idempotent.
     *
     * @param stored the rows before {@code log}
     */
    public static void writeRows(List<LogHeader> log, AttributeTables stored, Consumer<Row> output) {
        // Overlapping deletions are joined, so that no stored row or tombstone is scanned twice.
        Map<Namespace, RangeSet<Long>> deletions = new TreeMap<>(Comparator.comparingLong(Namespace::segmentId)
                .thenComparing(Namespace::namespace, Long::compareUnsigned));
        List<LogOperation.PutAttribute> survivingPuts = new ArrayList<>();
        for (LogHeader header : log.reversed()) {
            for (LogOperation operation : header.getControlOperations().reversed()) {
                if (operation instanceof LogOperation.DeleteAttributes(long segmentId, AttributeRange range)) {
                    deletions
                            .computeIfAbsent(new Namespace(segmentId, range.namespace()), _ -> TreeRangeSet.create())
                            .add(Range.closed(range.firstIndex(), range.lastIndex()));
                } else if (operation instanceof LogOperation.PutAttribute put) {
                    AttributeKey key = put.attribute().key();
                    RangeSet<Long> laterDeletions = deletions.get(new Namespace(put.segmentId(), key.namespace()));
                    if (laterDeletions == null || !laterDeletions.contains(key.index())) {
                        survivingPuts.add(put);
                    }
                }
            }
        }
        List<AttributeTables.KeyRange> ranges = new ArrayList<>();
        deletions.forEach((namespace, rangeSet) -> rangeSet.asDescendingSetOfRanges()
                .forEach(indexes -> ranges.add(new AttributeTables.KeyRange(
                        namespace.segmentId(),
                        new AttributeRange(namespace.namespace(), indexes.lowerEndpoint(), indexes.upperEndpoint())))));
        List<LogOperation.PutAttribute> puts = sortLatestPuts(survivingPuts);
        writeAttributes(puts, Iterators.peekingIterator(stored.iterateTombstones(ranges.iterator())), output);
        writeExpiries(puts, output);
    }

    /** Returns the last of the {@code newestFirst} puts of each key, in the order of their rows. */
    private static List<LogOperation.PutAttribute> sortLatestPuts(List<LogOperation.PutAttribute> newestFirst) {
        // The radix sort leaves only the few puts of each segment to compare. Both sorts are stable.
        List<LogOperation.PutAttribute> puts = new ArrayList<>(newestFirst.size());
        for (int index : RadixSort.sortIndexes(newestFirst.stream()
                .mapToLong(LogOperation.PutAttribute::segmentId)
                .toArray())) {
            puts.add(newestFirst.get(index));
        }
        puts.sort(ROW_ORDER);
        return IntStream.range(0, puts.size())
                .filter(index -> index == 0 || ROW_ORDER.compare(puts.get(index - 1), puts.get(index)) != 0)
                .mapToObj(puts::get)
                .toList();
    }

    /** Merges two sorted sequences. A put follows the deletions that contain it, and so replaces their tombstone. */
    private static void writeAttributes(
            List<LogOperation.PutAttribute> puts, PeekingIterator<Row> tombstones, Consumer<Row> output) {
        for (LogOperation.PutAttribute put : puts) {
            Row row = AttributeTables.encodeAttribute(put.segmentId(), put.attribute());
            while (tombstones.hasNext()
                    && Arrays.compareUnsigned(requireNonNull(tombstones.peek()).getKey(), row.getKey()) <= 0) {
                Row tombstone = requireNonNull(tombstones.next());
                if (!Arrays.equals(tombstone.getKey(), row.getKey())) {
                    output.accept(tombstone);
                }
            }
            output.accept(row);
        }
        tombstones.forEachRemaining(output);
    }

    private static void writeExpiries(List<LogOperation.PutAttribute> sortedPuts, Consumer<Row> output) {
        sortedPuts.stream()
                .filter(put -> put.attribute().expiryOffset() != Attribute.NEVER_EXPIRES)
                .sorted(Comparator.comparingLong(LogOperation.PutAttribute::segmentId)
                        .thenComparingLong(put -> put.attribute().expiryOffset()))
                .forEachOrdered(put -> output.accept(AttributeTables.encodeExpiry(put.segmentId(), put.attribute())));
    }
}
