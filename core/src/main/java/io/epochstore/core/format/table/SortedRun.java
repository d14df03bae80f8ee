package io.epochstore.core.format.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.runtime.BinarySearch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Chunks with disjoint key ranges, in key order: consecutive level-0 chunks, or all chunks of a deeper level.
 *
 * <p>Consecutive chunks that share a {@link UserTextRange} are one merge unit. If their bounds overlap, one merge has written them, so
 * their write order is their key order. Before format 9, bounds among attributes were exact, and a merge must not widen one into
 * its neighbor. Every other chunk is a merge unit by itself.
 */
record SortedRun(List<TableChunkDescriptor> chunks) {
    static final Comparator<TableKey> WRITE_ORDER =
            Comparator.comparingLong(TableKey::epoch).thenComparingLong(TableKey::offset);

    private static final Comparator<TableChunkDescriptor> KEY_ORDER = Comparator.comparing(
                    TableChunkDescriptor::firstKey, Row.KEY_ORDER)
            .thenComparing(TableChunkDescriptor::key, WRITE_ORDER);

    SortedRun {
        chunks = chunks.stream().sorted(KEY_ORDER).toList();
        for (int index = 1; index < chunks.size(); index++) {
            TableChunkDescriptor previous = chunks.get(index - 1);
            TableChunkDescriptor next = chunks.get(index);
            checkArgument(
                    Row.compareKeys(previous.lastKey(), next.firstKey()) < 0
                            || (previous.key().epoch() == next.key().epoch()
                                    && UserTextRange.isSplitInside(previous.lastKey(), next.firstKey())),
                    "chunks %s and %s overlap",
                    previous,
                    next);
        }
    }

    /** Groups {@code chunks}, which are in publication order, into runs from the newest to the oldest. */
    static List<SortedRun> groupChunks(List<TableChunkDescriptor> chunks) {
        SortedMap<Integer, List<TableChunkDescriptor>> deeperLevels = new TreeMap<>();
        List<List<TableChunkDescriptor>> level0Runs = new ArrayList<>();
        for (TableChunkDescriptor chunk : chunks.reversed()) {
            if (chunk.level() == 0) {
                // A large publication writes its sorted rows as a sequence of chunks with ascending keys.
                if (level0Runs.isEmpty()
                        || Row.compareKeys(
                                        chunk.lastKey(),
                                        level0Runs.getLast().getLast().firstKey())
                                >= 0) {
                    level0Runs.add(new ArrayList<>());
                }
                level0Runs.getLast().add(chunk);
            } else {
                deeperLevels
                        .computeIfAbsent(chunk.level(), _ -> new ArrayList<>())
                        .add(chunk);
            }
        }
        return Stream.concat(level0Runs.stream(), deeperLevels.values().stream())
                .map(SortedRun::new)
                .toList();
    }

    /** Returns the chunks whose key ranges intersect the range from {@code start} to {@code end}. */
    List<TableChunkDescriptor> findChunks(KeyBound start, KeyBound end) {
        if (chunks.size() == 1) {
            TableChunkDescriptor chunk = chunks.getFirst();
            return !start.isAfter(chunk.lastKey()) && end.isAfter(chunk.firstKey()) ? chunks : List.of();
        }
        int fromIndex = BinarySearch.findPartitionPoint(
                chunks.size(), index -> start.isAfter(chunks.get(index).lastKey()));
        int toIndex = BinarySearch.findPartitionPoint(
                chunks.size(), index -> end.isAfter(chunks.get(index).firstKey()));
        return chunks.subList(fromIndex, Math.max(fromIndex, toIndex));
    }

    /** Returns the chunks whose key ranges intersect the inclusive range from {@code firstKey} to {@code lastKey}. */
    List<TableChunkDescriptor> findOverlappingChunks(byte[] firstKey, byte[] lastKey) {
        return findChunks(KeyBound.before(firstKey), key -> Row.compareKeys(key, lastKey) <= 0);
    }

    /** Partitions the chunks into merge units, in key order. */
    List<List<TableChunkDescriptor>> listMergeUnits() {
        List<List<TableChunkDescriptor>> units = new ArrayList<>();
        int fromIndex = 0;
        for (int toIndex = 1; toIndex <= chunks.size(); toIndex++) {
            if (toIndex == chunks.size() || !isSameUnit(chunks.get(toIndex - 1), chunks.get(toIndex))) {
                units.add(chunks.subList(fromIndex, toIndex));
                fromIndex = toIndex;
            }
        }
        return units;
    }

    /** Returns all chunks of each merge unit that the output of a merge with these bounds would overlap. */
    List<TableChunkDescriptor> findOverlappingUnits(byte[] firstKey, byte[] lastKey) {
        List<TableChunkDescriptor> overlap =
                findOverlappingChunks(UserTextRange.widenLowerBound(firstKey), UserTextRange.widenUpperBound(lastKey));
        if (overlap.isEmpty()) {
            return overlap;
        }
        int fromIndex = Collections.binarySearch(chunks, overlap.getFirst(), KEY_ORDER);
        int toIndex = fromIndex + overlap.size();
        while (fromIndex > 0 && isSameUnit(chunks.get(fromIndex - 1), chunks.get(fromIndex))) {
            fromIndex--;
        }
        while (toIndex < chunks.size() && isSameUnit(chunks.get(toIndex - 1), chunks.get(toIndex))) {
            toIndex++;
        }
        return chunks.subList(fromIndex, toIndex);
    }

    private static boolean isSameUnit(TableChunkDescriptor previous, TableChunkDescriptor next) {
        return UserTextRange.isSameRange(previous.lastKey(), next.firstKey());
    }
}
