package io.epochstore.kafka.partition;

import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import java.util.Map;
import java.util.Optional;

/**
 * The first append under a segment id. It is an attribute of the segment. A restore changes the id, and the offsets from
 * {@code firstOffset} on may then have belonged to other records.
 *
 * @param timeMillis the wall-clock time of that append
 */
public record PartitionOrigin(long segmentId, long firstOffset, long timeMillis) {
    static final AttributeKey KEY = new AttributeKey(1, 1);

    /** Returns the origin of {@code segmentId} among the values of {@link Partition#STATE_RANGE}, by their indexes. */
    static Optional<PartitionOrigin> findIn(Map<Long, AttributeValue> values, long segmentId) {
        return Optional.ofNullable(values.get(KEY.index()))
                .map(value -> new PartitionOrigin(value.getLong(0), value.getLong(1), value.getLong(2)))
                .filter(origin -> origin.segmentId() == segmentId);
    }

    AttributeUpdate.Put toPut() {
        return new AttributeUpdate.Put(KEY, AttributeValue.ofLongs(segmentId, firstOffset, timeMillis));
    }
}
