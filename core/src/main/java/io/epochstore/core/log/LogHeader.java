package io.epochstore.core.log;

import com.google.common.collect.Lists;
import io.epochstore.core.layout.LogKey;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Everything in a log chunk except its payloads. Immutable.
 *
 * @param committedOffset the epoch's lowest uncommitted slot when the chunk was assembled
 * @param segments in ascending id order. Ids increase with creation, so in this order the deletion of a name precedes
 *     its re-creation
 * @param sizeBytes the size of the whole chunk
 */
public record LogHeader(
        LogKey key, long committedOffset, long commitTimeMillis, List<SegmentOperations> segments, int sizeBytes) {
    public LogHeader {
        segments = List.copyOf(segments);
    }

    public Optional<SegmentOperations> findSegment(long segmentId) {
        int index = Collections.binarySearch(Lists.transform(segments, SegmentOperations::segmentId), segmentId);
        return index < 0 ? Optional.empty() : Optional.of(segments.get(index));
    }
}
