package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.log.LogHeader;
import java.util.Arrays;

/** The distinct segments of some log chunks. Immutable. */
final class SegmentIdSet {
    static final SegmentIdSet EMPTY = new SegmentIdSet(new long[0]);

    private final long[] sortedIds;

    private SegmentIdSet(long[] sortedIds) {
        this.sortedIds = sortedIds;
    }

    int getSize() {
        return sortedIds.length;
    }

    SegmentIdSet withSegmentsOf(LogHeader header) {
        long[] addedIds = header.copySegmentIds();
        long[] merged = new long[sortedIds.length + addedIds.length];
        int size = 0;
        int index = 0;
        for (long segmentId : addedIds) {
            while (index < sortedIds.length && sortedIds[index] < segmentId) {
                merged[size++] = sortedIds[index++];
            }
            if (index == sortedIds.length || sortedIds[index] != segmentId) {
                merged[size++] = segmentId;
            }
        }
        int remainingCount = sortedIds.length - index;
        System.arraycopy(sortedIds, index, merged, size, remainingCount);
        return size == index ? this : new SegmentIdSet(Arrays.copyOf(merged, size + remainingCount));
    }
}
