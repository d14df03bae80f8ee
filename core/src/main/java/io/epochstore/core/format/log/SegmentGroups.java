package io.epochstore.core.format.log;

import io.epochstore.runtime.RadixSort;

/**
 * Groups a batch's operations by ascending segment id, keeping each segment's operations in commit order. Immutable.
 */
final class SegmentGroups {
    private final int groupCount;
    private final long[] segmentIds;
    private final int[] groupIndexes;
    private final int[] groupStarts;
    private final int[] sortedOperationIndexes;

    /** Groups the operations whose segments are {@code operationSegmentIds}. */
    SegmentGroups(long[] operationSegmentIds) {
        int operationCount = operationSegmentIds.length;
        sortedOperationIndexes = RadixSort.sortIndexes(operationSegmentIds);
        segmentIds = new long[operationCount];
        groupIndexes = new int[operationCount];
        groupStarts = new int[operationCount + 1];
        int count = 0;
        for (int rank = 0; rank < operationCount; rank++) {
            int index = sortedOperationIndexes[rank];
            if (count == 0 || operationSegmentIds[index] != segmentIds[count - 1]) {
                segmentIds[count] = operationSegmentIds[index];
                groupStarts[count++] = rank;
            }
            groupIndexes[index] = count - 1;
        }
        groupStarts[count] = operationCount;
        groupCount = count;
    }

    int getGroupCount() {
        return groupCount;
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
}
