package io.epochstore.core.table;

import java.util.function.IntPredicate;

/** Binary search by predicate, which the JDK lacks. */
final class BinarySearch {
    private BinarySearch() {}

    /** Returns the first index below {@code count} for which the monotone {@code isBelow} is false, or else {@code count}. */
    static int findPartitionPoint(int count, IntPredicate isBelow) {
        int low = 0;
        int high = count;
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
