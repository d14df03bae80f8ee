package io.epochstore.runtime;

import java.util.function.IntPredicate;

/** Binary search by predicate, which the JDK lacks. */
public final class BinarySearch {
    private BinarySearch() {}

    /** Returns the first index below {@code count} for which the monotone {@code isBelow} is false, or else {@code count}. */
    public static int findPartitionPoint(int count, IntPredicate isBelow) {
        return findPartitionPoint(0, count, isBelow);
    }

    /** Like {@link #findPartitionPoint(int, IntPredicate)}, for the indexes in {@code [fromIndex, toIndex)}. */
    public static int findPartitionPoint(int fromIndex, int toIndex, IntPredicate isBelow) {
        int low = fromIndex;
        int high = toIndex;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isBelow.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
