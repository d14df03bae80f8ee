package io.epochstore.core.maintenance.gc;

import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.format.metadata.GarbageRow;
import io.epochstore.core.write.checkpoint.DurableVersion;
import io.epochstore.core.write.checkpoint.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Marks that were read from {@code version}. They are irrevocable once a later version is durable, and keys are never
 * reused, so from then on deleting these chunks is safe at any time, even for a fenced owner.
 *
 * @param journalKeys chunks that the journal marks
 * @param rows chunks that the tables mark
 */
record DeletionBatch(DurableVersion version, List<ChunkKey> journalKeys, List<GarbageRow> rows) {
    /** Reads the journal's oldest marks of each bucket, and those in the tables from {@code firstSequence} on, that are {@code isDeletable}. Rows that {@code isInFailedBucket} get at most half of {@code maxRows}. Blocks. */
    static DeletionBatch readMarks(
            DurableVersion version,
            int maxJournalKeys,
            long firstSequence,
            int maxRows,
            Predicate<ChunkKey> isDeletable,
            Predicate<ChunkKey> isInFailedBucket) {
        var failedBucketRowCount = new AtomicInteger();
        return new DeletionBatch(
                version,
                selectJournalKeys(version.journal().garbage(), maxJournalKeys, isDeletable),
                version.metadata()
                        .scanGarbage(firstSequence)
                        .filter(row -> isDeletable.test(row.key()))
                        .filter(row -> !isInFailedBucket.test(row.key())
                                || failedBucketRowCount.incrementAndGet() <= maxRows / 2)
                        .limit(maxRows)
                        .toList());
    }

    /** The buckets share {@code maxKeys} equally, so that the marks of one that refuses deletions cannot fill every batch. */
    static List<ChunkKey> selectJournalKeys(List<GarbageRange> ranges, int maxKeys, Predicate<ChunkKey> isDeletable) {
        List<List<GarbageRange>> rangesByBucket = ranges.stream()
                .filter(range -> range.firstKey().bucket() == ChunkKey.HASHED || isDeletable.test(range.firstKey()))
                .collect(Collectors.groupingBy(range -> range.firstKey().bucket(), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                // Buckets with few marks come first, and leave the remainder of their share to the others.
                .sorted(Comparator.comparingLong(bucketRanges ->
                        bucketRanges.stream().mapToLong(GarbageRange::count).sum()))
                .toList();
        List<ChunkKey> keys = new ArrayList<>();
        for (int index = 0; index < rangesByBucket.size(); index++) {
            rangesByBucket.get(index).stream()
                    .flatMap(GarbageRange::streamKeys)
                    .filter(isDeletable)
                    .limit((maxKeys - keys.size()) / (rangesByBucket.size() - index))
                    .forEach(keys::add);
        }
        return List.copyOf(keys);
    }

    boolean isEmpty() {
        return journalKeys.isEmpty() && rows.isEmpty();
    }

    /** Returns each key once, although the audit can mark a chunk that is already marked. */
    List<ChunkKey> listKeys() {
        return Stream.concat(journalKeys.stream(), rows.stream().map(GarbageRow::key))
                .distinct()
                .toList();
    }

    /** Returns the size that the marks state for each key, which for a key in the journal is the mean of its range. */
    Map<ChunkKey, Long> getSizesByKey() {
        Map<ChunkKey, Long> sizes = new LinkedHashMap<>();
        for (ChunkKey key : journalKeys) {
            version.journal().garbage().stream()
                    .filter(range -> range.contains(key))
                    .forEach(range -> sizes.put(key, range.sizeBytes() / range.count()));
        }
        rows.forEach(row -> sizes.merge(row.key(), row.sizeBytes(), Math::max));
        return sizes;
    }

    DeletionBatch retainKeys(Set<String> keys) {
        return new DeletionBatch(
                version,
                journalKeys.stream().filter(key -> keys.contains(key.format())).toList(),
                rows.stream().filter(row -> keys.contains(row.key().format())).toList());
    }

    /**
     * Removes the marks of this batch, whose chunks the store has confirmed as absent.
     *
     * <p>Removing rows writes a table chunk, which becomes garbage when it is merged. That garbage is marked in the
     * journal, and removing such a mark changes no row, so an idle container stops writing.
     */
    void removeMarks(Transaction transaction) {
        int firstIndex = 0;
        for (int index = 1; index <= journalKeys.size(); index++) {
            if (index == journalKeys.size() || !areConsecutive(journalKeys.get(index - 1), journalKeys.get(index))) {
                transaction.removeGarbage(journalKeys.get(firstIndex), index - firstIndex);
                firstIndex = index;
            }
        }
        if (!rows.isEmpty()) {
            transaction.rows().removeGarbage(rows);
        }
    }

    private static boolean areConsecutive(ChunkKey first, ChunkKey second) {
        return first instanceof SystemChunkKey key
                && key.withOffset(key.offset() + 1).equals(second);
    }
}
