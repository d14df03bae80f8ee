package io.epochstore.server.memory;

import static com.google.common.base.Preconditions.checkState;

import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The free space of a region, allocated by best fit. Small buffers thus fill the gaps between large ones, and the end of
 * the region is touched last. Not thread-safe.
 */
final class FreeRanges {
    /** A part of the region. The order is by length, then by offset. */
    record Range(long offset, long length) implements Comparable<Range> {
        long getEndOffset() {
            return offset + length;
        }

        @Override
        public int compareTo(Range other) {
            return length != other.length ? Long.compare(length, other.length) : Long.compare(offset, other.offset);
        }
    }

    private final NavigableSet<Range> byLength = new TreeSet<>();
    private final NavigableMap<Long, Range> byOffset = new TreeMap<>();

    FreeRanges(long sizeBytes) {
        insertRange(new Range(0, sizeBytes));
    }

    /** Takes {@code length} bytes from the start of the shortest sufficient range, if there is one. */
    Optional<Range> allocateRange(long length) {
        Range free = byLength.ceiling(new Range(0, length));
        if (free == null) {
            return Optional.empty();
        }
        removeRange(free);
        if (free.length > length) {
            insertRange(new Range(free.offset + length, free.length - length));
        }
        return Optional.of(new Range(free.offset, length));
    }

    /** Adds {@code range}, and merges it with adjacent free ranges. */
    void freeRange(Range range) {
        long offset = range.offset;
        long endOffset = range.getEndOffset();
        Map.Entry<Long, Range> previous = byOffset.lowerEntry(endOffset);
        if (previous != null && previous.getValue().getEndOffset() >= offset) {
            checkState(previous.getValue().getEndOffset() == offset, "%s is already free", range);
            removeRange(previous.getValue());
            offset = previous.getKey();
        }
        Range next = byOffset.get(endOffset);
        if (next != null) {
            removeRange(next);
            endOffset = next.getEndOffset();
        }
        insertRange(new Range(offset, endOffset - offset));
    }

    /** Returns a view of the free ranges of at least {@code minLength}, longest first. */
    Iterable<Range> findLongRanges(long minLength) {
        return byLength.tailSet(new Range(0, minLength), true).descendingSet();
    }

    private void insertRange(Range range) {
        byLength.add(range);
        byOffset.put(range.offset, range);
    }

    private void removeRange(Range range) {
        byLength.remove(range);
        byOffset.remove(range.offset);
    }
}
