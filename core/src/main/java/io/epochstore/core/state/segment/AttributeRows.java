package io.epochstore.core.state.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.AttributeChanges;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.AttributeTables;
import io.epochstore.core.format.metadata.PendingDeletions;
import io.epochstore.core.format.table.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the attribute operations of the live log to the rows of the tables, for row loads and for checkpoints. Methods block. */
public final class AttributeRows {
    /** What consecutive log chunks change in the attributes of a segment. */
    private record SegmentChanges(long segmentId, AttributeChanges changes) {}

    private AttributeRows() {}

    /**
     * Returns those of the attributes that exist, expired ones included, {@linkplain Attribute#withFingerprint with fingerprints}.
     * It retains no value, so its heap depends only on the number of {@code keys}.
     */
    public static Map<AttributeTables.Key, Attribute> loadFingerprints(
            Snapshot snapshot, List<AttributeTables.Key> keys) {
        Map<Long, NavigableSet<AttributeTables.Key>> keysBySegment = new TreeMap<>();
        keys.forEach(key -> keysBySegment
                .computeIfAbsent(key.segmentId(), _ -> new TreeSet<>())
                .add(key));
        NavigableSet<AttributeTables.Key> unchangedKeys = new TreeSet<>();
        Map<AttributeTables.Key, Attribute> attributes = new HashMap<>();
        keysBySegment.forEach((segmentId, remainingKeys) -> {
            for (Snapshot.Section section : snapshot.findSections(segmentId).reversed()) {
                if (!remainingKeys.isEmpty()) {
                    AttributeChanges changes = section.operations().getAttributeChanges();
                    removePutKeys(changes, remainingKeys, (key, put) -> attributes.put(key, put.withFingerprint()));
                    removeDeletedKeys(changes, remainingKeys);
                }
            }
            unchangedKeys.addAll(remainingKeys);
        });
        snapshot.tables()
                .getAttributes()
                .forEachAttribute(unchangedKeys, (key, stored) -> attributes.put(key, stored.withFingerprint()));
        return attributes;
    }

    /** Searches {@code keys} and the puts alternately, so its time depends on whichever are fewer. */
    private static void removePutKeys(
            AttributeChanges changes,
            NavigableSet<AttributeTables.Key> keys,
            BiConsumer<AttributeTables.Key, Attribute> onPut) {
        for (AttributeTables.Key key = Iterables.getFirst(keys, null); key != null; key = keys.higher(key)) {
            List<Attribute> puts = changes.getPutsFrom(key.attributeKey());
            if (puts.isEmpty()) {
                return;
            }
            key = new AttributeTables.Key(key.segmentId(), puts.getFirst().key());
            if (keys.remove(key)) {
                onPut.accept(key, puts.getFirst());
            }
        }
    }

    private static void removeDeletedKeys(AttributeChanges changes, NavigableSet<AttributeTables.Key> keys) {
        for (AttributeTables.Key key = Iterables.getFirst(keys, null); key != null; key = keys.higher(key)) {
            List<AttributeRange> deletions = changes.getDeletionsFrom(key.attributeKey());
            if (deletions.isEmpty()) {
                return;
            }
            Range<AttributeTables.Key> deleted = AttributeTables.Key.toRange(key.segmentId(), deletions.getFirst());
            Sets.subSet(keys, deleted).clear();
            key = deleted.upperEndpoint();
        }
    }

