package io.epochstore.server.memory;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The free space of a region, as a segregated-fit allocator with constant-time operations. Not thread-safe.
 *
 * <p>A request takes the most recently freed range of the smallest sufficient size class. Small buffers thus fill the gaps
 * between large ones, and the end of the region is touched last.
 */
final class FreeRanges {
    /** Each power of two is divided into 2^4 size classes. */
    private static final int SUBCLASS_BITS = 4;

    /** A part of the region. Its bounds are constant while it is allocated. */
    static final class Range {
        private final long offset;
        private long length;
        private boolean free;
        // The adjacent ranges. Two free ones are never adjacent.
        private @Nullable Range lower;
        private @Nullable Range higher;
        // The neighbors in the free list.
        private @Nullable Range previous;
        private @Nullable Range next;

        private Range(long offset, long length) {
            this.offset = offset;
            this.length = length;
        }

        long getOffset() {
            return offset;
        }

        long getLength() {
            return length;
        }

        long getEndOffset() {
            return offset + length;
        }

        private void setHigher(@Nullable Range range) {
            higher = range;
            if (range != null) {
                range.lower = this;
            }
        }
    }

    private final @Nullable Range[] freeLists;
    private final BitSet nonEmptyClasses = new BitSet();

    FreeRanges(long sizeBytes) {
        freeLists = new Range[classifyLength(sizeBytes) + 1];
        insertRange(new Range(0, sizeBytes));
    }

    /** Returns a range of the positive {@code length}, or null if no size class guarantees one. */
    @Nullable
    Range allocateRange(long length) {
        int sizeClass = nonEmptyClasses.nextSetBit(classifyLength(length - 1) + 1);
        if (sizeClass < 0) {
            return null;
        }
        Range range = requireNonNull(freeLists[sizeClass]);
        removeRange(range);
        if (range.length > length) {
            var remainder = new Range(range.offset + length, range.length - length);
            remainder.setHigher(range.higher);
            range.setHigher(remainder);
            range.length = length;
            insertRange(remainder);
        }
        return range;
    }

    /** Adds {@code range}, and merges it with adjacent free ranges. */
    void freeRange(Range range) {
        checkState(!range.free, "the range at offset %s is already free", range.offset);
        Range higher = range.higher;
        if (higher != null && higher.free) {
            removeRange(higher);
            mergeRanges(range, higher);
        }
        Range lower = range.lower;
        if (lower != null && lower.free) {
            removeRange(lower);
            mergeRanges(lower, range);
            insertRange(lower);
        } else {
            insertRange(range);
        }
    }

    /** Visits the free ranges from the largest size class down to that of {@code minLength}. */
    void visitLongRanges(long minLength, Consumer<Range> visitor) {
        for (int sizeClass = freeLists.length - 1; sizeClass >= classifyLength(minLength); sizeClass--) {
            for (Range range = freeLists[sizeClass]; range != null; range = range.next) {
                visitor.accept(range);
            }
        }
    }

    /** Returns the size class, which never decreases with {@code length}. */
    private static int classifyLength(long length) {
        int shift = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(length) - SUBCLASS_BITS);
        return (shift << SUBCLASS_BITS) + (int) (length >> shift);
    }

    private static void mergeRanges(Range lower, Range higher) {
        lower.length += higher.length;
        lower.setHigher(higher.higher);
        higher.free = true;
    }

    private void insertRange(Range range) {
        int sizeClass = classifyLength(range.length);
        range.free = true;
        range.next = freeLists[sizeClass];
        if (range.next != null) {
            range.next.previous = range;
        }
        freeLists[sizeClass] = range;
        nonEmptyClasses.set(sizeClass);
    }

    private void removeRange(Range range) {
        if (range.next != null) {
            range.next.previous = range.previous;
        }
        if (range.previous != null) {
            range.previous.next = range.next;
        } else {
            int sizeClass = classifyLength(range.length);
            freeLists[sizeClass] = range.next;
            nonEmptyClasses.set(sizeClass, range.next != null);
        }
        range.free = false;
        range.previous = null;
        range.next = null;
    }
}
