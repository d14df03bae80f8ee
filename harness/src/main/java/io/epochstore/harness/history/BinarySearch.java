package io.epochstore.harness.history;

import java.util.function.IntPredicate;

/** Searches index ranges that are too large to materialize. */
final class BinarySearch {
    private BinarySearch() {}

    /** Returns the first index in {@code [fromIndex, toIndex)} that satisfies a monotonic predicate, or {@code toIndex}. */
    static int findFirstIndex(int fromIndex, int toIndex, IntPredicate predicate) {
        int low = fromIndex;
        int high = toIndex;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
