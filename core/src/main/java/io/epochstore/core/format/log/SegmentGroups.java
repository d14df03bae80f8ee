package io.epochstore.core.format.log;

import java.util.Arrays;

/**
 * Groups a batch's operations by ascending segment id, keeping each segment's operations in commit order. Immutable.
 *
 * <p>It is a counting sort of indexes: comparing the operations themselves would miss the processor's cache on each.
 */
final class SegmentGroups {
    private final long[] segmentIds;
    private final int[] groupIndexes;
    private final int[] groupStarts;
    private final int[] sortedOperationIndexes;

    /** Groups the operations whose segments are {@code operationSegmentIds}. */
    SegmentGroups(long[] operationSegmentIds) {
        int operationCount = operationSegmentIds.length;
        segmentIds = sortDistinct(operationSegmentIds);
        groupIndexes = new int[operationCount];
        groupStarts = new int[segmentIds.length + 1];
        sortedOperationIndexes = new int[operationCount];
        for (int index = 0; index < operationCount; index++) {
            groupIndexes[index] = Arrays.binarySearch(segmentIds, operationSegmentIds[index]);
            groupStarts[groupIndexes[index]]++;
        }
        // Each element becomes the end of its group here, and its start in the next loop.
        for (int groupIndex = 1; groupIndex < groupStarts.length; groupIndex++) {
            groupStarts[groupIndex] += groupStarts[groupIndex - 1];
        }
        for (int index = operationCount - 1; index >= 0; index--) {
            sortedOperationIndexes[--groupStarts[groupIndexes[index]]] = index;
        }
    }

    int getGroupCount() {
        return segmentIds.length;
    }

    int getGroupIndex(int operationIndex) {
        return groupIndexes[operationIndex];
    }

    long getSegmentId(int groupIndex) {
        return segmentIds[groupIndex];
    }

    int getOperationCount() {
        return groupIndexes.length;
    }

    int getOperationCount(int groupIndex) {
        return groupStarts[groupIndex + 1] - groupStarts[groupIndex];
    }

    int getOperationIndex(int groupIndex, int indexInGroup) {
        return sortedOperationIndexes[groupStarts[groupIndex] + indexInGroup];
    }

    private static long[] sortDistinct(long[] values) {
        long[] sorted = values.clone();
        Arrays.sort(sorted);
        int distinctCount = 0;
        for (long value : sorted) {
            if (distinctCount == 0 || value != sorted[distinctCount - 1]) {
                sorted[distinctCount++] = value;
            }
        }
        return Arrays.copyOf(sorted, distinctCount);
    }
}