    /**
     * Passes the attribute rows and tombstones of the consecutive chunks {@code log} to {@code output}, in key order. It needs no
     * segment row, and is idempotent.
     *
     * @param stored the rows before {@code log}
     * @param deletionBudgetBytes see {@link AttributeTables#iterateTombstones}
     * @param pendingOutput receives the changes of the {@link PendingDeletions}, in no order; the last row of a key counts
     */
    public static void writeRows(
            List<LogHeader> log,
            AttributeTables stored,
            long deletionBudgetBytes,
            Consumer<Row> output,
            Consumer<Row> pendingOutput) {
        Iterator<AttributeTables.KeyRange> deletions = Iterators.concat(Iterators.transform(
                iterateChanges(
                        log.stream().filter(LogHeader::hasAttributeDeletions).toList()),
                segment -> Iterators.transform(
                        segment.changes.deletions().iterator(),
                        range -> new AttributeTables.KeyRange(segment.segmentId, range))));
        ListMultimap<Long, AttributeRange> deferredRanges = ArrayListMultimap.create();
        PeekingIterator<Row> tombstones = Iterators.peekingIterator(stored.iterateTombstones(
                deletions, deletionBudgetBytes, keys -> deferredRanges.put(keys.segmentId(), keys.range())));
        iterateChanges(log).forEachRemaining(segment -> writePuts(segment, tombstones, output));
        tombstones.forEachRemaining(output);
        PendingDeletions pending = stored.getPendingDeletions();
        Supplier<Set<Long>> pendingSegmentIds = Suppliers.memoize(pending::listSegmentIds);
        iterateChanges(log).forEachRemaining(segment -> {
            writeExpiries(segment, output);
            List<AttributeRange> newRanges = deferredRanges.get(segment.segmentId);
            if (!newRanges.isEmpty() || pendingSegmentIds.get().contains(segment.segmentId)) {
                pending.writeChanges(
                        segment.segmentId,
                        newRanges,
                        Lists.transform(segment.changes.puts(), Attribute::key),
                        pendingOutput);
            }
        });
    }

    /** Returns the changes by ascending segment id. It decodes those of one segment at a time. */
    private static Iterator<SegmentChanges> iterateChanges(List<LogHeader> log) {
        Map<LogKey, Integer> logIndexes = new HashMap<>();
        log.forEach(header -> logIndexes.put(header.key(), logIndexes.size()));
        PeekingIterator<SegmentOperations> sections = Iterators.peekingIterator(Iterators.mergeSorted(
                log.stream()
                        .map(header -> header.streamAttributeSections().iterator())
                        .toList(),
                Comparator.comparingLong(SegmentOperations::segmentId)
                        .thenComparingInt(section ->
                                requireNonNull(logIndexes.get(section.header().key())))));
        return new AbstractIterator<>() {
            @Override
            protected @Nullable SegmentChanges computeNext() {
                if (!sections.hasNext()) {
                    return endOfData();
                }
                long segmentId = requireNonNull(sections.peek()).segmentId();
                List<SegmentOperations> group = new ArrayList<>();
                while (sections.hasNext() && requireNonNull(sections.peek()).segmentId() == segmentId) {
                    group.add(sections.next());
                }
                return new SegmentChanges(segmentId, AttributeChanges.ofSections(group));
            }
        };
    }

    /** Writes the puts, and the {@code tombstones} before them. A put replaces the tombstone of its key. */
    private static void writePuts(SegmentChanges segment, PeekingIterator<Row> tombstones, Consumer<Row> output) {
        for (Attribute put : segment.changes.puts()) {
            Row row = AttributeTables.encodeAttribute(segment.segmentId, put);
            while (tombstones.hasNext()
                    && Arrays.compareUnsigned(requireNonNull(tombstones.peek()).getKey(), row.getKey()) <= 0) {
                Row tombstone = requireNonNull(tombstones.next());
                if (!Arrays.equals(tombstone.getKey(), row.getKey())) {
                    output.accept(tombstone);
                }
            }
            output.accept(row);
        }
    }

    private static void writeExpiries(SegmentChanges segment, Consumer<Row> output) {
        segment.changes.puts().stream()
                .filter(put -> put.expiryOffset() != Attribute.NEVER_EXPIRES)
                .sorted(Comparator.comparingLong(Attribute::expiryOffset))
                .forEachOrdered(put -> output.accept(AttributeTables.encodeExpiry(segment.segmentId, put)));
    }
}
