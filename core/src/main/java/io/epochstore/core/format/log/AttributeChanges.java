package io.epochstore.core.format.log;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.runtime.BinarySearch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The net effect of consecutive operations on the attributes of one segment: the deletions apply first, and then the puts. Both are
 * in {@link #ROW_ORDER}, so a lookup is a binary search. Immutable.
 *
 * @param deletions disjoint ranges
 * @param puts attributes with distinct keys
 */
public record AttributeChanges(List<AttributeRange> deletions, List<Attribute> puts) {
    /** The order of the tables: by unsigned namespace, and then by descending index. */
    public static final Comparator<AttributeKey> ROW_ORDER = (left, right) -> left.namespace() == right.namespace()
            ? Long.compare(right.index(), left.index())
            : Long.compareUnsigned(left.namespace(), right.namespace());

    static final AttributeChanges NONE = new AttributeChanges(List.of(), List.of());

    /** Returns the effect of {@code operations}, which are in commit order. It ignores those that change no attribute. */
    static AttributeChanges ofOperations(List<LogOperation> operations) {
        var builder = new Builder();
        for (LogOperation operation : operations.reversed()) {
            if (operation instanceof LogOperation.PutAttribute put) {
                builder.addPut(put.attribute());
            } else if (operation instanceof LogOperation.DeleteAttributes deletion) {
                builder.addDeletion(deletion.range());
            }
        }
        return builder.build();
    }

    /** Returns the effect of {@code sections} of one segment, which are in commit order. */
    public static AttributeChanges ofSections(List<SegmentOperations> sections) {
        if (sections.size() == 1) {
            return sections.getFirst().getAttributeChanges();
        }
        var builder = new Builder();
        for (SegmentOperations section : sections.reversed()) {
            AttributeChanges changes = section.getAttributeChanges();
            changes.puts.forEach(builder::addPut);
            changes.deletions.forEach(builder::addDeletion);
        }
        return builder.build();
    }

    /** Returns the puts whose keys are not before {@code key}. */
    public List<Attribute> getPutsFrom(AttributeKey key) {
        return puts.subList(
                BinarySearch.findPartitionPoint(
                        puts.size(), index -> ROW_ORDER.compare(puts.get(index).key(), key) < 0),
                puts.size());
    }

    /** Returns the deletions that do not end before {@code key}. */
    public List<AttributeRange> getDeletionsFrom(AttributeKey key) {
        return deletions.subList(
                BinarySearch.findPartitionPoint(deletions.size(), index -> {
                    AttributeRange range = deletions.get(index);
                    return ROW_ORDER.compare(new AttributeKey(range.namespace(), range.firstIndex()), key) < 0;
                }),
                deletions.size());
    }

    /** Receives the changes newest first, so the first one of a key decides. */
    private static final class Builder {
        /** Overlapping deletions are joined, so that no stored row or tombstone is scanned twice. */
        private final Map<Long, RangeSet<Long>> deletedIndexes = new TreeMap<>(Long::compareUnsigned);

        private final List<Attribute> puts = new ArrayList<>();

        void addPut(Attribute attribute) {
            RangeSet<Long> laterDeletions = deletedIndexes.get(attribute.key().namespace());
            if (laterDeletions == null
                    || !laterDeletions.contains(attribute.key().index())) {
                puts.add(attribute);
            }
        }

        void addDeletion(AttributeRange range) {
            deletedIndexes
                    .computeIfAbsent(range.namespace(), _ -> TreeRangeSet.create())
                    .add(Range.closed(range.firstIndex(), range.lastIndex()));
        }

        AttributeChanges build() {
            List<AttributeRange> deletions = new ArrayList<>();
            deletedIndexes.forEach((namespace, indexes) -> indexes.asDescendingSetOfRanges()
                    .forEach(range -> deletions.add(
                            new AttributeRange(namespace, range.lowerEndpoint(), range.upperEndpoint()))));
            // The sort is stable, so the latest put of a key comes first.
            puts.sort(Comparator.comparing(Attribute::key, ROW_ORDER));
            List<Attribute> latestPuts = new ArrayList<>(puts.size());
            for (Attribute put : puts) {
                if (latestPuts.isEmpty() || !latestPuts.getLast().key().equals(put.key())) {
                    latestPuts.add(put);
                }
            }
            return new AttributeChanges(deletions, latestPuts);
        }
    }
}
