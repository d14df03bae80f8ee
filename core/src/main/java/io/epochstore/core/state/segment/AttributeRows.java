package io.epochstore.core.state.segment;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.Limits;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.AttributeTables;
import io.epochstore.core.format.metadata.MetadataBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Applies the attribute operations of the live log to the rows of the tables, for lookups and for checkpoints. Methods block. */
public final class AttributeRows {
    /** How many tombstones a range deletion adds to a batch before that may be flushed. */
    private static final int DELETION_PAGE_SIZE = 1024;

    private record Namespace(long segmentId, long namespace) {}

    private AttributeRows() {}

    /** Returns those of the attributes that exist, expired ones included. */
    public static Map<AttributeTables.Key, Attribute> loadAll(Snapshot snapshot, List<AttributeTables.Key> keys) {
        List<Optional<Attribute>> storedAttributes =
                snapshot.tables().getAttributes().getAll(keys);
        Map<Namespace, NavigableMap<Long, Attribute>> namespaces = new LinkedHashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            NavigableMap<Long, Attribute> namespace =
                    namespaces.computeIfAbsent(getNamespace(keys.get(index)), _ -> new TreeMap<>());
            storedAttributes
                    .get(index)
                    .ifPresent(stored -> namespace.put(stored.key().index(), stored));
        }
        Set<AttributeTables.Key> selectedKeys = Set.copyOf(keys);
        Map<AttributeTables.Key, Attribute> attributes = new HashMap<>();
        namespaces.forEach((namespace, entries) -> {
            long segmentId = namespace.segmentId();
            replayLog(
                    snapshot,
                    namespace,
                    key -> selectedKeys.contains(new AttributeTables.Key(segmentId, key)),
                    entries);
            entries.values().forEach(found -> attributes.put(new AttributeTables.Key(segmentId, found.key()), found));
        });
        return attributes;
    }

    /**
     * Returns the {@code limit} unexpired attributes of {@code range} that have the highest indexes. It replays the log over one
     * page of stored rows at a time, so that it holds no more than a page while it waits for the tables.
     */
    public static List<Attribute> scanDescending(
            Snapshot snapshot, SegmentState segment, AttributeRange range, int limit) {
        List<Attribute> results = new ArrayList<>();
        long lastIndex = range.lastIndex();
        for (int pageSize = limit; ; pageSize = Math.min(4 * pageSize, Limits.MAX_ATTRIBUTE_PAGE_SIZE)) {
            NavigableMap<Long, Attribute> page = new TreeMap<>();
            snapshot.tables()
                    .getAttributes()
                    .scanDescending(
                            segment.getId(), new AttributeRange(range.namespace(), range.firstIndex(), lastIndex))
                    .filter(stored -> !stored.isExpired(segment.getStartOffset()))
                    .limit(pageSize)
                    .forEach(stored -> page.put(stored.key().index(), stored));
            var pageRange = new AttributeRange(
                    range.namespace(), page.size() < pageSize ? range.firstIndex() : page.firstKey(), lastIndex);
            replayLog(snapshot, new Namespace(segment.getId(), range.namespace()), pageRange::contains, page);
            page.descendingMap().values().stream()
                    .filter(attribute -> !attribute.isExpired(segment.getStartOffset()))
                    .limit(limit - results.size())
                    .forEach(results::add);
            if (results.size() == limit || pageRange.firstIndex() == range.firstIndex()) {
                return results;
            }
            lastIndex = pageRange.firstIndex() - 1;
        }
    }

    /**
     * Writes the attribute changes of the consecutive chunks {@code log}. It needs no segment row, and is idempotent.
     *
     * @param prepareBatch returns the batch for the next rows, whose reads see all earlier rows
     */
    public static void writeRows(List<LogHeader> log, Supplier<MetadataBatch> prepareBatch) {
        // Overlapping deletions are joined, so that no stored row or tombstone is scanned twice.
        Map<Namespace, RangeSet<Long>> deletions = new LinkedHashMap<>();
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
        deletions.forEach((namespace, ranges) ->
                ranges.asRanges().forEach(indexes -> deleteRange(namespace, indexes, prepareBatch)));
        survivingPuts
                .reversed()
                .forEach(put -> prepareBatch.get().getAttributes().putAttribute(put.segmentId(), put.attribute()));
    }

    private static void deleteRange(Namespace namespace, Range<Long> indexes, Supplier<MetadataBatch> prepareBatch) {
        Optional<AttributeRange> remainder = Optional.of(
                new AttributeRange(namespace.namespace(), indexes.lowerEndpoint(), indexes.upperEndpoint()));
        while (remainder.isPresent()) {
            remainder = prepareBatch
                    .get()
                    .getAttributes()
                    .deleteRange(namespace.segmentId(), remainder.get(), DELETION_PAGE_SIZE);
        }
    }

    private static void replayLog(
            Snapshot snapshot,
            Namespace namespace,
            Predicate<AttributeKey> isSelected,
            NavigableMap<Long, Attribute> entries) {
        for (Snapshot.Section section : snapshot.findSections(namespace.segmentId())) {
            for (LogOperation operation : section.operations().getControlOperations()) {
                if (operation instanceof LogOperation.PutAttribute(long _, Attribute attribute)
                        && attribute.key().namespace() == namespace.namespace()
                        && isSelected.test(attribute.key())) {
                    entries.put(attribute.key().index(), attribute);
                } else if (operation instanceof LogOperation.DeleteAttributes(long _, AttributeRange range)
                        && range.namespace() == namespace.namespace()) {
                    entries.subMap(range.firstIndex(), true, range.lastIndex(), true)
                            .clear();
                }
            }
        }
    }

    private static Namespace getNamespace(AttributeTables.Key key) {
        return new Namespace(key.segmentId(), key.attributeKey().namespace());
    }
}
