package io.epochstore.core.state.segment;

import com.google.common.collect.Lists;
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
import io.epochstore.core.format.metadata.MetadataBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Applies the attribute operations of the live log to the rows of the tables, for row loads and for checkpoints. Methods block. */
public final class AttributeRows {
    /** How many tombstones a range deletion adds to a batch before that may be flushed. */
    private static final int DELETION_PAGE_SIZE = 1024;

    /** How many range deletions read their first blocks together. The block cache keeps those until they are scanned. */
    private static final int PREFETCHED_RANGE_COUNT = 128;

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
     * Writes the attribute changes of the consecutive chunks {@code log}. It needs no segment row, and is idempotent.
     *
     * @param prepareBatch returns the batch for the next rows, whose reads see all earlier rows
     */
    public static void writeRows(List<LogHeader> log, Supplier<MetadataBatch> prepareBatch) {
        // Overlapping deletions are joined, so that no stored row or tombstone is scanned twice.
        Map<Namespace, RangeSet<Long>> deletions =
                new TreeMap<>(Comparator.comparingLong(Namespace::segmentId).thenComparingLong(Namespace::namespace));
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
        for (List<AttributeTables.KeyRange> page : Lists.partition(ranges, PREFETCHED_RANGE_COUNT)) {
            prepareBatch.get().getAttributes().prefetchDeletions(page);
            page.forEach(range -> deleteRange(range, prepareBatch));
        }
        survivingPuts
                .reversed()
                .forEach(put -> prepareBatch.get().getAttributes().putAttribute(put.segmentId(), put.attribute()));
    }

    private static void deleteRange(AttributeTables.KeyRange keys, Supplier<MetadataBatch> prepareBatch) {
        Optional<AttributeRange> remainder = Optional.of(keys.range());
        while (remainder.isPresent()) {
            remainder = prepareBatch
                    .get()
                    .getAttributes()
                    .deleteRange(keys.segmentId(), remainder.get(), DELETION_PAGE_SIZE);
        }
    }
}
