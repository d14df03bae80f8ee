package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.SegmentOperations;
import java.util.Arrays;
import java.util.List;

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
        List<SegmentOperations> sections = header.segments();
        long[] merged = new long[sortedIds.length + sections.size()];
        int size = 0;
        int index = 0;
        for (SegmentOperations section : sections) {
            while (index < sortedIds.length && sortedIds[index] < section.segmentId()) {
                merged[size++] = sortedIds[index++];
            }
            if (index == sortedIds.length || sortedIds[index] != section.segmentId()) {
                merged[size++] = section.segmentId();
            }
        }
        int remainingCount = sortedIds.length - index;
        System.arraycopy(sortedIds, index, merged, size, remainingCount);
        return size == index ? this : new SegmentIdSet(Arrays.copyOf(merged, size + remainingCount));
    }
}
